# The probes of riders that leap were charged a third of their size

Status: fixed.

**Found by.** Reading. No server was seen to die of it.

**Cause.** A query was charged 4 bytes for each tick of the window: two copies of a path that follows the roads. A leap takes up to 7, and a server holds a probe of each query while as many of its own await replies.

**Fix.** The charge is 14 bytes a tick.

**Cost.** Each query is charged 600 bytes more at W = 60, so about a tenth fewer fit. With W = 3600 it is well under half as many.

**Test.** `MemoryAccountTest.aLeapingRidersProbeIsChargedOnItsWayInAndOut`.
