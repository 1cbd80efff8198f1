# Spreading the work

> **Partly overturned.** Maps are timed and priced otherwise: see [planned-moves](planned-moves.md).

In the rush-hour scenario 40% of the riders are on 2% of the streets. Regions of equal count left one of 40 servers with 8
times the mean work, and regions of equal measured work held from 1,166 to 133,378 paths: over 100 times the cost a path.
The aim is a busiest server within 1.15 times the mean over any 10 ticks, and 1.3 while the crowd moves.

Stepped figures are from `benchmarks.regions.PartitionBenchmark`: the city, 2M vehicles, 50,000 queries, all servers in one
process, thread CPU time, one run each. The machine was shared, which adds noise to every "busiest" figure.

## Three designs

Stepped, rush hour, ticks 70–89. All six runs gave the same digest of results. "After close" is the busiest server's CPU time
for loading and searching, on one thread, in the worst tick. It has no network in it. Bytes are paths plus queries.

| Servers | Design | Busiest | Matching ms a tick | MB a tick | After close, ms |
| --- | --- | --- | --- | --- | --- |
| 5 | cost | 1.06 | 336 | 4.9 + 0.5 | 57 |
| 5 | count | 2.56 | 314 | 4.9 + 0.1 | 109 |
| 5 | hash | 1.02 | 700 | 4.8 + 5.8 | 138 |
| 40 | cost | 1.13 | 417 | 5.4 + 2.7 | 12 |
| 40 | count | 8.25 | 361 | 5.1 + 0.7 | 64 |
| 40 | hash | 1.05 | 3,377 | 4.8 + 14.6 | 96 |

Hashing by vehicle (`ByHash`) exists only stepped. It was given a limit from each query's last result, a free merge, and only
the rider's newest point as traffic.

As processes on one machine, with `bench` in rush hour from tick 70, each on its own seed. Bytes were not measured, and a run of
equal counts on 40 processes did not finish in its time limit.

| Servers | Vehicles | Design | Ticks | Busiest: matching, process | Matching ms a tick | All CPU, ms a tick | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 2M | cost | 60 | 1.08, 1.11 | 470 | 2,330 | 50 ms |
| 5 | 2M | count | 60 | 1.80, 1.31 | 419 | 2,269 | 34 ms |
| 40 | 1M | cost | 110 | 1.27, 1.47 | 731 | 8,408 | 96 ms |

Where cost loses: hashing is better balanced from the first tick, with no controller and no moves. Equal counts take 7–13%
less matching CPU and a quarter of the query bytes, because downtown is not cut into slivers that queries span. On five
servers they also had the lower p99: a tick is matched before it closes, so an unequal share that fits in the close delay costs
no latency. What cost buys is headroom, by a factor of 2 on 5 servers and 5 on 40.

## Tuning, on 40 servers

| Version | Busiest, 70–89 | Busiest in the shift, worst and median | Paths moved a tick, in the shift | Serving ms a tick, 70–89 |
| --- | --- | --- | --- | --- |
| A map whenever over 1.05, every 5 ticks | 1.28 and 1.20 | 1.31, 1.17 | 11,700 | 320 |
| Small corrections wait for the epoch; lower gain | 1.13 and 1.10 | 1.38, 1.16 | 8,900 | 190 |
| Paths placed by their next keys | 1.12 and 1.15 | 1.58, 1.14 | 8,800 | 180 |
| **The same, with the engine's refitted costs** | 1.15 and 1.14 | 1.23, 1.16 | 7,400 | 180 |

The second column gives ticks 70–79 and 80–89. The shift ran to tick 169, 199, 239 and 239. The engine changed between the
last three rows, so they are not a clean comparison.

- **A move in mid-epoch is dear.** I had priced a move by its windows. But a server that took 6,900 paths in mid-epoch spent
  about 22 ms more, 8% of its whole epoch, and every shard keyed all its paths again. At an epoch's start that work is being
  done anyway.
- **The balancer chased noise.** Measured time strayed about 7% from the best linear fit, and a gain of 0.5 turned that into
  a new map every 5 ticks. The gain became 0.15, rising to 0.6 only as far as two reports in a row agreed.
- **It was always an epoch behind.** Keys jump every 10 ticks. One region in the crowd's way went from 7.3 to 10.2 ms of
  predicted cost at the epoch, and was cut back 3 ticks later, again and again. Profiles now use the next epoch's keys. The
  median barely moved, within this noise; a unit test shows the effect without noise.
- **The 1.58** was a single tick of 175 ms on one server, with ten times its usual lookups. No map could foresee it.
- **Tick 60 spiked in most runs** (1.26 to 1.40). The first paths expire then, and I suspect compilation. The
  benchmark's steady period starts at 70.

## What makes the busiest process busy

From 16 processes on 14 cores, with a fortieth of the city each, logging every report and sampling every thread's CPU time.

| Suspect | Finding | Change |
| --- | --- | --- |
| Noise | The planning tick is a third of an epoch's time, and took from 47 to 77 ms on regions of equal cost. After a linear fit, 10-tick means strayed by 5%. Serving reads, which hashing makes equal, had a busiest server of 1.07 to 1.56. | None. The worst of 40 servers over many spans lies about three such deviations up, which is the goal itself. |
| Chasing noise | Two reports in a row hold the same planning tick, so they "agreed" on its noise, and about half of it went into the map. | Only measurements with no tick in common can agree. The least gain is 0.08. |
| Slack | The leader expected up to 1.07 and left it. | It acts at 1.03 and levels to 1.01. Expected times then strayed by 1.1–1.7% instead of 1.5–3.3%. |
| Model error | A regression gave 2.5 µs more for each probe answered. Suburban paths were overrated, and one region underrated by 20%. | Probes are charged. The learnt speeds absorb the rest; a fitted price for paths cut the residual only from 1.56 to 1.49 ms. |
| Roles | The control leader used about 20 ms of 250 more, 5 of them in its steering loop. | The loop no longer sums every profile each time round. |
| Compilation | Every process peak over 1.25 but one was the optimising compiler, up to 310 ms a second above the mean on one server. Without those threads the busiest was at 1.05 to 1.23, and once 1.33. | None. It still took 15–30 ms a second after three minutes. |

The changes went in together, and no 40-process run of the old code held its load, so their effect on the worst span is not
isolated. [The figures](#the-figures-of-55da99f) are below.

**Forty processes did not fit at first.** On 32 cores with the full city, old and new code alike lost their majority within
seconds and never recovered, with under 3% of positions accepted. On 14 cores even 100,000 vehicles did that. Each cold JVM
wants about 0.75 of a core, and what loads it is the number of batches more than their size: 40,000 vehicles in batches of
1,000 overloaded the 32 cores, and 1M in batches of 50,000 then ran on time. The full city in batches of 20,000 did not.

## Growth

Growing from 5 servers to 40 once made a tick stale, eight seconds in. I had blamed the founders' load. Adding servers at the
same pace on one machine logged `Cut off from the majority of the 10 servers`, also eight seconds in: five had been added and
none had finished starting. Members count from the moment they are added, as the majority promise needs. So an addition that
would leave no majority running is now refused until an earlier one has started, and `add-server` retries.

| Code | Growth | Cores for five founders and `bench` | Stale ticks | Late positions |
| --- | --- | --- | --- | --- |
| Before | 5 to 16 | 14, shared with the new servers | 37 | 5,120,290 |
| Before | 5 to 12 | 6 | 9 | 1,025,026 |
| After | 5 to 12 | 6 | 5 | 0 |
| After | 5 to 10, then one retired | 9 | 0 | 0 |
| After | 5 to 40, with 40 shards | 12, and 20 for the new servers | 97 | 740,637 |

The five stale ticks followed two planning ticks, while the founders' CPU had more than doubled with the new members, and
matching runs at a low priority. A server that has only just started also takes its turn as a relay, which probably slowed acknowledgements.

In the growth to 40, server 0 never lost its majority, but results were stale from about 40 s after the first addition to the end,
with 15 recovery maps. The additions took 144 s instead of under a minute, so the 35 cold JVMs had probably filled their 20 cores.
Threads were not sampled, and only a run on separate machines can tell that from a fault in joining. Every result that was sampled
for the oracle was incomplete, so that run checked order only.

On separate machines, with 35 servers added in 51 s and a control voter retired 90 s later:

| Founders | Load | Stale ticks | Late positions | Matching of the 40, against the mean |
| --- | --- | --- | --- | --- |
| 5 × 2 cores | 1M vehicles | 3, partly, 10 to 22 s in | 0 | 0.8 to 1.3 |
| 5 × 4 cores | 2M vehicles | 0 | 0 | 0.8 to 1.4 |

So joining is sound, and the founders need spare CPU: the small ones were using most of their two cores while they fed replicas and
compiled the relay code. I stopped the second cluster two ticks before `bench` ended, so that run checked order and no samples. The first checked six.
The shares are one reading of `status`, rounded to whole milliseconds.

## Forty separate machines

The city on 40 × 2 cores. Busiest over mean, in the worst run of 10 ticks and (in brackets) the median.

| Commit | Traffic, ticks | Matching | Process |
| --- | --- | --- | --- |
| `7481fdb` | rush hour, 120 | 1.64 (1.29) | 1.99 (1.62) |
| `1e5eff1` | rush hour, 90 | 1.35 (1.21) | 1.92 (1.59) |
| `48c4e29` | rush hour, 300, twice | 1.55 (1.27), 1.55 (1.24) | 2.37 (1.78), 1.90 (1.54) |
| `a8effa3` | a crowd, 70 | 3.25 as it arrives, then 1.22, 1.22 and 1.27 | 1.81 (1.54) |

Over a whole run the balancer does its job: in the second row every server's matching was 16 to 19 ms a tick. What is left is
the scatter of 170 ms of CPU on shared hosts. Whole processes differ by machine and not by role: the same machines took 310 ms a tick or more in
three new clusters, while others took about 200. Matching is 8% of that, so no region map can level it. Moving shard leaders and relay turns
away from slow machines could, and has not been tried.

Equal counts were measured on such machines only [before drafts](runs/scaling.md): a busiest of 9.9, 12.8 core-seconds and a p99 of 171 ms,
against 12.1 and 142 for equal cost on the same code. A repeat was lost when I stopped its servers too soon.

## Choices made by reasoning

- **Sample, do not locate every path.** A profile locates about one path in 64, at least 1,024, at equal steps of cost.
- **A measurement is judged against a range.** It covers the last 10 ticks, during which the map or the load may have
  changed. Only a time outside what the last two predictions allow changes a server's learnt speed. Otherwise a region
  where a crowd had just arrived would look fast.
- **Slide or cut.** With one range a server, relieving downtown would shift every boundary along the curve. Always cutting
  new ranges would shred the map. Each step compares the two by paths moved, with a fixed price for a new range. After 240
  ticks of rush hour 40 servers had 80 ranges.
- **Eight heirs.** Sharing a lost region among all 39 others would leave scraps in which most queries span regions. With no
  profile at all, the first version gave a whole test region to one heir, since most of its range was empty land; heirs now
  take thin stripes in turn.

## Still open

- A crowd of 10,000 queries within a few blocks spans so many regions that nearly every query probes several. Writing a probe's
  window as a handoff does took its probes from 19 to 14 MB a tick. Sending only the newest point would save more, but a probe
  would then depend on the tick before.
- On 40 processes a crowd is still at 1.40 in the 10 ticks after it has arrived. The map for those ticks is made from a report
  that has seen only 70% of it.
- Servers report time per thread, so that one with more cores gets more. No cluster of mixed sizes has been measured.

## Forty processes on one machine

1M vehicles and 25,000 queries, with nothing else running. Every result was exact and on time.

| Traffic | Ticks | Busiest, matching | Goal | Busiest, whole process (goal 1.25) | p99 |
| --- | --- | --- | --- | --- | --- |
| Steady | 80–139 | **1.16** (1.14) | 1.15 | **1.39** (1.17) | 50 ms |
| Rush hour, shifting from tick 90 | 70–179 | 1.27 (1.15) | 1.3 | **1.47** (1.19) | 96 ms |
| A crowd arrives in ticks 90–99 | 70–121 | 3.05 as it arrives, **1.40** in the next 10 ticks, then 1.27 | 1.3 | **1.55** (1.30) | 51 ms |

No role stands out: over a whole steady or rush-hour run, every process is within 1.08 times the mean. On 16 servers, where
threads were sampled, the peaks were bursts of compilation.

## The figures of 55da99f

"Busiest" is the busiest server's matching time over the mean, in the worst run of 10 ticks, with the median run in brackets. One run a row, on 32 virtual AMD EPYC cores.

By thread CPU time, on a shared machine. Costly probes are those of riders in the forest, and of new queries.

| Traffic | Vehicles | Servers | Cut by | Busiest | Matching ms a tick | Costly probes a tick |
| --- | --- | ---: | --- | --- | ---: | ---: |
| Rush hour, before the shift | 2M | 40 | cost | 1.13 (1.12) | 417 | |
| | 2M | 40 | count | 8.25 (8.18) | 361 | |
| Rush hour, in the shift; two runs | 2M | 40 | cost | 1.20 (1.14) and 1.78 (1.19) | | |
| A hot spot that moves | 2M | 16 | cost | 1.29 (1.18) | 580 | 40 |
| Stale fixes | 500,000 | 5 | cost | 1.05 (1.03) | 276 | 1,300 |
| | 500,000 | 40 | cost | 1.18 (1.14) | 457 | 8,400 |
| | 500,000 | 100 | cost | 1.23 (1.15) | 615 | 18,800 |
| Everyday, with country roads | 1M | 100 | cost | about 1.6 | 4,100 | 118,000 |

Regions of equal cost held from 1,429 to 129,588 paths. When a crowd starts a fifth of all queries in one place over 10 ticks,
the busiest of 40 servers is at 3.40 in those ticks and 1.17 in the next 10.

## Drawing the prediction

```sh
./tailwatch graph generate --intersections 500000 --seed 1 --out city
mvn -q -DskipTests package
java --add-modules=jdk.incubator.vector -Xmx14g -cp 'benchmarks/target/classes:cli/target/lib/*' \
  io.tailwatch.benchmarks.regions.PartitionBenchmark city RUSH_HOUR cost 40 2000000 50000 200 predicted-cost.svg
```

## The curve in 0.7.0

A map gives each server a few ranges of a Hilbert curve through the paths' centres. A centre is a path's mean place over 48 ticks, worked out once in 8. The distance between two centres is a lower bound too, which chooses the regions to probe.
From each region's predicted cost and measured time, the control leader learns each server's speed. The busier the servers are, the smaller the excess that it redraws for.
