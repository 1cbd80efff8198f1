# With only retiring servers left, a load balancer had nobody

Status: fixed.

Found by reading, and seen on real processes. Of three servers two were retiring, and waited for added ones that had not started. The third was killed.
The two went on saving and gave exact results, but both answered `/readyz` with 503.

**Cause.** A retiring server gave up its clients whether or not another could take them.

**Fix.** It takes clients while it has a majority and no other server that is up takes them. Other retiring servers do not count, or they would take turns. It moves its clients again once one does.

**Limit.** Servers do not hear whether another is ready. So the clients are given up as soon as one is up, which is some seconds before it is ready.

**Cost.** None.

**Test.** `DrainerTest`.
