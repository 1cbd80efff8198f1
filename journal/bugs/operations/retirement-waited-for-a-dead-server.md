# `retire-server` never returned while another dead server was no control voter

Status: fixed.

Found by an independent check, by a model that wrote none of the product. Of six servers, a zone of two was lost for good. Retiring the one that was a control voter waited for ever.

**Cause.** The placement fills five places in the control group, with dead servers if there are no others. A voter was dropped only once its successor had been added, which a dead one never is.

**Fix.** Only successors that are up are waited for, as long as three voters are left.

**Cost.** The control group can have four voters, all working, where it had five with one dead.

**Test.** `ReplicationTest.aDeadVoterRetiresThoughTheServerThatShouldFollowItIsDeadToo`.
