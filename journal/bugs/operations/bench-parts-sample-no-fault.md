# `bench --part` aims no sample at a fault

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Every part reported "0 in or just after a disturbance", whatever had failed.

**Cause.** A result is fully checked only if every part checks it, and parts see different disturbances. So they ignored all of them.

**Fix.** Half of the samples are spread over the run before any disturbance is looked at. A tick gives up its results in an order that only the seed decides, so parts that aim the other half at the same tick check the same results.
A server that is seen down also draws samples, since losing it may cost no result.

Disturbances could have come from the shared riders alone, on which all parts agree. But a fault that reaches a few riders in a thousand would mostly miss those hundred.

**Cost.** A tick that only one part saw disturbed is checked for that part's vehicles alone.

**Test.** `SplitRunTest.partsThatSawAFaultDifferentlyCheckTheSameResultsOfItsTicksAndOfTheRest`, `BenchChecksTest.aServerSeenDownMarksTheTicksUpToThenThatTheRunHas`.
