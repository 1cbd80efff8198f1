# A last tick that had long passed was applied, and ended the ride

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** `POST /v1/changes` took `"until_tick":1800`, a duration, said `applied`, and replaced the running query with one that never had a result.

**Cause.** Only `QueryRoutes` had that check.

**Fix.** `QueryTicks` judges every start's ticks on all routes. One with an `as_of` is judged as of then, so a start that was only delayed still takes its place in the order, and a refused one stays refused.

**Cost.** None.

**Test.** `ChangesApiTest.everyRouteJudgesTheLastTickAsOfTheChangesOwnTime`.
