# An emptied voter took itself for a stranger

Status: fixed.

Servers had just been added, and a shard of two voters was about to leave one of them. That one lost its disk. It knew of no leader, and the placement no longer named it, so it kept
quiet for the 15 s that spare a large cluster's start. The shard could not elect without it, and refused positions meanwhile. The simulation's seed 6 showed it once seals had another timing.

After 2 s without a leader, such a server now asks the three that should hold the group, once. If any names it as a voter, it goes on at once. A shorter wait for all would have every server ask every other about every group.
If none of the three has a replica yet, it [asks every server](emptied-voter-asked-only-empty-servers.md). `ProofTest` has the case.
