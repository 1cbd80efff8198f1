# A stream's backlog was held up on a server that had just started

Status: partly fixed.

**Found by** `tailwatch faults --seed 31 --faults majority-down,long-outage` on four cores, as `HELD_UP`. [An earlier entry](../../backlog-on-busy-cores.md) has the profile.

**How it showed.** A feed resumed 150 ticks back after a restart, and reached the present more than 1.25 s after its server first took a query.

| Cause | Fix |
| --- | --- |
| A server took streams up to 9 s before it knew of any tick. | It answers 503 until it does, or is ready. |
| A batch took the ticks that it could sort in 5 ms, which is one tick in cold code. Counting CPU time in place of the clock had gained nothing. | It counts the queries that it sorts. |
| A feed got an eighth of a batch if seven single queries waited at the same tick, or its size was unknown. | Streams share a batch by weight. |
| With those three, `all-down-one-late` still failed at 1.5 s. The late server wrote 190 ticks while it rebuilt its replicas. | Until it is warm or ready, a server refuses a backlog of over ten ticks, if another is warm. That backlog then took 0.25 s. |

With all four, that command and `all-down-one-late` each passed in one run. The command had also passed without them.

**Cost.** A subscriber that knows only the starting server waits for its warm-up, which was 12 s in that run.

**What is left.** When five cold servers share four cores, a collection of 100 ms of CPU stops one for up to 750 ms. A resume of six ticks took 1.17 s, so the test can still fail. `old-generation` held up no stream, but failed as `LATE_AS_EXACT` before its fault began. An event came 283 ms after its deadline, from a server that had stood still for 550 ms across it, probably between judging the event and writing it.
In a later run of each, `old-generation` passed, and the first command failed by 8 ms. One stream's last 42 ticks came 514 ms after the batch before. Another server, which such a batch asks for results, stood still for 374 ms of that.
One more run of that command, at e4a273fd, passed.
[Later changes](../../fixed-cost.md#the-fault-test) made it two batches, and the command still passes only at times.
[A cheaper backlog in one batch, and a lower priority for the compilers](../../backlog-on-busy-cores.md#a-tenth-of-a-core), did not make it pass. On a full host it also fails with `NO_RECOVERY`. No test asserts speed.
[On cores of its own](../../backlog-on-busy-cores.md#on-cores-of-its-own) it passed 1 run of 3, and always recovered. Compiling sooner gained nothing.
[Waiting for the compilers](../../waiting-for-the-compilers.md#what-it-costs) did not cure it either: on a busy host it failed its one run, and `all-down` failed with and without.

**Tests.** `LargeEventsTest.aColdServerGivesABacklogWithinTheFaultTestsLimit`, `ManualStreamsTest.aServerThatHasYetToHearOfAnyTickTakesNoStreamUntilItIsReady`, `LiveStreamsTest.aServerThatIsStartingLeavesLongBacklogsToOneThatIsWarm` and `LiveStreamsTest.aServerThatIsStartingTakesNoStreamWhileItsQueriesAreBeingReplayed`.
`BusyStartTest`, expected to fail, gives simulated servers such stops whenever a stream opens, which is far more often than real ones have them.
