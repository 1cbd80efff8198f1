# A server that ran through a restore kept the lost queries

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md).

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** Two servers were restored with `accept-loss` while the third hung. It woke, was ready, denied a query that had since been acknowledged, and wrote no results.

**Cause.** A server's copy of the control state never takes a lower version. It would have applied new commands on top of the lost state once the versions met.

**Fix.** A follower tells the voter how far in the log its state comes from, and the voter knows where its group went on without proof. If that undid the follower's state, the server closes all its parts and starts them again, in the same process.
News from a voter in an earlier term is ignored, since it may be the lost log.

**Rejected.** Taking a new snapshot alone leaves regions, maps, results and the manual clock ahead of it. Exiting needs a supervisor. Restarting every server at every such restart would cost the survivors their fences, and make the groups wait again.

**Cost.** That server's connections and streams end once.

**Test.** `RestoredClusterTest`.
