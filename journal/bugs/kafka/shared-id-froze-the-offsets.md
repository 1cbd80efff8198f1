# One id that many phones shared froze the positions sink's offsets

Status: partly fixed. An id that is spread over several tasks can still hold their offsets back.

Found by an independent check by a model that wrote none of the product. With 1,000 phones that reported as "unknown", the offset was 360 s behind after 360 s, and nothing was logged.

**Cause.** The cluster tells 20 conflicts a second for one id, and has the rest sent again. The sink let go of those beyond 100,000, and would read them again only while it held under 25,000, which was never.

**Fix.** `SharedIds` notes what was saved for an id that has had 100 conflicts in 10 s, and the sink settles that id's other positions by it. A trip back begins every four ticks however many records are held. A position that has waited for 30 s is logged, with its device.

**What is left.** Those trips were meant to cover an id that is spread over tasks. But in a second check, with two tasks and 1,500 such records a second, each settled about 570 of its 750, and the offset was 314 s behind after 320 s. Other devices were saved, and the task warned. It has no test yet.

**Cost.** The ticks before an id is known to be shared may hold the offset back once, until they leave the log. In a long outage of a shard, trips take a sixteenth of a task's time.

**Test.** `ShipmentsTest.theOutcomesOfAnIdThatManyDevicesShareFollowFromItsSavedPosition` and `ReplayBacklogTest.oneBeginsNowAndThenHoweverManyAreHeld`.
