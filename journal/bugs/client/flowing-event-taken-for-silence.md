# The Java client took a large event for silence, and its second streams starved the feed

Status: fixed.

Found by an independent check by a model that wrote none of the product. On a link that a feed of 700 kB events filled to 70%, it opened 40 to 50 streams in 25 s, and at most 4 events were on time.

**Cause.** Only a whole frame was a sign of life, so one that took 400 ms got a rival on the same link. On Java 17 a dropped stream also read its frame to the end.

**Fix.** Every read of an event's bytes is a sign of life, and a dropped stream stops at its next read. An event that takes over a second still gets a rival, and the limit doubles each time. See [second streams](../../second-streams.md).

**Cost.** A server whose own link is slow is left after 1.4 s, not 0.4.

**Test.** `SecondStreamsTest.anEventThatIsStillArrivingIsNoSilence` and `aServerWhoseEventCrawlsIsLeft`.
