# One slow reader of a large feed makes other feeds late

Status: partly fixed. It is left for events of over a twelfth of the heap, and for several large feeds at once.

**Found by.** An independent check by a model that wrote none of the product, in the fix for [feeds with long names](feeds-with-long-names-exhausted-the-heap.md).

**How it showed.** One server of 1 GB had feeds of 47 MB and 4 MB an event, and a subscriber that read the large one at 5 MB/s. Half of the small feed's events were `late` for its quick reader, and two thirds of the large one's. Before that fix none was.

**Cause.** The slow reader's unsent event stays in the [room](../../room-for-events.md). The next large claim does not fit beside it, and every other large claim waited behind that one, for up to five ticks.

**Fix.** A claim that fits passes those that are four times as large. While any waits, a large write keeps its room for two ticks. A claim of over half of the room also goes beside about one unsent event of its own size.
In that setting all 25 events of both feeds were then on time. Without the last rule 8 of the large feed's 26 were late. That is one run each.

**Cost.** Events of a thirty-sixth to a twelfth of the heap can take nearly twice as much of it as before. The bound for all is as it was, five twelfths.

**What is left.** An event of over a twelfth of the heap would pass that bound, so its feed's quick readers still wait for the slow one. So do those of a large feed while several others' events are unsent. The bug before was worse: it ended servers.

**Test.** `EncodingRoomTest.aMuchSmallerFeedPassesOneThatWaitsForASlowReader` and `andSoDoesTheSameFeedsQuickReader`. `evenIfItsEventsAreNearlyTheLargestThatAreAllowed` is expected to fail.
