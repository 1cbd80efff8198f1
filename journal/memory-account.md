# One account of memory

> **Partly overturned.** The charge for a query was no bound, and a crowd could exceed it: see [query-memory](query-memory.md).

Valid load killed whole majorities with `OutOfMemoryError`, and nothing was refused first. There were two guards, and each watched the
wrong thing. One compared the shards' tables with 65% of the heap, so it missed regions, queries and results. The other took 200,000
vehicles a core for the capacity, counted only those that had reported in the last five ticks, and let an idle cluster take 4M at once.

## Options

| Design | Why not, or why |
| --- | --- |
| Refuse when the heap is nearly full after a collection | Not built. A query is durable before it costs anything, and a vehicle reaches its region a tick after it is saved. The heap also says nothing of what a lost server's share will need. |
| Add up what each part says that it holds | Not built, for the last reason. The parts do count their bytes, which is where the model's figures came from. |
| **A model of the fullest server after a loss** | Depends only on counts, the members and the smallest heap. Every server gets the same answer, and a query's admission can be replayed from the control log. |

A fixed split between vehicles and queries would have no race between them, but would refuse a small fleet with many queries for no
reason. So each takes what the other leaves, less a reserve. Two floods at once can overshoot by what arrives in the half second that
the counts take to spread, which the collector's quarter absorbs.

## The figures

One server on a town of 30,000 intersections, live heap after 100 ticks, one run a row:

| Vehicles | Queries | k | Traffic | MB |
| ---: | ---: | ---: | --- | ---: |
| 20,000 | 100 | 10 | steady | 56 |
| 120,000 | 100 | 10 | steady | 178 |
| 120,000 | 15,000 | 1 | steady | 220 |
| 120,000 | 15,000 | 10 | steady | 290 |
| 120,000 | 3,000 | 100 | steady | 284 |
| 120,000 | 3,000 | 10 | stale fixes | 206 |

That is 2.3 kB a query and 350 to 520 bytes for each k, to which neighbouring regions add up to half. A vehicle comes to 1.2 kB, where
the parts count 950; we took the rest for bounded buffers that were still filling. On five machines with the city, the same sums without
the reserves give about 800 MB a server, and the heaps held 741 to 831.

## Uneven regions

Equal cost is not equal memory: on 40 servers, regions held from 1,429 to 129,588 paths. Charging for the worst case would have halved
the capacity. A hard cap would have touched every move that the balancer makes. A rent needs no change to it: a region that is over 85%
full reports each path as dearer, and raises the price at each report until paths leave.

The first version let the rent fall as quickly as it rose. The paths came straight back, and overshot the room by 0.5% in the stepped
test. Falling eight times more slowly keeps it under. In that test the bound costs a busiest server of 1.55 times the mean, where equal
counts would give over 3. No rent is charged until a region is nearly full.

## Touching the heap

The launcher used to read the size of `edges.csv` and, for a city, take and touch the whole heap, because a collection that is first to
touch a page is many times slower ([collector.md](collector.md)). With a limit of 60% that would pin 10 GB on a machine that needs one. The
server now allocates what the account predicts for a city's traffic on its map, in blocks that the collector never copies, and drops
them. Five servers went from 31 GB of anonymous memory to 15, and forty from 127 to 70. Now [only a new server](warm-up.md) does this.

## A flood of new ids

Ten seconds of made-up ids shut out every new vehicle for 219 s, the time that their positions took to leave the log. A follower on a rider's
very path was never listed, and nothing reported it.

| Option | Verdict |
| --- | --- |
| Evict vehicles that reported once | They are saved, and results must count them. |
| Charge a vehicle less once it is no longer live | Room returns after 60 s, but any of them may come back, and a known vehicle is never refused. [Later](#the-countries) done for a bounded part. |
| Limit the rate of all newcomers | A real fleet also arrives at once. |
| Admit an id when it is seen a second time | Clients repeat what is `unavailable`, a flood's ids too. |
| **Give out the last fifth at a rate that outlasts the log** | Built. Room is back a second after the flood, and the bound on memory stands. |

Riders pass in any case. They need no bound of their own, as each vehicle takes room from new queries. Rounding the rate up emptied the reserve
just before the first ids left; `ShardAdmissionTest` floods for 400 s and found that.

## Newcomers amid a flood

The reserve was renewed once a second, and the flood's next batch took all of it. A real fleet turns over, so during a flood of 80 s its saved share fell
steadily, to 99.2% on average, and its acknowledgements took 0.9 s while the client repeated the refused ones. The reserve now flows evenly, and a batch that wants
more than there is gets half of it. Since small requests go first, the same fleet then had all but 2 of 2M positions saved, in 87 ms at the median.

`problems` said that memory was full until the flood's ids had left the log, for about 230 s, although the reserve then admitted everybody. It now says so for 20 s after a refusal.

We left the reserve at a fifth. It is not idle room: it is given out to a fleet that grows slowly. Its flow, a thousandth of the limit a second, is about the city's own turnover, so half
of it would refuse real vehicles during a flood.

## The countries

The log keeps an id for four minutes, and trips turn over. Counted in the simulator, 258 ticks hold 1.30 to 1.32 times as many ids as there are vehicles, by day and by night. So after four minutes the country
by day has up to 7.9M in its log, where five default heaps had room for about 7.6M. Shorter runs never showed it.

| Option | Verdict |
| --- | --- |
| A heap of two thirds of the memory | The index and the window's scratch files would no longer fit beside it. |
| Charge a path less | There is little to take. With 1.2M everyday vehicles and 15,000 queries on three servers, a heap held 1.2 to 1.3 GB after its mixed collections, and the account's sum for an even share is 1.35. |
| No room for a second loss | 5% more, and results would stop with two of five down. |
| Charge regions only for live vehicles | Floods that take turns could then admit more than the regions hold. |
| **The same, for as many as would still fit if all returned with a server down** | A fifth on five servers. The day then has room for over 8.2M, and the night was never near a limit. |

That close to its limit a leader looks most positions up once more, which cost that cluster 5 ms a tick on each server.

## Ten times what fits

`benchmarks/too-much`, with 20,000 vehicles and 500 queries as the first users. No server died in any run. Those marked * were then killed together, and started on what they had stored.

| Load | Servers, heap | Refused by | First users on time | Saved |
| --- | --- | --- | --- | --- |
| Queries with k = 100 | 3 local, 512 MB * | 429 | 100% | 100% |
| | 5 × 4, 700 MB, still full of a flood | 429 | 100% | 100% |
| A growing fleet | 3 local, 512 MB * | 429 | 100% | 100% |
| | 3 × 2, 700 MB | 429 | 100% | 99.9998% |
| Vehicles that report every 10 s | 3 local, 512 MB * | `unavailable` | 99.2%: two ticks at its start, on shared cores | 100% |
| | 3 × 2, 700 MB | `unavailable` | 100% | 100% |
| 5M vehicles at once | 5 × 4, 700 MB *, before the change above | 429 | 100% | 99.4% |

A request with one admitted position is no 429, and its refusals do not name memory. `problems` does.

An idle cluster with ticks of 100 ms held 20.7 MB a server after 1,700 ticks, and 19.1 MB after 7,800.

The account is hardest pressed by a full cluster that loses a server:

| Load | Servers, heap | Fullest heap after a collection | Full collections |
| --- | --- | --- | --- |
| The everyday city, charged 750 B a path and nothing for costly riders | 5 × 4, 2.1 GB | 1.69 GB | 8 on one server, of 180 ms |
| The same, charged 1,000 B and a sixteenth of the heap | 5 × 4, 2.7 GB | 1.65 GB | None |
| The clean city | 3 × 2, 3.6 GB | 2.0 GB | None |
| 185,000 everyday vehicles, 1,400 queries with k = 100 | 3 local, 700 MB | 0.30 to 0.40 GB | None |

## What cannot be paged out

Five servers with default heaps hold 7.9 to 8.6 GB of anonymous memory for the clean city, which is 4.0 to 4.3 kB a vehicle, and 11.2 to 12.7 GB for the everyday one.
The aim was 1.5 kB. A smaller heap cannot reach it. Each JVM has about 380 MB outside its heap (the collector's tables 83, code 53, classes 70, buffers 45), which is 0.95 kB a vehicle
by itself. With everyday traffic the least loaded heap held 0.8 GB live, nearly all in arrays of numbers, which is 2 kB more. A heap limit of 2.1 GB gave 11.4 GB in all, and full collections.
Getting there needs paths in under 8 bytes a slot, or in mapped files, and fewer servers.

## The smaller shares in 0.7.0

Each server caches the names that its results list in up to a 32nd of its heap, out of the room. All matching threads work in another 32nd, and a search that needs more, up to 250 bytes a path, waits for its turn.
