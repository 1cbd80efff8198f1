# A keep-alive could land inside a large event

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product, by reading. Two minutes of stress did not show it.

**How it showed.** It may be why a large JSON feed once had events that were not whole. That is not proved.

**Cause.** An event is written in slices of 64 KiB. A keep-alive and the next write could change places while the loop looked for its next turn.

**Fix.** A stream writes no keep-alive while an event is written in part.

**Cost.** None.

**Test.** `ResponseSinkTest`. It queues the keep-alive as the write begins, which leaves the loop in the same state as the race.
