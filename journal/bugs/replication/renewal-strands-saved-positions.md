# A new generation left the old one's positions out of reach

Status: partly fixed. Its ticks can be exported, most of them whole, but count in no exact result.

**Found by** design, with [leases](../../lease.md).

**How it showed.** Five servers lost power, and one stayed away. Its shards got new generations. What the old ones had saved could be read only if that server returned before it expired.

**Cause.** A restarted replica applies nothing until every other voter vouches for it, and an export had only whole ticks to give.

**Fix.** An export with `partial=true` asks every server for what its files hold of a succeeded generation. Each replays the tick into a machine that nothing else reads, and the replica whose log goes furthest wins.
The log's uncommitted end counts too, since a follower may not have heard that an entry was acknowledged. An acknowledged position is on two disks of three, so one lost server takes none.
The tick is marked as a part. The archive keeps it beside the hole, and `incident --partial` gives `incomplete` results from it.

**Whole ticks.** At first every such tick was a part. But a tick is whole if its seal was committed, and each server's ledger notes twice a second how far it has applied.
So any export, and the archive and a standby with it, now gets a tick whole from any server whose ledger covers the seal. Only the ticks that were open, or sealed in the last moment, stay parts.
Two survivors that both hold a later seal are no proof: a leader of a later term may have copied it, and another may have replaced it.

**A flaw in the fix.** On real servers, `incident --partial` printed that no vehicle was listed, since its table counts only exact results. It now says what it leaves out, and the map marks those ticks.

**Rejected.** Having the real replica apply its log: regions and outcomes would read what nobody vouches for. Joining two replicas' positions: one may hold an entry that a later leader replaced.

**What no fix can give.** The survivors [cannot show that they hold everything](majority-waits-after-a-power-cut.md). So a part counts in no exact result, and a position that was `unknown` may never get an outcome.

**Cost.** A replay of up to 16 ticks of log for each tick, on one thread and within the replicas' spare heap. A server that takes over 3 s is left out until the next request. An export of 71 ticks of 2,000 vehicles, with three of five shards lost, took 7 s. Not measured at a city's size.

**Tests.** `RemainsTest`, `LogApiTest.givesWhatIsLeftOfALostGenerationOnlyOnRequestAndMarksIt` and `KeepingEvidenceTest.keepsWhatIsLeftOfALostGenerationAndNeverCallsItWhole`.
`WaitingMajorityTest.aShardsPositionsCanBeReadAfterAPowerCutThatOneOfFiveDoesNotSurvive` asks for exact results, and is expected to fail.
