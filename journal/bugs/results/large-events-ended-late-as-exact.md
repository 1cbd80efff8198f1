# Large events stayed exact though their writes ended after the deadline

Status: fixed.

Found by an independent check by a model that wrote none of the product. A hundred subscribers resumed a JSON feed of 9.6 MB an event shortly before a deadline. In one run 369 `exact` events were still being written over 50 ms after it, the last 992 ms. The metrics counted them as exact.
The fault test's events that [came 0.25 to 0.3 s late](backlog-held-up-on-a-cold-server.md) from a server that had stood still may have been the same. Their records cannot tell.

**Cause.** An event was judged at its first 64 KiB. Its other slices took turns with all other streams', so many began in time and ended late together.

**Fix.** An event is [judged again at its last slice](../../judging-the-last-slice.md), and counted then. One that is on time ends before another begins, while its socket takes bytes. The same check then found none of 849.

**Cost.** A stream in JSON, or in a binary form before the fifth, is broken off if a deadline passes within an event of over 64 KiB. That includes a reader that pauses there. It resumes, and gets the event as `late`.

**Not covered.** A server that [stands still at its last write](../clocks/frozen-machine-writes-late-as-exact.md), and what waits in the network's buffers.

**Test.** `LastSliceTest`, and `ResponseSinkTest.anEventThatIsOnTimeEndsBeforeAnotherBeginsWhileItsSocketTakesBytes`.
