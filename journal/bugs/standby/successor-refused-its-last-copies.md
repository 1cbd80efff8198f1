# A successor without room for the last ticks' new vehicles left no cluster that served

Status: fixed.

Found by a model that wrote none of the product, on real servers. A standby had room for 61,000 vehicles, and the fleet was 57,000. Just before the switch the owner accepted 20,000 more. The successor gave no exact result for minutes, and soon took no position.

**Cause.** Its copies passed the same admission as a client's positions. It may not give up a tick that its predecessor acknowledged, and closes none of its own without it.
`problems` also showed the failure of a copy of the queries that had only lost a race with the takeover.

**Fix.** From the takeover until the last ticks are in, copies pass whatever the room, as the last queries already did. Clients' positions do not. The trouble of copying queries is shown only while the cluster follows.

**Cost.** A successor may begin over its limit. It then refuses newcomers, and far over it its results are `incomplete` until vehicles have left.

**Test.** `LastCopiesTest`.
