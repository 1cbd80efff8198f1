# A zone that was lost while a replica moved within it took the shard along

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** Of six servers in three zones, one was retired. Its zone failed just after its neighbour had become a voter. The shard had no leader until it got a new generation.

**Cause.** A move added a voter and then dropped one, in two changes. Between them two of four voters were in one zone.

**Fix.** The two are swapped in one joint change, once the new one has caught up. The pair is chosen so that no zone gets more voters than it has or is to have. A leader that is to leave hands over first.
Fences already counted each set of a joint change apart, and roll calls reach both. The quick election counted them together, and would have left this case to Ratis's slower timer. It now counts each.

**Not covered.** While another voter is down or sick, the new one is still only added, [so that a working copy stays](working-voter-dropped-for-a-dead-one.md). A zone that is lost then is a second fault.

**A wrong guess.** That any group can swap. Ratis refuses to replace one voter of two.

**Cost.** A move waits while a healthy voter is behind. The old replica goes when the new one has the log, which may be before that has applied it.

**Tests.** `MovesTest.theVotersThatAMoveAsksForSurviveTheZoneInWhichItHappens` and the three after it.
