# `LatestFixes` dropped a valid fix for a newer one that was invalid

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** The valid one was `CONFLICT`, and its vehicle had no position in that tick.

**Cause.** Only a vehicle's newest fix is sent, and only the cluster can tell whether that is on a road.

**Fix.** If the newest is invalid, its tick is freed and the others follow in one batch. A fix from the future keeps none back. An older fix of another call is still dropped if it comes while the invalid one awaits its reply, and no earlier tick is free.

**Cost.** A second request, only after an invalid fix.

**Tests.** `LatestFixesTest.aFixThatTheClusterRefusesKeepsBackNoValidOne`
