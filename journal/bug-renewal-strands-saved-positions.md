# A new generation leaves the old one's positions out of reach

Status: open.

**Found by** design, with [leases](lease.md).

**How it shows.** Five servers lose power, and one stays away. Its shards get new generations. What the old ones had saved counts in no exact result, and can be read only if that server returns before it expires. A position that was `unknown` may never get an outcome.

**Why it is not fixed.** The two replicas that are left [cannot show that they hold everything](bug-majority-waits-after-a-power-cut.md). An export or an outcome from them could deny a position that was acknowledged.
They could offer what they have as a part, but exports and archives have no way to say so. That was not built.

**Test.** `WaitingMajorityTest.aShardsPositionsCanBeReadAfterAPowerCutThatOneOfFiveDoesNotSurvive`, expected to fail.
