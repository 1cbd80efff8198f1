# A replica that was replaying could be elected before one that had only just started

Status: fixed. Found by CI, in which a test failed now and then.

**How it showed.** `ReplicationTest.aReplicaThatIsStillApplyingLeavesTheLeadToOneThatIsNot` waited in vain for a leader, in 2 of 96 runs on busy cores. The replica that was elected had its log yet to apply, and a leader serves nothing until it has.

**Cause.** [A replica that has just started leaves elections to others](slow-server-wins-the-control-group.md) for 3 s. That fix told the voters so with the flag that meant "replaying". Two flagged replicas tied, and the placement's order chose.

**Fix.** `ReplicaStatus.Delay` has three values, and `Succession` takes the least. It costs nothing.

**Wrong guesses.** First, that the test's lost pre-votes left both replicas candidates. The failing runs had a leader, though; the test now refuses pre-votes, so that this cannot happen either. Second, that the first leader was handing over to the preferred one. Nothing makes it do so, and a wait for that failed 176 of 600 runs. Printing the statuses at each choice showed the cause.

**Test.** The same test, with `hasJustStarted`, fails without the fix. With it both forms passed 200 times, 20 at once on four cores.
