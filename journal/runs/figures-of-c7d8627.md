# The figures of c7d8627

The manual's pages on speed as they stood at that commit. Its `bench` sent a fixed order and small ids, so these do not compare with later runs.

## Performance

*The city* is 2M vehicles, 50,000 queries, k = 10, W = 60 and 500,000 intersections. Settings are the defaults: fsync and three
replicas, and TLS between machines. `bench` never slows down when the cluster does. It checks every result for order and gaps, and
a sample against the oracle. Latency runs from a tick's scheduled close to the subscriber.

```sh
./tailwatch graph generate --intersections 500000 --seed 1 --out city
./tailwatch bench --graph city --vehicles 2000000 --queries 50000 --scenario rush-hour --ticks 300 --seed 32 \
    --cluster marrow    # separate machines, set up as in deployment.md; or --servers 5 for processes on this one
```

Separate machines are virtual: AMD EPYC, 4 GiB a core, 1 to 2 ms round trip. They differ in speed, and their network is a tunnel
that uses their own cores.

| Other figures | Page |
| --- | --- |
| 40 servers, ten cities, the scaling plot and a sizing guide | [scaling](scaling.md) |
| Losing a server, with a plot of latency through a failure | failover |
| JSON, streams, churn, replay, start-up and overload | interfaces |
| The engine alone, and balance between regions | matching, regions |
| GraphHopper, and due times from a speed limit | baselines |

### The city on five servers

Rush hour, for 300 ticks after 60 of warm-up. Each cell gives the range of all runs.

| | Five machines of 4 cores | Goal | Five processes on one machine | Goal |
| --- | --- | --- | --- | --- |
| Exact and on time | 100% | 99.9% | 100% | 99.9% |
| Close to receipt, p50 | 16 to 17 ms | | 18 to 19 ms | |
| Close to receipt, p99 | 46 to 49 ms | 250 ms | 37 to 40 ms | 150 ms |
| Acknowledgement, p99 | 50 to 51 ms | | 54 to 57 ms | |
| Exact distances a tick, of 6×10^12 | 4.5M | | 4.5M to 4.6M | 60M |
| Matching, core-seconds a tick | 0.41 to 0.42 | | 0.71 to 0.75 | |
| All CPU, core-seconds a tick | 2.0 | | 3.4 to 3.6 | 4 |
| Resident memory of the largest server | 7.4 to 7.5 GB | 8 GB | 7.4 GB | |
| Busiest server / mean matching, worst 10 ticks | 1.22 to 1.23 | 1.3 | 1.10 to 1.22 | 1.3 |

The separate machines had two runs, and the one machine three. It is a virtual AMD EPYC of 32 cores and
125 GiB, which also ran the load generator, without TLS. Matching costs more there, probably because it
is bound by cache misses and all the processes share one cache. Its figure is from three later runs of 60 ticks, whose p99 was 39 to 49 ms and
whose CPU in all was 3.0 to 3.7.

In these runs every position is sent within its own tick, so a tick's draft is already complete. **Positions that come
in the last 250 ms cost more.** With `--stragglers 0.01` the five machines had a p50 of 31 ms and a p99 of 61 ms, on 2.2 core-seconds. If more than 4% come
that late there is no draft, and all matching follows the close.

Timed alternately with 0.1.0 on the one machine, the servers take 18% less CPU, and the median p99 is 40 ms against 122. In the same way, 0.1.0 had taken 24% less CPU than
[the first working version](baseline.md). The journal has every run, [on one machine](one-machine.md) and
[on five](five-servers.md), with its commit.

### A tick, stage by stage

Five machines of 4 cores in rush hour, all servers summed. CPU is from 30 s of async-profiler samples, grouped by thread. Bytes are
from the sockets' and the processes' counters, on 0.1.0, whose positions and results have the same encodings.

| Stage | CPU ms | MB |
| --- | ---: | --- |
| HTTP and TLS, and checking positions | 97 | 32.5 from clients |
| Forwarding and Raft | 307 | |
| Writing and syncing the log | 232 | 60.5 to disks |
| Storing positions, on three replicas | 214 | |
| Reading paths for regions, and their keys | 181 | |
| Matching | 350 | |
| Gathering and encoding results | 58 | 3.8 to clients |
| Sockets and TLS between servers | 193 | 49.4 between servers |
| Garbage collection, compilation and the rest | 178 | |
| All | 1,810 | |

The samples cover less than the 2,142 ms a tick that the processes measured over that whole run.

### Hard traffic

Five machines of 4 cores, with `--scenario NAME --ticks 60`; one run each. simulator.md defines the scenarios. Matching here includes
merging, packing results and cost reports; the engine alone takes about 250 ms.

| Scenario | Exact and on time | p99 | Matching CPU ms a tick | Against steady |
| --- | --- | --- | ---: | ---: |
| `steady` | 100% | 27 ms | 362 | 1.0 |
| `dirty`: wrong streets and jumps | 100% | 34 ms | 472 | 1.3 |
| `countryside`: 1,000 riders in empty outskirts | 100% | 30 ms | 488 | 1.3 |
| `parked-ties`: 5,000 vehicles on one point | 100% | 31 ms | 393 | 1.1 |
| `event-crowd`: 10,000 queries start in one place | 100% | 27 ms | 499 | 1.4 |
| `sparse-reports`: every 2 to 5 s | 100% | 26 ms | 422 | 1.2 |
| `teleports`: 200 riders jump and stay | 99.976% | 733 ms | 1,986 | 5.5 |

Most of those riders' tenth neighbours are only 2.5 km away. On a graph from `graph generate --country-roads 125`, all 1,000 have theirs 20 to 42 km away.
Five processes on 12 cores of a busy machine then had 99.9996% exact and on time: 11 results were incomplete, and the p99 was 717 ms. Matching took 1,056 ms a tick, which is
1.85 times the steady city's 570 there (one run each).

A query that is too costly for its tick is
given up alone. If most riders jump across the city at once, most queries are that costly.

### An hour at full load

Five machines of 4 cores, with `--scenario rush-hour --ticks 3600`. All 180M results were exact and on time, with a p99 of 35 ms and a maximum of 90.
The mean tick's p99 was 22 ms in the first ten minutes and 26 in the last. From the tenth minute on, each server's resident memory stayed
within 15 MB, and its data folder within 110 MB, at 2.0 to 2.4 GB. There was no full garbage collection.

## What losing a server costs

With the full city in rush hour, killing, pausing or cutting off one server made **no result stale** in eight trials on five servers
and three on forty. The goal is at most two stale ticks on five, and one on forty. [Thirty trials](../recovery.md) of an earlier version had at most one.

| Servers | Fault | Trials | Stale ticks | Slowest result of each, ms | Most positions refused as `late` |
| --- | --- | --- | --- | --- | --- |
| 5 × 4 cores | `kill -9` | 2 | 0 | 498, 49 | 1,168 |
| | SIGSTOP for 4 s | 4 | 0 | 614, 819, 197, 647 | 3,003 |
| | Cut off for 4 s | 2 | 0 | 512, 418 | 2,364 |
| 40 × 2 cores | `kill -9` | 1 | 0 | 245 | 95 |
| | SIGSTOP | 1 | 0 | 266 | 0 |
| | Cut off | 1 | 0 | 305 | 1,912 |

```sh
./tailwatch bench --graph city --cluster marrow --vehicles 2000000 --queries 50000 --scenario rush-hour --ticks 290 --csv ticks.csv
```

The machines are those of performance.md, with TLS. On five servers `--stragglers 0.002` was added. A cut separates a server from
the others, and clients can still reach it. No result was missing or out of order, and the ten that were compared with brute force were right.

### The worst trial

![Latency of each tick while one of five servers is paused](failover.svg)

| Step | Takes |
| --- | --- |
| From a kill to a new region map | 0.02 to 0.23 s, since the connections break |
| From a pause or a cut to a new map | 0.30 to 0.48 s, mostly waiting for heartbeats |
| From a resume or a heal until the server has a region | 13 to 17 s, of which ten ticks are a rehearsal |
| From a restart until it has a region | 20 to 30 s |

A returning server is handed shards to lead only once it has a region. After 25 s away its replicas are rebuilt elsewhere, which
the trials of 30 s include. architecture.md has the steps.

### A cold start

Until it has real positions, a server on the wall clock matches made-up traffic for up to 5 s, so that its code is compiled, and is not ready. When the whole load then
starts at once on new servers and a new client, the first ticks are stale:

| Load | Stale ticks | Positions refused as `late` |
| --- | --- | --- |
| The city | 4, 2, 7 | None |
| The city in JSON | 5, 4, 6 | 62,882, none, 144,000 |
| The city with 10,000 streams | 12, 4, 3 | 1.8 million, none, none |
| 3 million vehicles and 75,000 queries | 13, 8, 4 | None |

```sh
./tailwatch bench --graph city --cluster marrow --vehicles 2000000 --queries 50000 --scenario rush-hour --warmup 0 --ticks 25 --csv ticks.csv
```

These are three runs each of five servers with TLS and 2 cores each, on one busy AMD EPYC machine. Large clusters were last measured with
an earlier version, which had up to 50 stale ticks. When all five servers were killed under the city's load and restarted at once, 22 and 24 ticks were
stale in two trials, and about ten ticks' positions were refused. [The journal](../cold-start.md) has the causes.

### Limits

- The servers used about an eighth of their CPU. Recovery needs spare cores, and a busier cluster will take longer.
- Faults came one at a time, at least 20 s apart.
- Positions have 500 ms to be saved. A pause or a cut just before a tick ends can use that up; a longer `--close-delay-ms` leaves more.

## Scaling

These figures come from virtual machines (AMD EPYC, 4 GiB a core, 1 to 2 ms round trip) with TLS, fsync, three replicas and
default settings. The machines differ in speed, and their network is a tunnel that uses their own cores. Runs follow 60 ticks of
warm-up. [The journal](scaling.md) lists every run, the failed ones too. Goals in bold are missed.

### The city on 40 servers of 2 cores

```sh
tailwatch graph generate --intersections 500000 --seed 1 --out city
tailwatch init --hosts HOST1,...,HOST40 --out marrow    # then start the servers: see deployment.md
tailwatch bench --graph city --cluster marrow --vehicles 2000000 --queries 50000 --scenario rush-hour --ticks 300 --seed 411
```

| | Two runs | Goal |
| --- | --- | --- |
| Exact and on time | 100%, 100% | all |
| Close to receipt, p99 | 50, 54 ms; p50 24, 23 | 100 ms |
| Acknowledgement, p99 | 45, 43 ms; p50 22, 21 | 50 ms |
| CPU, all servers | 8.4, 8.3 core-seconds a tick, of which matching 0.64 | |
| Busiest server / mean matching, worst 10 ticks | **1.55, 1.55**; median 1.27, 1.24 | 1.15 steady, 1.3 in the shift |
| The same for whole processes | **2.37, 1.90**; median 1.78, 1.54 | 1.25 |

A server matches for only 16 ms of its 210 ms a tick. The rest is mostly messages, which cost some of these machines 60% more than others,
so no region map can level whole processes. regions.md has the balance on equal cores.

With `--scenario event-crowd` every result was on time, with a p99 of 123 ms. The busiest server was at 3.25 while the crowd arrived, and
1.22 in the next 10 ticks. With `init --partition count`, 0.1.0 also had every result on time, with one server doing up to 9.9 times the mean
matching: at this size even ten shares fit in a tick. failover.md has the cost of losing a server.

### Growing

Five servers of 4 cores carried the city while `add-server` added 35 more in 51 s. No result was stale and no position late. Ninety seconds
later each of the 40 did 0.8 to 1.4 times the mean matching. `retire-server` on a control voter then took 7 s and made nothing stale.

Grow before the servers are full. Five of 2 cores, near their limit with half the city, had three partly stale ticks in the same test.

### Ten cities on 40 servers of 4 cores

Five machines of 8 cores send one part each.

```sh
tailwatch graph generate --intersections 5000000 --seed 1 --out ten && tailwatch graph index ten    # 3 to 4 minutes on 4 cores
tailwatch bench --graph ten --cluster marrow --vehicles 20000000 --queries 500000 --scenario rush-hour --ticks 300 \
    --seed 441 --part 1/5 --start UNIX_TIME
```

| | One run | Goal |
| --- | --- | --- |
| Exact and on time | 100%, with every position accepted | 99.9% |
| Close to receipt | p50 33 to 37 ms, p99 122 to 124 ms by part | p99 500 ms |
| Acknowledgement | p50 27 ms, p99 67 to 68 ms | |
| CPU, all servers | 26.1 core-seconds a tick, of which matching 5.4 | |
| Memory | 14.9 GB a server, about 7 of them the mapped index and graph | |

### Vehicles against servers

![Vehicles held on 5, 10, 20 and 40 servers](scaling.svg)

Rush hour on servers of 4 cores, with one intersection for 4 vehicles and one query for 40. Each row is one run of 240 or 300 ticks. Rows marked *
are from 0.1.0 and ran 180 ticks, which is less than the log takes to fill.

| Servers | Vehicles | On time | p99 | Core-seconds a tick for a million vehicles | What gave way |
| --- | --- | --- | --- | --- | --- |
| 5 | 4.375M | 100% | 74 ms | 0.93 | |
| 5 | 5M | 98.1% | 913 ms | 1.01 | The heap |
| 10 | 7.5M* | 100% | 385 ms | 1.45 | |
| 10 | 10M | 54.6% | 950 ms | | The heap, for good |
| 20 | 10M* | 100% | 369 ms | 1.66 | |
| 20 | 15M | 97.5% | 909 ms | 1.21 | Five ticks just after the warm-up, and two later |
| 40 | 20M | 100% | 124 ms | 1.30 | |
| 40 | 25M | 98.9% | 909 ms | 1.38 | Six ticks, in the first 30 after the warm-up |
| 40 | 28M | 99.2% | 909 ms | 1.31 | Three ticks just after the warm-up, and one later |

**Forty servers are shown to hold 57% of the vehicles a core that five do, against a goal of 70%.** No run used more than a quarter of its cores
for Tailwatch itself. Five and ten servers run out of heap. Twenty and forty miss because going from no load to all of it at once upsets
more than the 60 ticks of warm-up, and at 25M and 28M the heap and the index together fill the memory. These runs predate the client's joining of
waiting batches, which shortens a cold start.

### What would limit 400 servers

These are projections from a server's costs at 40, for a hundred cities.

| Cost on every server | At 40 | At 400 |
| --- | --- | --- |
| **The whole map**, as mapped files | 6.8 GB | 68 GB, and 50M intersections are past the index's limit |
| **Every query.** The control group holds at most 2M. | about 0.2 GB | 5M are past that limit |
| Messages to all others: reads and result requests each tick | three calls to each server in a tick | ten times that |
| Waiting for the slowest server and link | one to four detours a second in all | 100 times the links |

The map and the queries are the nearest limits. Beyond ten cities, the tested way is one cluster for each area.

### Sizing

| Load | Servers | Why |
| --- | --- | --- |
| One city | 5 × 4 cores, 16 GiB | 40 small servers use four times the CPU, and are no quicker |
| Up to 7.5M vehicles | 4 cores and 16 GiB for each 750,000, at least 5 | It leaves no room for a lost server |
| Up to 20M vehicles | 4 cores and 16 GiB for each 500,000 | The map takes more of each server |

- **Memory:** the index (0.9 GB for the city, 6.2 GB for ten) must fit beside the heap. A server's heap held about 4.5 GB with
  500,000 vehicles of ten cities. Keep that under two thirds of the maximum. Recomputing lost results
  briefly doubles a region, so take 32 GiB for ten cities if you can.
- **Network and disk:** for 500,000 vehicles a server, about 29 MB/s in, 22 MB/s out and 1 GB of log.
- **Shards** are fixed by `init`. If the cluster will grow, give `--shards` a third of its final number of servers.
- **Relays:** servers [take turns](../../docs/replication.md) to forward each other's positions, so that messages do not grow with
  the square of the cluster. There is nothing to set.
