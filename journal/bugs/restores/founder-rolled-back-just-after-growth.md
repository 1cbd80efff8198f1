# Servers that lost power just after the growth vouched for a rolled-back founder

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md).

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

**Found by** reading, while [the lone founder](lone-founder-rolled-back.md) was mended. It shows on real replicas in a test.

**How it showed.** A second server gets its replicas, and both lose power within a second. The founder's volume is rolled back, and it serves alone. When the other returns, no fork is found and no loss is reported.

**Cause.** Only the founder's counter exposes its old disk. That came with the beats and was saved twice a second, so a replica could be on a disk before the counter was.

**Fix.** The checkpoint that begins a replica carries its sender's counter, which is saved first. The counter also rises at the growth if the clock has gone back.

**Cost.** The message between servers changes.

**Test.** `FoundedOnceTest.aServerThatLostPowerAsItGotItsFirstReplicaExposesARolledBackFounder`.
