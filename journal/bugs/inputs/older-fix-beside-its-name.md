# A batch saved a vehicle's older fix, if one gave its name and another its number

Status: fixed. Found twice, by independent checks by models that wrote none of the product.

**How it showed.** A batch had a fix of `"cab-1"` from 50 s before, and then a current one under that name's number. The old one was saved, and an `exact` result had a score of 4,000 m in place of 0.

**Cause.** `FixTimes` compared two fixes only if their names were equal. That was meant for two names with one number, but a name and no name differ too. The Kafka sink's `Shipments` had the same test.

**Fix.** Only two different names keep their order. The gateway gives the log all of a vehicle's fixes newest first, each with its own name, so that if the newest is refused the next one counts.

**Cost.** A batch that has a vehicle twice copies its points once.

**Tests.** `LatestPlacesTest.theNewestCountsThoughOneHasTheNameAndAnotherItsNumber` and `PositionsIntakeTest.theNewestOfATickCountsThoughOneHasTheNameAndAnotherItsNumber`
