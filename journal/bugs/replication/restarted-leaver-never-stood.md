# A leaver that restarted with the only joint voters never stood

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** Only the leaving replica had the joint list of voters. Its server and the leader's restarted, the leader's with an empty disk. All five servers ran, and the shard had no leader for 32 s, until a renewal.

**Causes.** Ratis opens a replica that is not in both lists asleep. [Only a candidate woke it](elected-leaver-blocks-elections.md), and after a restart its fence, which is its own log, admits none.
With that mended, the test still failed if every server restarted. The term must then leap, and a replica raises its own by asking itself for a vote. Ratis ignores that request from a leaver.

**Fix.** `Succession` wakes the replica that it has chosen, which may be a joiner too. A leaver raises its term in the name of a voter that stays, with an empty log, so no vote is given.

**Cost.** None.

**Test.** `UnfinishedSwapTest.aLeaverThatRestartsWithTheOnlyJointVotersStands`.
