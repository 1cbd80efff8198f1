# `add-server` stopped a serving cluster, and a refused one stayed in its folder

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** With one server of three dead, `add-server` exited with 0, and every request was 503 until the new server ran. A refused `add-server` left a file that broke `set-zones` and the token commands.

**Cause.** A member counted towards the majority before it could have started. The command wrote its file before it asked the cluster.

**Fix.** A new member is `joining`: it neither costs a majority nor helps to make one. The control leader commits `CountMember` once it is up. The rule that refused some additions is deleted. The command writes the member's file last, and removes its keys if it is refused.

**A fix that failed.** The simulation's servers had the same two ports, which are now refused, and its witness took a majority among all members.

**Cost.** One more control entry for each server.

**Tests.** `MembersTest.aDeadServerOfThreeIsReplacedWhileTheOthersServe`, `LivenessTest.aJoinerNeitherCostsAMajorityNorMakesOne`.
