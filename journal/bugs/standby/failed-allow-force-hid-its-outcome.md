# A failed `switch --allow-force` did not say that it may still take effect

Status: obsolete. See [no-force](../../no-force.md). Until then: fixed. Found by an independent check by a model that wrote none of the product, in reading the code.

**How it showed.** The command only failed, while a standby that has committed the order goes on asking its owner to enlist it.

**Cause.** An unknown outcome was reported as a failure. The owner may also have agreed, and only its answer been lost.

**Fix.** The command says so, and how to withdraw the order. It does not withdraw it by itself: a repeat while the owner is gone would then undo an earlier order, just when force is needed.

**Cost.** None.

**Test.** `SwitchingTest.anOrderToAllowForceThatFailsHalfwaySaysThatItMayTakeEffect`
