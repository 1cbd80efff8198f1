# A restored cluster runs a delayed start of a ride that ended after its backup

Status: limit.

**Found by.** An independent check by a model that wrote none of the product.

**How it shows.** A ride begins and ends after the backup. A proxy or a queue delivers its start to the restored cluster, and the ride runs until its end is sent again. A start that names a version is refused.

**Cause.** Nothing that survives knows of that ride. The late copy has the same bytes as the request with which an owner adds a running ride that the backup lacks.

**Built, and taken out.** Two rules for a restored cluster's first hour: refuse additions with no version, and refuse the start of an unknown id whose `as_of` is before the restore.
Each ran on a real server that was restored as the manual says. These are the statuses of its `PUT`s.

| The request | Should get | Neither rule | No version | Before the restore |
| --- | --- | --- | --- | --- |
| The delayed start of an ended ride | a refusal | **200** | 428 | **200** |
| The same with `as_of` | a refusal | **200** | **200** | 412 |
| A running ride that the backup lacks | 200 | 200 | **428** | 200 |
| The same with `as_of` | 200 | 200 | 200 | **412** |
| A ride that began in the outage, with `as_of` | 200 | 200 | 200 | **412** |
| A new ride | 200 | 200 | **428** | 200 |

The second rule made the test below pass. It broke `resettingOffsetsAfterARestoreBringsBackWhatTheBackupLacks`, and all four runs of seeds in `ChangeOrdersTest`.
It was to spare requests that name the new cluster. That part was not built, since no program that follows the manual names it: sparing changes with a queue's offset stood in for it.

No rule can do better. Whether or not the lost cluster ended the ride, the backup and the request are the same, so the first row and the third get one answer. Refusing leaves a rider unwatched, which is worse than results that nobody needs. Sending a queue again brings the ends too.

**Test.** `OrderedChangesTest.aRestoredClusterRunsNoDelayedStartOfARideThatEndedAfterItsBackup`, which is expected to fail.
