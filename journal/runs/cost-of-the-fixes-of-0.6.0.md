# What the fixes of 0.6.0 cost together

9273aba3 and f259e61f ran in turn, three times each, on an idle virtual AMD EPYC of 32 cores. The load is half the everyday city, on 250,000 intersections:

```sh
./tailwatch bench --graph city --servers 5 --threads 4 --vehicles 1000000 --queries 25000 --scenario everyday --warmup 62 --ticks 25 --samples 16
```

| | 9273aba3 | f259e61f |
| --- | --- | --- |
| Matching CPU, ms a tick | 1,288, 1,290, 1,272 | 1,283, 1,337, 1,368 |
| All CPU, ms a tick | 2,967, 2,890, 2,858 | 2,839, 3,047, 2,996 |
| Acknowledgement p99, ms | 153, 148, 151 | 148, 149, 145 |

Every run saved all positions, was on time in every measured tick, and had 16 samples equal to the oracle. The worst run's matching is 6% dearer, and all its CPU 3%.
Lookups rose by about 4%, so the likely cause is the [bound on a batch's sleepers](../bugs/memory/fleet-on-one-point-exhausted-the-heap.md). That was not tested alone.

## Through a killed server

9273aba3 and the later 42c54ade ran in turn in the same way, with the whole everyday city: `benchmarks/scorecard crash --samples 16`.

| | 9273aba3 | 42c54ade |
| --- | --- | --- |
| Exact and on time, % | 99.90, 99.90, 99.71 | 99.91, 99.79, 99.89 |
| Matching CPU, ms a tick | 2,935, 3,349, 2,951 | 2,933, 2,844, 2,859 |
| All CPU, ms a tick | 5,823, 6,532, 5,692 | 5,771, 5,650, 5,780 |
| Positions refused in the crash's tick, % | 0, 0, 0.2 | 0.2, 0, 2.1 |

Every run had 16 samples equal to the oracle. The 2.1% was not traced.

## The whole city, and a country by night

9273aba3 and 651d69ea ran in turn in the same way. The loads are the scorecard's `everyday` and `night`, through `benchmarks/pinned.py` with `--warmup 60 --ticks 30` and 16 samples.

| | 9273aba3 | 651d69ea |
| --- | --- | --- |
| City: p99, ms | 291, 426, 257 | 259, 307, 262 |
| Matching CPU, ms a tick | 2,969, 2,692, 2,765 | 2,744, 3,128, 2,793 |
| All CPU, ms a tick | 5,451, 5,038, 5,101 | 5,173, 5,806, 5,212 |
| Night: p99, ms | 346, 319, 393 | 524, 305, 332 |
| Matching CPU, ms a tick | 3,099, 3,241, 3,397 | 3,313, 3,194, 3,418 |
| All CPU, ms a tick | 6,248, 6,169, 6,456 | 6,471, 6,063, 6,541 |

Every run was exact and on time in all measured ticks, and had 16 samples equal to the oracle. One run of 9273aba3 refused 0.01% of positions as late.
The medians of all CPU rose by 2% and 4%. The worst city run is 7% dearer, and its host was busy. Three runs cannot tell these from noise, so the manual's figures stand.
