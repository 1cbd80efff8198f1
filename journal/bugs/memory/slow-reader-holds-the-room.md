# One slow reader of a large feed makes other feeds late

Status: partly fixed. Feeds of a quarter of that size or more can still be late.

**Found by.** An independent check by a model that wrote none of the product, in the fix for [feeds with long names](feeds-with-long-names-exhausted-the-heap.md).

**How it showed.** One server of 1 GB had feeds of 47 MB and 4 MB an event, and a subscriber that read the large one at 5 MB/s. Half of the small feed's events were `late` for its quick reader, and two thirds of the large one's. Before that fix none was.

**Cause.** The slow reader's unsent event stays in the [room](../../room-for-events.md). The next large claim does not fit beside it, and every other large claim waited behind that one, for up to five ticks.

**Fix.** A claim that fits passes those that are four times as large. While any waits, a large write keeps its room for two ticks.

**What is left.** An event of over a twenty-fourth of the heap needs the room nearly to itself, so its own feed's quick readers wait for the slow one. To let it go beside the unsent events could take over half of the heap, and the bug before was worse: it ended servers.

**Test.** `EncodingRoomTest.aMuchSmallerFeedPassesOneThatWaitsForASlowReader`, and `andSoDoesTheSameFeedsQuickReader`, which is expected to fail.
