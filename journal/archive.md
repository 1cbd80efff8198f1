# An archive, and an incident's results

> **Partly overturned.** Each shard and the queries have files of their own, and the cluster says where its log begins. See [archive-by-shard](archive-by-shard.md).

## The problem

Positions leave the log after 225 ticks, and a result needs 119 of them, so there were about 100 s in which to save the evidence of an incident. The city's export is 32 MB a second, or 2.8 TB a day.

## Positions, not results

Results are a function of the positions and the queries. The city's are 7 MB a second in binary, more than its positions take here, and would not show where anybody drove. The price is that the archive
cannot say which results were stale when they were sent.

A list of the standing queries misses one that begins and ends between two looks. The control state keeps ended queries for 120 ticks or more, so `/v1/queries/history` lists what began or ended since a tick, and says
how far that is final. A tick is written only after its queries.

## Bytes

Everyday traffic of 80,000 vehicles in a town, 120 ticks, one run on a busy AMD EPYC.

| Form | Bytes a position | ns a position |
| --- | ---: | ---: |
| `positions.bin`, deflated | 9.18 | 346 |
| **Vehicles numbered in each file; the change of speed along the edge; Huffman codes for each column** | 1.20 | 75 |
| With each edge's usual next edge predicted | 1.14 | 97 |
| With that, and the step in place of the change of speed | 1.44 | 97 |
| With that, and no Huffman codes | 1.74 | 91 |
| With that, and deflate's search for phrases | 1.26 | 99 |

We built the prediction of turns first, and took it out: it saved a twentieth, for a hash table and a quarter of the time. Searching for phrases made the columns larger. The town's edge ids are small, and
the simulator's speeds are smooth, so real fleets will take more.

The everyday city on three local servers, with the archive pinned to one core of a machine whose load average was about 40 on 32: 0.33 core-seconds a tick and 1.59 bytes a position, and it finished a file
within a second of its last tick's close. Half of that time is finding each vehicle's number. In an earlier run, at a load average of 100, the cluster itself was half stale and the archive fell about a minute behind.

## Working out the results

The first version asked the oracle for each tick. It gives up on a vehicle once its sum passes the k-th score, but that still takes about ten distances: 20 ms a tick for 20,000 vehicles, or over a minute for an hour.

| Option | Verdict |
| --- | --- |
| `replay` through a cluster | Not built. It starts servers, saves every position three times, and needs the index. |
| Give the oracle only the vehicles that come near the rider's way | Not built. It needs the rider's way first, and so three readings of each file. |
| **A running sum for every vehicle** | Chosen: two distances a vehicle and tick, on as many cores as the heap allows. It states the rule for paths once more, so a test holds it to the oracle. |

On four cores of that machine, one run each. The hour was 3,600 ticks of 100 ms on three servers. The archive and two servers were each killed once during it.

| Archive | Ticks asked for | Seconds | Against what a subscriber got |
| --- | ---: | ---: | --- |
| An hour of a town with 40,000 vehicles | 300 | 4.7 | |
| The same | 3,600 | 16 | 3,489 equal. The other 111 had been `incomplete`. |
| The city | 20 | 45 | 20 equal |

The town's runs came before two changes for the city, which had taken 75 s: scoring a large fleet on all cores, and filling new trips row by row. Most of what is left is the first 60 distances of each vehicle, all cache misses.

## A wrong guess

We took the log to reach back 225 ticks, and jumped there when a tick was gone. It also keeps 65 s, which is more with short ticks, and it keeps the ticks before an outage. The oldest tick is now found by halving.
