# Leads in the core that were no new bugs

All verdicts but the last rest on reading the code.

**`Moves.canSwapSoon` may hold up a retirement.** It waits while a healthy voter that is to stay is behind. Adding the new voter meanwhile would end no retirement sooner, since `canSpare` keeps a working replica until three others work.
A voter that is sick, or silent for 2 s, ends the wait. A leader that is to leave needs a steady successor either way.

**With ticks of 100 ms a lease lasts only 3 s.** That is so, and is part of [an open bug](bugs/replication/leases-lengthen-outages.md): saving stops 30 ticks into an outage of the control group. No answer depends on the lease's length.
The 30 ticks are part of the control log's format, so a longer lease needs a new one.

**`Fence.from` may take an uncommitted list of voters for granted.** If the longest log has a joint list, each set needs its own witnesses, whether that list is committed or not.
If it has only the old list, whatever was committed under the joint one is on a majority of the old too. If it has the final list, the joint one is committed, since [a new leader no longer skips it](bugs/replication/new-leader-skipped-the-joint-voters.md).
Only a sole old voter is passed over, and it has the joint list before anything that follows it is committed.

**Killing every server just after a founding may leave them waiting.** Not seen. Clusters of one, two, three and five were killed as soon as status named a control leader, which is when `found` returns. So were five and seven of which one had not saved the founding.
Each was well within 11 s of its restart. The order went over HTTP, and no disk was lost.
