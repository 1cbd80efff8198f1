# `retire-server` hung in a cluster that had handed over

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** After a `switch`, retiring a server of the old cluster never returned.

**Cause.** Its region was to move a few ticks later, and no tick closes there. That had been mended only for the manual clock.

**Fix.** The region is taken at once wherever the next tick's close is 10 s overdue. That covers a standby whose source is gone too.

**Cost.** On a standby that lags by as much, a retirement costs a recovery instead of a planned move.

**Test.** `SteeringTest.aServerRetiresThoughNoTickClosesAfterAHandover`.
