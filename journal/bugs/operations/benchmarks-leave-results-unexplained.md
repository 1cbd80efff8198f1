# Two benchmarks do not say why results are missing

Status: fixed.

**Found by.** The runs of [the city with names](../../runs/the-city-with-names.md) and [the way out](../../the-way-out.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| `bench` checked up to 16,010 fewer results in one run than in another, with no gap reported | It reports any tick that is missing after a query's acknowledged first one. So only queries that were added late can lack results, and it did not count those. | The line `Due` gives the results that were promised, and the late queries |
| `DeliveryBenchmark` lost 20 of 50 streams when its cold servers lost their majority | Its readers did not reconnect, and took a refusal's body for events | They go on from their next tick |
| It left an event uncounted, and found 3 of 50 "not whole or not right" | It waited only half a tick for the last event, and had one count for both verdicts | It waits up to 10 s, and counts and prints incomplete and wrong results apart |

What those three events held is not known.

**Test.** `BenchChecksTest.aQueryThatBeganLateExplainsTheResultsThatItLacks`. `DeliveryBenchmark` has none.
