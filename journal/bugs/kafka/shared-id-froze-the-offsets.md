# One id that many phones shared froze the positions sink's offsets

Status: partly fixed.

Found by an independent check by a model that wrote none of the product. With 1,000 phones that reported as "unknown", the offset was 360 s behind after 360 s, and nothing was logged.

**Cause.** The cluster tells 20 conflicts a second for one id, and has the rest sent again. The sink let go of those beyond 100,000, and would read them again only while it held under 25,000, which was never.

**Fix.** `SharedIds` notes what was saved for an id that has had 100 conflicts in 10 s, and the sink settles that id's other positions by it. A trip back begins every four ticks however many records are held. A position that has waited for 30 s is logged, with its device.

**Over several tasks.** Those trips were meant to cover an id that is spread over tasks. But in a second check, with two tasks and 1,500 such records a second, each settled about 570 of its 750, and the offset was 314 s behind after 320 s. Only the task that saved a tick's position knows its place.
So a task now gives up an id's records as `unknown` if over 20 of one closed tick have waited for 10 s. The same check was then 11, 11 and 12 s behind after 30, 60 and 90 s, where it had been 30, 60 and 90.
Calling them `conflict` would be wrong for one that has the saved place.

**Cost.** Nearly half of that id's dead letters say `unknown` and not `conflict`. So do those of a device that reports over 20 times a tick, if its shard is away for 10 s. With 20 records a tick or fewer in each of many tasks, the offsets may wait until the ticks leave the log. In a long outage of a shard, trips take a sixteenth of a task's time.

**Test.** `ShipmentsTest.theOutcomesOfAnIdThatManyDevicesShareFollowFromItsSavedPosition`, `theRecordsOfAnIdThatIsSharedOverTasksAreGivenUpOnceTheirTickHasClosed` and `ReplayBacklogTest.oneBeginsNowAndThenHoweverManyAreHeld`.
