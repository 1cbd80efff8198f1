# A healthy majority does not resume after a power cut

Status: limit. No fix keeps saved data.

**Found by** design, when [no disk was trusted any more](../../disk-trust.md).

**How it shows.** All of three servers lose power, and one stays away. The other two wait for it, or for a restore. So do three control voters of five.
It is the same if two of three go down together and one returns, as in [seed 820834](seed-820834-waited-for-a-third-voter.md). The one that ran throughout may be C below.

**Why no fix is possible.** Let A and B commit an entry that C has not got yet, and let B's disk be rolled back during the outage. B and C then have the very bytes that they would have if the entry had never been made. Any rule that lets them resume in the one case loses the entry in the other.

**Tests.** `WaitingMajorityTest.twoOfThreeResumeAfterAPowerCut` and `orIfOneHasRunThroughout`, expected to fail.
