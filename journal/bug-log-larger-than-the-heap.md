# A server whose saved log does not fit its heap cannot start

Status: open.

Found by an independent check by a model that wrote none of the product. Servers that [open ticks had run out of heap](bug-open-ticks-before-the-first.md) died again after a restart. Admission now stops that load, but a log that is already saved does the same to a heap that was made smaller.

**How it shows.** One server on the manual clock, with `-Xmx6g`, accepts six open ticks of a million vehicles. Restarted with `-Xmx96m`, which is enough for an empty log, it ends within seconds with `OutOfMemoryError`. The saved positions are out of reach until the heap is raised.

**Cause.** The memory account limits what is admitted. Replaying the log puts what was admitted earlier back on the heap, without asking for room.

**Fix.** None has been tried. The server should stay up, and its status should name the lack of memory. Until then, raise `-Xmx` again, as [the limits](../docs/memory.md#limits) say.

**Test.** `SmallerHeapTest.aServerWhoseLogDoesNotFitItsHeapStaysUpAndSaysSo`, which is expected to fail.
