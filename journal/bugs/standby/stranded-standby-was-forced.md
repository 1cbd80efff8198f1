# A stranded standby could be forced, and became a second owner

Status: obsolete. See [no-force](../../no-force.md). Until then: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Its cluster had handed over to another and been removed. Both successors then gave different `exact` results.

**Cause.** Force asked only whether the source was silent.

**Fix.** Only an [enlisted](second-owner-after-a-cut.md) standby is forced, and its owner hands over to no other.

**Cost.** A release before a switch to another standby.

**Test.** `SwitchCommandTest.aStandbyWhoseClusterHasHandedOverToAnotherSaysSo` and `EnlistmentTest.noTwoViewsOfThreeClustersEverLeaseOneTick`.
