# A lost history's server that is added again while it works stays unready

Status: open. No fix has been tried.

**Found by** a check of [another fix](bug-added-server-raised-the-lost-list.md) on real servers, in three runs of three.

**How it showed.** A lost history had resumed out of the restored cluster's reach. `add-server` was run for one of its servers before the two had met. That server took the restored members, but was not ready two minutes later, and said that the control group had no leader.
The restored servers went on with their own queries. A restart of that server mended it in 5 s.

**Likely cause.** A server drops its fences only while it is no member. This one went straight from the lost list to the restored one, so its replica of the control group stayed in the lost history's later term.

**Lead.** Drop the fences when the list takes a later break, too.

**Test.** None. With one restored server and a shard in place of the control group, the lost leader gave way in two runs of three, so that trigger is not certain.
