# A zone that is lost while a replica moves within it takes the shard along

Status: open.

**Found by** an independent check by a model that wrote none of the product.

**How it shows.** Of six servers in three zones, one is retired. Its zone fails just after its neighbour has become a voter. The shard has no leader until it gets a new generation. By reading, the control group passes through such a state too, and would wait for the zone.

**Cause.** A move adds a voter and then drops one, in two changes. Between them two of four voters are in one zone.

**Not tried yet.** Swapping the two in one joint change, once the new one has caught up. Each of its majorities survives any zone.

**Test.** `MovesTest.theVotersThatAMoveAsksForSurviveTheZoneInWhichItHappens`, expected to fail. The simulation makes both changes in one instant, and so cannot show it.
