# `retire-server` returned early or never, and `set-zones` could return early

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product. The fault in `set-zones` was read in the code.

**How it showed.** The command said that a server with three replicas could be switched off. On an idle manual clock it never returned. A retired server only logged that it was cut off.

**Cause.** It believed the first server that did not list the id, even one that had never heard of it. A region left only by a planned move, which needs ticks. `set-zones` counted the replicas that had caught up, and not the voters.

**Fix.** The retirement is always sent, and the command waits until a server with a majority lists the id in `retired`. On the manual clock a retiring server's region is taken as a lost one's is.
A server without a majority asks the others whether it has been retired, and says so. `set-zones` waits for `survives_zone_loss`, which counts every voter.

**Cost.** On the manual clock, ticks that are under way are done again.

**Tests.** `MembersTest`, `ZoneProblemsTest`.

**A lead, not repeated.** The command once returned while `status` still listed two replicas on that server. A server is removed only once the control leader has heard from each group that it is no voter there.
`status` shows what the answering server has heard, which may be older. That would explain it, but only the code was read.
