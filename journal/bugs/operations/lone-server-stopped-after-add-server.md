# A cluster of one stopped serving from `add-server` until the new server ran

Status: fixed.

Found by an independent check, by a model that wrote none of the product. Every result was `incomplete`. After [the fix for leaping clocks](../clocks/clock-leap-fixed-queries-ahead.md), changes of queries hung too, and no event came.
With a mistyped host there was no way back, since `retire-server` refused to leave fewer than three servers.

**Cause.** A server that hears no peer doubts its time, unless it has none. A server that was added and never heard counted as a peer.

**Fix.** Only peers that count towards the majority do. A server that was never heard holds nothing, and retires from a cluster of any size.

**A flaw in the fix.** A second check retired one of three, whose successor had a mistyped host, and then the successor. Two servers were left. So the exception does not hold while a counted server is retiring.

**Tests.** `LivenessTest.aLoneServerIsSureOfItsTimeThoughAJoinerIsSilent`, `MembershipTest.aServerThatWasNeverHeardRetiresFromAClusterOfAnySize` and `butNotWhileItIsToReplaceOneOfThree`.
