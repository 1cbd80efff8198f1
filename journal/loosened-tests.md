# Are the changed tests as strict as before?

A loosened test must be as strict as before, unless it was wrong. Then its replacement must be as strict as a right test can be.
These are the verdicts of an independent check by a model that wrote none of the product. "Read" marks one that rests on reading alone.

## Changed tests

| Test | Verdict |
| --- | --- |
| `WrongClockTest`, `undecidable` | The old form was wrong: two against one of five may be the two wrong clocks. Tightened from two servers to all that run, for refusing and for recovering. |
| `LargeEventsTest` | Same limits. The trigger is a count of queries, since the code reads no clock there. It fails without that count. |
| `BestEffortTest` | The old form left no copy of the paths, so nothing could pass it. The new one also checks the status and the recovery. |
| `LeapingFleetTest` | Same limit, on 16 real threads. The old form multiplied one thread's share, which says nothing of a shared room. |
| `SickVoterTest` | Only gained cases. |
| `MovesTest`, `ReplicationTest`, `StandstillTest` | They required a fourth voter during a move, which was the bug. `MovesTest` now also requires a working majority. The last two were read. |
| `SwitchSeedsTest`, `Forfeit` | Same assertion, with broken streams as the trigger, since a lost route now costs no ticks. `Forfeit` excuses less. |
| `DeadVoterTest` | Back in its earlier form. |
| `DiskErrorTest` | The deletion now follows a renewal. A log that merely stays closed has its own test, expected to fail. Read. |
| `AuditLogTest`, `KeepingEvidenceTest`, `RideEvidenceTest`, `SlowRestartTest` | As strict or stricter. Read. |
| `HttpClusterTest.withoutTlsOnlyAGivenAddressGetsAToken` | A learned address now gets a pass, and still no token. `TokenPassTest` requires that it opens nothing elsewhere. |
| The simulation's limit on a repair (c7c39ca2) | 2 s was wrong, and still fails seed 22 of the disk faults. The protocol's own waits add up to 4.2 s, so 4.5 s stays. |
| Damaged files as a fault (747566ac) | Right. The excuse ends at that limit, which fails the run. |
| The rewind's 504 (0e539153) | The old form was wrong: it dropped messages and told the checker of no fault. Its one seed happens to pass today. The excuse is that of any 1 s fault, and stays. |
| `PositionCheck.cannotTell` | It covers only ticks that a successor lacks or cannot compare, and lacking recent ones without a fault fails the run. The rest is [the system's fault](bugs/standby/successor-lacks-earlier-ticks.md). Read. |
| `RecoveryCheck` | Right. It waits only where `RenewalCheck` forbids an exact result, plus ten ticks. A renewal in any but four named faults fails the run. Read. |
| Time to settle (17f424cd) | Right. Only a process that relapsed gets its 160 s of rest. Read. |
| `FullRegionTest` (fd775dc8) | Its heap is back at 2,000,000. |
| `QueryTokenTest` (634ff636) | The old form made a token of an earlier release for the same ride. Added again: an earlier ride's token fits no later ride, with or without a version. |
| `UnreadRepliesTest` (634ff636) | Same assertions. Its senders must pass the flood guard to reach its subject. Read. |
| `PlantedBugsTest` (cd1e5c59) | Ordinary seed 121 catches the bug again, so both kinds of seed must. The search may go to seed 2,000, since any change of a protocol reshuffles them. |
| `HttpClusterTest.nothingGoesOutInPlainHttp…` | The old "other customer" had a certificate for the very host, as a renewal has. The new form adds another host and another issuer. |
| `PipelineTest`, skipping | It is asserted where the backlog is certain, and passed-over records now need their outcomes. Read. |
| `ChaseTest`, "saves most of each tick" | Deleted with no successor for that half. [The system fails it](bugs/kafka/kafka-slightly-slow-task-goes-to-the-end.md). |
| `RollbackTest`, the missed expiry | Restored. The server must now stop and keep its files, since the rule that let it join could erase a shard. |

A second such check read these against 9273aba3. None needed restoring.

| Test | Verdict |
| --- | --- |
| `SendingTest` | Same assertions, and one more test. The cancel now follows the first request, so there are always repeats to end. Copies are still counted. They get no answer, which would shorten the client's patience. |
| `LoadBalancerTest` | Same assertions, and one more test. Each test has its own nginx and no earlier one opens a second stream, so the lowered rate hides nothing. The manual's rate and burst are no longer loaded, and were never reached. |
| `PlantedBugsTest` | Stricter. The search with its own faults is unchanged. The search to seed 2,000 is a second requirement. |
| `ResumeCheck` | Stricter. An event that came has the same limit and excuses. The new excuses apply only to the new cases. |
| `TwoClusters` | Stricter on two owners: no overlap is excused, and leases are checked after force too. The cases on lists of standbys and on standing down went with that mechanism, which [the lease](lease.md) replaced. One of them, expected to fail, had all disks from before the standby. It has no successor, and the promises allow only one such disk. |
| `FakeCluster` of the gateway | As strict. A lease that runs out replaces the doubt as the trigger, with the same assertions. A shard that is away now fails every whole read. |
| `MockCluster` | It gained switches, all off by default, and a `now_ms` in its replies. |

These two were checked by a model that wrote neither change.

| Test | Verdict |
| --- | --- |
| `RidesIntakeTest.aStartThatWasRefusedForThatSupersedesNothing` (134e662c) | It was wrong. With one sink, it required a dead letter for an end that was older than its feed's latest record and had no query to end. Its two successors have two feeds, and check the queries. All four of their cases fail if sinks heed each other's marks, and three if a start does not wait. Neither old nor new covered [redelivery](bugs/kafka/kafka-refused-start-ran-later.md). |
| `changesThatAServerHoldsLeaveConnectionsForPositions` (9b042175) | As strict in what it catches. It holds as many changes, and now goes through the public client. Its limit of 20 s became the class's 120 s, but the server never lets go, and with one router for both it times out. |

A third read later changes to `EnlistedStandbyTest`, `SimulatedOther`, `SwitchSeedsTest`, `BackupCommandTest`, `ArchiveCommandTest`, `ArchiverFixture` and `KeepingEvidenceTest`. Each is as strict as before.
A fourth found `ReplicationTest` stricter, and `SimulatedGroup` and the simulation's `Injector` wrong before. It also found that `StandstillTest` now tolerates any lost lead, and that `SubscriptionTest` no longer repeats a 503 until it gives up.

## Fixes, switched off

| Fix | Without it |
| --- | --- |
| [A fleet on one point](bugs/memory/fleet-on-one-point-exhausted-the-heap.md) | All three tests fail. |
| [A short stall](bugs/results/resume-in-a-short-stall.md) | Both tests fail. No test of streams needed the gateway to end the stream. `StalledResumeTest` now does. |
| [An empty list](bugs/results/empty-list-without-shard-and-region.md) | Its test fails. |
| [A lossy server](bugs/failover/lossy-server-keeps-its-work.md) | The first test fails. The second guards against false alarms, so it passes. |
| [A cold server](bugs/results/backlog-held-up-on-a-cold-server.md) | `LargeEventsTest` fails. The tests of the two refusals could only hang, and now time out. Sharing a batch by weight had no test, and now has `aNewFeedsSmallBacklogIsOneBatchAlsoBesideSingleQueries`. |
| [A skipped query](bugs/results/stream-skipped-to-a-replacement.md) | Its test fails. So does the new one of the refusal, `aStreamFromBeforeTheQueriesOfTwoRidersGetsNeither`. |

## A delay that the checker missed

`HELD_UP` timed only events that came. On real servers, only the 60 s for recovery bounded a stream that was refused or ended with no event. It now has two more cases, with the same 1.25 s and the same excuses:

- A stream stays silent until it ends, though another stream has had its next tick.
- Ready servers keep refusing or ending the tries for one event. If two servers are away together, the time counts from 3 s after the second went.

A server that is not ready may still refuse until recovery is due, and so may a cluster that does not own the tick. A gateway that was patched to end resumes for 4 s at a time broke the new rule.

## A test whose setup changed

`QueryCopyTest.forceLeavesAllOrNoneOfABatch` now begins with a whole copy. That is right, since a standby is not enlisted before it has one. Its assertion is unchanged.

## Since 0.6.0

A model that wrote none of the product read the changed and deleted tests. Those that are not named here are as strict as before, or went with force, the pause checks or Kafka's state topic.

| Test | Verdict |
| --- | --- |
| `ReuseCheck` | It was wrong to take a query to stand after an end that was never settled. But the new form passed a change that took effect and was never answered. One that is still unsettled after the 60 s for a recovery now breaks `UNSETTLED_CHANGE`. |
| `RidesIntakeTest.aSinkWithANewNameOrFeedRevivesNoRide` | It still applies, and is restored. |
| `RideHistoryTest`, across partitions | It still applies, and is restored in `RidesIntakeTest`. [Its tie fails](bugs/kafka/kafka-end-loses-a-tie-across-partitions.md). |
| `RideHistoryTest`, offsets before producers' clocks, and the timestamps of `SinkSeedsTest` | Looser by design, as the changelog says. Of a ride's records without a `time`, a later one with an earlier timestamp now loses. |

Six tests named one seed each, and all six passed with their fixes switched off. The five of `SeedsTest` are deleted. Each test below fails without its fix.

| Seed | Its bug's test |
| --- | --- |
| 90209 | `SickServerTest.aLeaderWithASlowDiskIsReplacedThoughAnotherHasJustStartedSlowly` |
| 621476 | `EarlyPositionsTest.aClockThatHasJustLeaptByUnderASecondMakesNoEarlyPositionTimely`. No simulation of 131 with a dozen leaps each showed it. |
| 741335, 741536 | Two new ones in `FoundBugsTest`. They showed in 2 of 30 and 7 of 40 seeds of their faults. |
| 840163 | `LeaderDirectoryTest.aControlGroupWithTooFewVotersUpExcusesNoReplicaThatIsNotVouchedFor`. No simulation of 160 with quick restarts showed it. |
| 499 of `SwitchSeedsTest` | The new `DeliveryTest.anEventWithoutQueriesWaitsWhileTheClockMayBeAhead` |

## Since 0.7.0

A model that wrote none of these changes read them, and planted the bugs that they guard.

### Three races

All three changes are right, and none asks less.

| Test | Verdict |
| --- | --- |
| `DiskTrustTest` | Stricter. With rollbacks ignored, `OLD_COPY` and `OLD_SNAPSHOT` fail with 100 entries of 600. In the old form both passed. With any two answers taken for proof, all five cases fail. |
| `TestCluster.snapshot` | As strict. It repeats only the copy, and a ledger that is really gone still fails it. Read. |
| `ShardedLogTest` | The old form was wrong: a shard with two replicas ready does need the short disk. All its assertions stay. Read. |

Our first two plants were not caught, and were no bugs either. Four guards each stop that loss alone: the disks' counters, a restart's doubt, a replica's own word not counting, and `outlastARollback`. We switched off two, then three, and then all four.

Two more races had only been read, and now wait for the state that they need: `aMajorityWithItsOwnLogs…` for server 2's answer, and `oneShortDiskStopsNothing…` for the third replica.
Foundings that took over 30 s were seen only with five or more JVMs on four cores. A lane has one, so that limit stays.

### Restored

| Test | Now | The planted bug that fails it |
| --- | --- | --- |
| `HedgesTest` | Exactly three copies. Its upper limit had been read from the product. | Twice the budget |
| `PivotClustersTest` | Half of the late paths again, in a fleet twice as dense, and a third in the old one, where 73 of 200 find a spare entry | Spares only from five members on: 58 are adopted, which a quarter let pass |
| `TeamRuleTest`, a quick merge | At a load of 300, not 500. At the first form's 250 the larger team keeps up, and by design nothing merges in haste. | One tick more |
| `TeamRuleTest`, a slow merge | After 60 ticks and by 66, not after 50 and by 68 | Six ticks more. Three more still pass. |
| `TeamRuleTest`, a wait | Unchanged. Four missed ticks are the product's limit, and another test requires the end after six. | One tick less |
| `StandstillTest` | A lead may end only after the test has itself stood still for 100 ms | A leader whose replica fails |
| `DeadVoterTest.aSpareServer…` | The seat moves after 1.3 s of an unbroken majority, not 5. It never checked "before any shard moves", which `TargetPlacementTest` now does to the millisecond. | A seat that moves only with the shards, which the old form let pass |
| `HttpClusterTest` | Replies have a minute, or 10 s where a silent server must be waited out. Same assertions. | None planted |
| `KilledHandoffTest`, of real servers | One team. The simulated one has always had one, and so has `FaultsTest`, since two teams take four servers. | None planted |

### Read a second time

| Test | Verdict |
| --- | --- |
| `SlownessTest` | As strict. Distances moved to the failure detector, and the cases of a distant server and of a suspend moved with them, to `ZoneDistancesTest`. |
| `HotspotTallyTest` | Same comparison with every term's sum, and four more cases. The rider is no longer a member, as in the product. The spot of `lowerBoundsAreScoresOnASpot` reaches 40 m from its node, not 400, and still spans the node and a stretch's end. |
| `PlainSender` | Still one attempt for each request, oldest first, and anything but a 200 is `unknown`. |
| The replacements of seeds 90209, 621476, 840163 and 499 | Each fails with its fix switched off. |
| Those of seeds 741335 and 741536 | They guard the simulation's own model, with the faults that those seeds had. Read. |
| `HandshakeTurnsTest`, `CrowdTest` | Two cases went with the yielding that they tested. "With no rest" had gone too, and is back. |
| `BacklogRehearsalTest` | It went with its class. |
| `SlowLeadsTest` | Only gained cases. Excusing a second shard more fails one. |
| `EventsInPiecesTest`, both `TeamsTest` | Only formatted, or gained cases and assertions. |

### The changes for 0.8.0

All were read, and no bug was planted.

| Test | Verdict |
| --- | --- |
| `LateCopyTest` | It had lost the expected failure of a late `PUT`, which the README still lists. Restored. The other cases ask the same or more. |
| `HeapGrowthTest` | The wait for a grown heap had gone from 30 s to 120 s. Restored. The two new cases keep 120 s. |
| `QueryCopyTest` | The lost case required a file that 0.6.0 could read. Its writer is deleted, since a switch back could leave no owner, and the changelog has the step. The two new cases guard that fix. |
| `FloodsTest` | The old form was wrong. It required that a new sender's second batch is read during a flood that changes its headers, and the expected failure required that the same bytes are refused. The new form keeps the refusal and the fleet, and requires that a newcomer gets in by the trickle and stays in. |
| `UnreadRepliesTest` | Same assertions. Each sender now saves a batch first, to pass that guard. |
| `OrderedChangesTest` | The older start is still refused after an hour, now as `superseded`, and as `too_old` after a day. The old form required a floor for all feeds, which refused other ids' starts. |
| `ReplicaTimesTest` | The model was wrong to take a fix of another time for a repeat. It still requires one exact outcome. |
| `LatestPlacesTest` | A clock that is ahead is now taken, by design. The old row stays with a smaller age, and five rows pin the new bounds on both sides. |
| `FoundedOnceTest` | Its expected failure passes, and requires a refusal to start, which is more than another `history`. Only a folder of 0.4.0 or older could have grown. |
| `DeadVoterTest`, `TeamRuleTest`, `PivotClustersTest`, `HttpClusterTest` | As the table "Restored" says. `serversThatHangAreNotWaitedOut` moved to `RaceTest`. |
| `RidesPipelineTest` | Stricter: the records must return, and the task must run. |
| `ChangesApiTest`, `DeploymentTest` | Same assertions, with times from 2001 on, and with the one more file that `init` writes. |
| `MemoryAccountTest`, `AbsencesTest`, `StrangersTest`, `PositionFieldsTest`, `RidesUpgradeTest` | Every old case and assertion stays. |
| `SteppedGateway`, `StubQueries` | They follow the product: a last slice, pages, and ids that stay known. By default a write takes no time, as before. |

The promises were compared with those of 0.7.0 too. Four sentences had gone in a cut for length, and are back: what an `incomplete` result lists, where a stream starts, what orders a change, and what a server does after others' rollback.
The limit on lateness was no weaker. 0.7.0 judged an event only as its write began, and the page now names both moments.
