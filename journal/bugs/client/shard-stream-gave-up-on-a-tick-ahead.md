# A `ShardStream` failed if its first tick was further ahead than its time for repeats

Status: fixed.

Found by reading, by a model that wrote none of the product.

**Cause.** A stream is silent until its tick has closed, and on the wall clock that silence counted towards `giveUpAfter`.

**Fix.** Silence counts only once the tick after the awaited one has closed too.

**Cost.** None.

**Test.** `ShardStreamTest.waitsForATickThatIsFurtherAheadThanItsTimeForRepeats`.
