# The figures of the parts

Measurements of single parts, with their commands, as they stood at 6d41591b. The manual quotes a few of them.

## Matching

CPU milliseconds a tick for one region on one thread of a busy 32-core AMD EPYC, with k = 10 and W = 60. The first two rows are a quarter of the city, and `EVERYDAY` has
country roads of up to 300 km. The last is a fifth of the country. In a cluster the same work takes up to twice as long: see performance.

| Traffic | Vehicles | Queries | Load | Ordinary riders | Costly riders | The pause | New queries | All | Dearest tick over the mean |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `STEADY` | 500,000 | 12,500 | 26 | 39 | 19 | 39 | 0 | 124 | 1.8 |
| `EVERYDAY` | 500,000 | 12,500 | 29 | 94 | 180 | 57 | 31 | 390 | 1.6 |
| `COUNTRY_NIGHT` | 300,000 | 100,000 | 32 | 264 | 3 | 78 | 0 | 377 | 1.3 |

Only the first three columns follow the close. In a checkout:

```sh
./tailwatch graph generate --intersections 125000 --country-roads 62 --country-km 300 --seed 1 --out wide
mvn -q -DskipTests -pl benchmarks -am package
java --add-modules=jdk.incubator.vector @server/src/main/resources/server-jvm.options -Xmx5g \
  -cp 'benchmarks/target/classes:benchmarks/target/lib/*' io.tailwatch.benchmarks.matching.TapeBenchmark \
  --graph wide --scenario everyday --vehicles 500000 --queries 12500 --threads 1 --seed 4242 --tape tape
```

The first run records the traffic and the answers in `tape`, and a later one fails if any answer differs. `--restart-tick` times a tick of first searches. `MatchingBenchmark` checks samples against the oracle.
[Another entry](../tick-roofline.md) has each part's limit, and the cost on 5 and 40 regions.

### Its limits

- Costly riders and the forest's upkeep are about half of everyday matching, and four fifths of that follows the close. [Another entry](../one-search.md) has the split.
- A rider split evenly between two far places is the costliest of the usual kinds: thousands of vehicles on the way between them score nearly the same.
- Floors between two cities of one map err by tens of kilometres, so a rider that is split between them scores thousands of paths.
- Phones that jitter at random over one small spot defeat every floor. Each such rider reads two terms a tick for every vehicle on the spot.
- A path takes about 8W + 230 bytes, and 180 more while the forest is up. At W = 60 a loose one takes up to 1,060 in all, and admission charges that for every path.
- A query keeps about 6 kB at k = 10 and W = 60, and one in the forest about 40 kB. All share one budget, and beyond it they search from nothing.
- Paths that leap between more than four places are compared tick by tick.
- A region has at most 2^26 slots. Windows under 8 ticks rebuild the grid in every tick.
- With W over 256, roads over 13,000 km from a landmark, or no vector module, far distances are read one by one, which is several times slower.

## Balance

The busiest region's matching time over the mean, in the worst run of 10 ticks, with the median run in brackets. The regions are stepped in one process on a 32-core AMD EPYC virtual machine, one run a cell.

| Traffic, for the city | Regions | Cut by cost | Cut by count |
| --- | ---: | --- | --- |
| Rush hour | 16 | 1.27 (1.08) | 10.2 (9.7) |
| | 40 | 1.39 (1.17) | 23.4 (22.1) |
| A hot spot that moves | 16 | 1.31 (1.13) | 3.6 (3.3) |
| | 40 | 1.43 (1.14), of runs that do not overlap | 10.0 (8.2) |
| Everyday | 5 | 1.09 (1.08) | |
| | 40 | 1.26 (1.25) | |
| A wrong place, for half of the city, of runs that do not overlap | 16 | 2.2 to 2.8 | |
| | 40 | 2.2, in the spot's first 35 ticks | 22.7 |

A map follows a sudden rise by 5 to 8 ticks, so the worst runs come as a spot starts and as its paths' centres meet. Everyday matching takes 1.31 times as much CPU on 40 regions as on 5, with the same results.
A path that moves takes about 4 µs to read, send and load.

In a checkout, with `run` as in `benchmarks/README.md`:

```sh
run regions.PartitionBenchmark city RUSH_HOUR cost 40 2000000 50000 200 predicted-cost.svg
run regions.MoveBenchmark city /tmp 2000000 12000 5 5
```

Each dot is one prediction against the next 10 ticks, in rush hour on 40 regions. The median error is 8.6%.

![Predicted against measured CPU time of 40 regions in rush hour](predicted-cost.svg)

## Forms of a stream

Server CPU for each result beyond a binary feed's, with TLS, k = 10 and ids of 19 digits. [Another entry](../results-in-parts.md) has the runs.

| Form | Bytes | More CPU | For 50,000 queries | For 500,000 |
| --- | ---: | ---: | ---: | ---: |
| Binary feed | 145 | | | |
| JSON feed | 1,170 | 2 to 3 µs | 0.15 cores | 1.5 cores |
| A stream for each query | 1,200 | 30 to 35 µs | 1.7 cores | 17 cores |

Two thirds of a single stream's write is the kernel and TLS. Keep-alives cost as much as events, so thousands of streams should leave `keepalive_ms` long.

## The road index

Measured with 8 cores of a busy AMD EPYC virtual machine.

| Graph | File | First start adds | Later starts add |
| --- | --- | --- | --- |
| Nanjing's real roads, 147,000 nodes | 64 MB | 4 s | 1 s |
| Generated city, 500,000 intersections | 0.9 GB | 21 s | 2 s |
| Generated city, 5,000,000 intersections | 6.3 GB | 220 s, with a 4 GB heap | 15 s |

## A crowd behind nginx

When 10,000 subscribers reconnect at once, nginx's own handshakes are what can make a sender late. Keep the `limit_req`. With it and four workers, all were open on one server
within 16 s, no position on a new connection was late, and `/healthz` took 0.6 s at most. To try yours, run these together beside `tailwatch bench`:

```sh
tailwatch stress connect --url https://BALANCER --ca site-ca.pem --rate 100 --seconds 40
tailwatch stress resume --url https://BALANCER --ca site-ca.pem --streams 10000 --back 5
```

Without a load balancer, a server lets the newest connection go first. A sender that connects in the same second as a crowd can still wait 2 s, so senders should keep their connections open.

## The archive

Following `bench --scenario everyday` with 300,000 vehicles in five shards: a twentieth of an AMD EPYC core, 280 MB of memory, and 1.25 bytes a position. A city of 2M, with its larger edge ids, takes about 1.6: 10 GB an hour.

On four cores, `incident` on five minutes of a town with 40,000 vehicles takes 5 s, and an hour 16 s. With 2M vehicles it takes 4 GB, and 45 s for the first 20 ticks.

## What the list means

This is for the default measure. Each follower is exactly where its rider was some seconds before, in simulated steady traffic of 2M vehicles on 500,000 intersections.
Real traffic moves in platoons, so expect more strangers near a real rider.

| Lag | Downtown, top 1 | Downtown, top 10 | Downtown, top 100 | Elsewhere, top 10 |
| ---: | ---: | ---: | ---: | ---: |
| 2 s | 98% | 100% | 100% | 100% |
| 5 s | 66% | 99.6% | 100% | 99.9% |
| 10 s | 23% | 86% | 100% | 88% |
| 15 s | 9% | 54% | 99.6% | 64% |
| 20 s | 3% | 29% | 95% | 40% |
| 30 s | 0% | 6% | 64% | 14% |
| 45 s | 0% | 1% | 25% | 3% |

A cell has about 470 followers downtown and 2,900 elsewhere, so it is good to ±5 and ±2 points. In traffic four times as dense, the downtown top 10 has 53% at 10 s.
With real Chicago tracks overlaid into dense traffic, followers 20 s and 40 s behind were listed 47% and 19% of the time.

```sh
./tailwatch graph generate --intersections 500000 --seed 1 --out city
mvn -q -DskipTests package
"$(./tailwatch --java-home)/bin/java" --add-modules=jdk.incubator.vector -Xmx8g -cp 'benchmarks/target/classes:cli/target/lib/*' \
  io.tailwatch.benchmarks.meaning.FollowerBenchmark city 2000000 50000 6
```

### Trail queries

These are simulated tails, 20 to 45 s behind, that wander in lag, wait at lights and take side streets. A vehicle has *stayed* if it was listed for four fifths of the time.

| Riders | Minutes counted | Follower in the default top 10 | In the trail's top 10 | Listed longest | Follower stayed | A stranger stayed, with no follower |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Downtown | 1 | 10% | 90% | 73% | 84% | 90% |
| | 2 | 10% | 91% | 80% | 80% | 52% |
| | 5 | 11% | 92% | 98% | 82% | 2% |
| Elsewhere | 5 | 14% | 89% | 95% | 74% | 5% |
| Downtown, reports every 2 to 5 s | 5 | 11% | 92% | 98% | 81% | 2% |
| Downtown, fixes 20 to 80 m off | 5 | 8% | 87% | 92% | 73% | 2% |
| In a rush hour, on one route with 3,600 others | 2 | 0% | 43% | 57% | 37% | 10% |

A row has at least 400 riders of each kind, so it is good to ±5 points. The last three are the scenarios `SPARSE_REPORTS`, `FLICKER` and `RUSH_HOUR`.
The last column misled. A separate simulation on two real maps had a stranger stay for five minutes with 22% to 25% of unfollowed riders. That was one run each on Baltimore (25%) and central Xi'an (22%), and is not in this repository.
3,000 cars took near-shortest routes and stopped at shared lights. Of 1,000 rides, 300 were given a follower and 150 an innocent car on the same route. Phones reported every 1 to 5 s, 5 to 15 m off. Counting turns did not help there: set to flag 1% of unfollowed rides, it caught 8% to 9% of followers.
[Fixes as they come](../fixes-as-they-come.md#what-the-list-gains) has the runs on `short-routes`.

```sh
./tailwatch graph generate --intersections 60000 --seed 1 --out town
mvn -q -DskipTests package
"$(./tailwatch --java-home)/bin/java" --add-modules=jdk.incubator.vector -Xmx5g -cp 'benchmarks/target/classes:cli/target/lib/*' \
  io.tailwatch.benchmarks.meaning.TailBenchmark town STEADY 240000 6000 1
```

## Baselines

Two other ways to do the matching, each run in one process beside Tailwatch's engine on the same generated traffic, with every answer compared.
CPU is thread time in milliseconds a tick, over the last span of a run, on a shared 32-core AMD EPYC virtual machine.

### A spatial filter with GraphHopper

A grid over the paths' mean positions finds candidates, and GraphHopper 11.1's contraction hierarchy gives their
distances. It keeps running sums, caches distances, and abandons a candidate once it cannot win. All results were equal.

| Load | Tailwatch | Baseline | Ratio | Ratio if its cache never missed |
| --- | --- | --- | --- | --- |
| Clean, 500,000 intersections: 2M vehicles, 50,000 queries | 648 | 4,352 | 6.7 | 3.9 |
| Everyday, 30,000 intersections: 120,000 vehicles, 3,000 queries | 188 | 10,472 | 56 | 9.1 |
| The clean load, with the engine of 0.5.0 | 453 | 3,785 | 8.4 | 5.0 |
| The everyday one likewise. The span before had ratios of 53 and 9.8. | 101 | 9,918 | 98 | 16.7 |
| The clean load, with the engine of 0.7.0, at the lowest priority on a full machine | 675 | 5,182 | 7.7 | 5.1 |
| The everyday one likewise. The span before had ratios of 133 and 17.2. | 96 | 16,885 | 176 | 26.2 |

The baseline's cache keeps filling, so a long run tends to the second ratio.

### Due times from a speed limit

Each query keeps, for every path, the first tick at which it could reach the result at 32 m/s. It cost about 30 times as much as Tailwatch for 80,000 vehicles and 2,000 queries, though it made half as many lookups.

**When positions jump, it is wrong and does not know.** One wild position puts a vehicle to sleep for minutes, though it is back behind
the rider a second later. In the `dirty` scenario on Nanjing's roads, 2 to 3% of its results were wrong.

[The entry on baselines](../baselines.md) has each run, and more on real roads.

```sh
./tailwatch graph generate --intersections 500000 --seed 1 --out city
./tailwatch graph generate --intersections 30000 --seed 1 --out town
mvn -q -Dquick -DskipTests -pl benchmarks -am package
compare() {  # needs a JDK 25's java
  java --add-modules=jdk.incubator.vector -Xmx22g -XX:+UseParallelGC \
    -cp 'benchmarks/target/classes:benchmarks/target/lib/*' io.tailwatch.benchmarks.matching.BaselineBenchmark "$@"
}
compare --graph city --ticks 33 --span 16 --threads 6 --seeds 70106
compare --graph town --scenario everyday --vehicles 120000 --queries 3000 --ticks 20 --span 10 --seeds 60714
compare --graph town --baseline speed_limit --vehicles 80000 --queries 2000 --ticks 40
compare --graph nanjing --baseline speed_limit --vehicles 600000 --queries 200 --ticks 120 --scenario dirty
```

`nanjing` is not in this repository; any folder from `graph import` can take its place.
