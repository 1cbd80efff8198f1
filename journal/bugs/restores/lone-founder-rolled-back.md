# A lone founder that is rolled back to before the cluster grew serves alone

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md). Until then: open for the start, where no fix is possible. Fixed for all that follows the first call of another server.

**Found by.** Reading, while [founding](../operations/founded-twice.md) was mended. It shows on real replicas in a test.

**How it showed.** A cluster of one grows to three. All stop. The founder's volume is rolled back to a snapshot from before that, and so is its configuration, or that is read-only. It starts first, and leads alone.
When the others came, it took their list of members and went on as sole voter. Its log passed for the newest. On real servers a query and 135 of 1,000 positions that the three had acknowledged were gone, and nothing reported it.

**Cause.** Its files are, byte for byte, those of a cluster of one that has restarted, and it knows no address to ask. The same program on the same input does the same in both cases, and a cluster of one must
start unattended. So no fix exists for the start. But the disk was checked only once, and its counter ran on meanwhile until it could overtake what the others had seen.

**Fix.** A server that starts alone writes the file `raft/alone`, and its counter stands still. It answers no other replica, announces no lead and changes no voters, and the others read nothing from it.
Once it counts other servers it takes no entry until a majority has checked its disk again. If they saw a higher counter, it sets every replica aside, changes `history` and exits. The exit is needed, since
everything in the process may remember versions that the true history has used too. If it was restarted in between, the time in `alone` shows that it ran after the growth: the counter leaps to the time when the file goes.
`accept-loss` raises the counter as well, so that the others give way as the manual says.

**Rejected.** A new term from the clock at every lone start is not enough. It keeps the logs apart, but the founder's log then wins and the others' is the one that is lost.

**Cost.** The first server that is added holds up commits for a round trip and up to 50 ms, once.

**Mended later.** [A file copy](old-copy-of-a-lone-founder.md), [a server that is added meanwhile](rolled-back-founder-grew-again.md), and [a power cut just after the growth](founder-rolled-back-just-after-growth.md).

**Tests.** `FoundedOnceTest.aLoneFounderThatRanOnARolledBackDiskGivesWayAndReportsTheLoss` and `aLoneFounderWhoseLossWasAcceptedKeepsWhatItSavesAfterwards`.
`aLoneFounderThatIsRolledBackWithItsConfigurationLeadsNothing` shows the start, and is expected to fail.
