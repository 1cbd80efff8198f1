# On the manual clock, repeating one saved batch filled every heap

Status: fixed.

Found by a model that tested the product and wrote none of it. A batch of 30,000 vehicles for a tick far ahead was sent 515 times. All three servers died, and again when they replayed their logs.

**Cause.** A replica copies each batch for a tick over 1,024 ahead, so that its checkpoint can carry it. It copied repeats too, which no limit counted.

**Fix.** It keeps only the positions that were new to the table, which the limit on open ticks charges. The replay does the same, so such a cluster starts again.

**Cost.** None.

**Test.** `StraysTest`.
