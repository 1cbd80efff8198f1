# The cost of a position

> **Partly overturned.** The log no longer passes through the page cache: see [direct-writes](direct-writes.md).

The goal was 1.5 core-seconds a tick for the clean city on five servers, and 6 on forty. Both are still missed. Figures are from virtual machines on shared
hosts, one run each, in milliseconds of CPU a tick summed over all servers. Hosts changed speed by a third between runs, so each change is judged by its own
frames in a profile.

## The roofline

Two prices decide it on these machines. A cache miss costs 10 to 12 ns even when many overlap. A byte on the network costs about 12 ns, nearly all in the tunnel.

| For each position | The least that it needs | Limit, ns | 959febb | Now |
| --- | --- | --- | --- | --- |
| In through TLS, and its reply | 16 bytes, and a request for 2,000 | 25 | 75 | 75 |
| Its edge | One miss | 12 | 50, two misses | 30 |
| Split, pack, send and receive | 10 bytes | 20 | 40 | 35 |
| Its vehicle's number | One miss | 12 | 40, three misses | 50, with the sort |
| To two followers | 2 × 4.5 bytes | 15 | 50, at 6.6 bytes | 45, at 5.4 |
| Three logs | 3 × 4.5 bytes, 30 syncs a shard | 20 | 90 | 55 to 70 |
| Three stores | Three misses | 36 | 75 | 65 |
| Three scratch copies | 3 × 4.3 bytes | 10 | 30 until the log is full | The same |
| **In the process** | | **150** | **450** | **390** |
| In the kernel and the tunnel | 35 bytes | 420 | 600 | 560 |

The limits are arithmetic, and the rows for the network are shares of one thread's profile. Saving is 0.8 of the process's 2.4 core-seconds. The rest is
matching (0.5), the compiler (0.3), serving paths and results (0.3), and what every server does whatever its load. So saving at its limit would still leave 1.9.

## What each change gained

In turn on the same five busy machines, the event loops and the log's threads took 1,717 in 959febb and 1,274 with these changes and the transport's, while
matching stayed at 670. The whole process took 3,729 and 3,267. The whole machine took 5,531 and 5,629, but the launcher's archiving of classes probably fell into the second.

| Change | Before | After |
| --- | --- | --- |
| An edge's slot holds its length, rounded down, so most positions need no second table | 109 | 65 |
| A closed segment of the log leaves the page cache | 103 | 29; 40 to 60 in later runs |
| One batch for each tick of an entry, sorted by number | 6.6 bytes; 58 to find slots | 5.4 bytes; 39, and 11 for the sort |
| Requests and messages wake the loop once a round | 956 wake-ups a second with 500 requests on 5 servers | 485 with 600 on 3 |
| The last positions of a tick go in its seal's entry | Two commits after the close | One, and 11.5 entries a second; not timed |
| A table of slots with 4 bytes an entry | 32 bytes a vehicle and replica, 22 to 26 ns | 13 bytes, 25 to 32 ns |

**Fresh pages.** These machines give free memory back to their host, so each new page of the cache is a fault there. We had put that cost down to the log's
growth. But purged segments are freed 130 MB at a time, and were gone again before they could be used. Dropped one by one, they are used at once. The price
is that a restart reads its log from the disk, as it does after a power cut.

## Slow disks

With disks capped at 100 MiB/s, six times what the log writes, the city on three servers was 58% on time and acknowledgements took 4 s at the 99th
percentile. The kernel let 500 MB of scratch pages get dirty and then wrote them at once, ahead of the log's syncs. One thread now syncs each copy as it is made.
That gave 94% and 0.4 s. The two runs before, without the cap, had 93% and 98%.

## The stalls of three small servers

A watchdog took the network thread's stack and scheduler counts whenever it was 150 ms late. No safepoint was over 134 ms, and it held no lock and touched no
mapped file. It was runnable, and had waited for a core three times as long as it had run: 10 to 18 threads wanted the two cores, and each thread that it woke
took its place. So the stalls are plain saturation, mostly in the first half minute, while the compiler takes a fifth of the cores.

Overload also fed itself, since a late position cost more than a saved one: 170 ms a tick to list them through Jackson, and 210 to look them up. Its 35
bytes of JSON were also twice its own. Our client now asks for a digit each, the list is written by hand, and a tick's bitmap answers for the positions
that it lacks, which about halved the lookups.

None of this makes three servers of two cores enough. With quiet hosts the city was 99.9999% on time over 260 ticks, before any change here. Once the hosts
took a tenth or more of the cores' time, the start cost 25 to 60 ticks, and two servers after a kill were under half on time. The longest pauses were then
the collector's, up to 370 ms, nearly all of it the first touch of a heap that was growing. Run in turn on such hosts, saving gained and results did not:

| Build | Refused in the first 40 ticks | Saved in the next 40 | On time in those |
| --- | --- | --- | --- |
| aa5b266 | 6.5M | 99.3% | 37% |
| 959febb, with the new client | 38M | 98.8% | 49% |
| aa5b266 | 4.9M | 99.7% | 44% |

## Forty servers

A message costs about 140 µs at each end, whatever it holds, and 37 gateways called 13 leaders in every round.

| Option | Verdict |
| --- | --- |
| Relays | A fifth of the calls, but a relay that pauses makes others' positions late. They were [removed](saving-through-faults.md) for that. |
| Rounds of 200 ms | Half the calls, and every fixed pool must double. Not built. |
| Seven shards | Half the calls, but one shard that is down costs 14% of positions. Not built. |
| **The client sends each server a run of 8 requests** | A third of the calls, by count. Other senders gain only if they do the same. Its CPU was not measured alone. |

## What lost

| Tried | Result |
| --- | --- |
| An open tick stored by slot, in cce2ef0 | 181 against 28 for storing, and only 12 less for sealing. With a bare loop of stores it was 14 ns a position against 8. |
| Three shards on three servers, not six | 2,410 against 2,431 in all |
| Twice the client's lanes at all times | 2% saved in an overloaded start, against 46%; one run each, sharing five cores with the servers |
| A perfect hash for edge ids | 17 to 33 ns against 22 to 28, and seconds to build |
| More passes to fetch displaced edge ids | 35 and 41 ns against 32 |

These were weighed and not built:

- **One log file for all of a server's shards.** Syncs are 20 ms a tick, and Ratis's log cannot be replaced.
- **Points as changes from the last tick.** That would give 3.3 bytes, worth 70 ns, for four more reads of a column, worth 40.
- **Followers that build a tick only at its seal.** About 10 ns for each follower, spent just when the cores are searching.
