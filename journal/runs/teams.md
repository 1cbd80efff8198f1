# Teams against one team

Five pinned servers of one core and two cores of load, on a machine whose other cores were busy. The graph has 125,000 intersections, and the traffic is `everyday` with mobile delay. Servers had no ahead-of-time cache.
"One team" is the same code with forming turned off. Each row is one run.

```sh
benchmarks/pinned.py --graph build/graphs/everyday-1-over-4 --servers 5 --cores 1 --load-cores 2 --warmup 60 --ticks 90 \
  --bad-hour 1 --troubles pauses -- --scenario everyday --mobile-delay --vehicles 350000 --queries 9000 --seed 1
```

## Twenty pauses of 30 ms to 2 s

350,000 vehicles and 9,000 queries, before quick elections, and with a limit of 90% for forming.

| | On time | Saved | Ticks' worth lost | p50 | Matching, ms a tick | All CPU |
| --- | --- | --- | --- | --- | --- | --- |
| One team | 97.83% | 99.986% | 1.95 | 214 ms | 422 | 2,090 |
| Two teams | 99.88% | 99.962% | 0.11 | 253 ms | 697 | 2,554 |

The split began at tick 24 and the second team at tick 41, and neither cost a result. A minute after the load had ended, the teams merged.

## A bad hour

500,000 vehicles and 12,500 queries, seed 2, 240 ticks, with quick elections and a limit of 55% for forming. It was 99.72% on time, and saved 100%. Its 233 samples equalled the oracle.
The restarts took so long that the crash and eleven pauses were left out. It was not run with one team.

| Fault | Teams then | Ticks' worth lost |
| --- | --- | --- |
| A pause of 29 s | One, in mid-split. It went on to two and two. | 0.39 |
| A pause of 1.5 s | Three and two, both at 40% to 70% of a tick | 0.28 |
| Three pauses under 0.1 s, and a host that steals time | Two | 0 |
| Three restarts | Two throughout; once a team of one, at 68% | 0.003 |

## A sudden load

No fault was made. The surge lasts 25 ticks, and its queries are added a few ticks before. All runs saved 100%.

| Load | Surge | Limit for forming | On time | What the teams did |
| --- | --- | --- | --- | --- |
| 550,000 and 16,000 | `--surge-city 1`, which doubles the queries | One team | 99.56% | |
| The same | The same | 80% | 93.68% | Merged after eight ticks, without a server that had drained |
| 500,000 and 12,500 | `--surge 6000`, on costly riders | 70% | 98.02% | Merged after six ticks. Not run with one team. |
| 400,000 and 10,000 | `--surge-city 1` | 55%, as built | 99.90% | Stayed, at up to 58% of a tick. Not run with one team. |
