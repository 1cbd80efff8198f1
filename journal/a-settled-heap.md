# A heap that has grown before the load comes

## The problem

Profiles of one server of five, 16 s each in the second minute of load, in percent of the process:

| Threads | Day | City | Night |
| --- | ---: | ---: | ---: |
| Matching | 53 | 59 | 45 |
| Event loops | 9.6 | 10.5 | 13.5 |
| **Touching what the heap had grown by** | 5.4 | None seen | 6.5 |
| Compilers | 4.4 | 7.2 | 7.6 |
| The collector | 2.9 | 1.6 | 4.9 |

Outside matching no other method had 2%. In one traced day, 9,200 of 11,400 stale results fell in the four ticks in which some heap grew.

A new server [touched the account's figure](a-day-on-four.md), 4.4 GB for the country. But that is what is alive, and the collector is told to keep 55% free. It adds that at the end of each marking, so under load.
By night its log had 4,480 MB, 4,768 after 96 s and 5,552 after 147 s.

## Options

| Option | Verdict |
| --- | --- |
| Keep less free | Not tried. The day would still outgrow the figure, and [a smaller young generation costs more](the-way-in.md). |
| Touch more slowly | Not tried. Young regions are taken from the top, so other threads would meet those pages first. |
| Touch the whole heap always | A town's server would take 60% of its machine. |
| **Collect once while the touched blocks are alive** | Built. The collector then adds its own free room, and `HeapGrowth` touches that during the warm-up. |

This moves work to the start, and saves no CPU once a server has settled. The price is memory: up to 2.2 times the figure, within the heap's limit, whatever load comes. The country's servers start with all 9.6 GB, which the night does not need.
A restarted server still grows under load.

## Measured

In a full day all five heaps had their final size within 20 s of the start, and peak resident memory was 14.0 GB against 13.5. That run was only 5.9% on time: the machine's load average was 50, and the servers used 6.8 cores where they need 14.

## Leads that were not followed

| Share of the night's process | Work | Idea |
| ---: | --- | --- |
| About 4% | Three surveys of the queries and a sweep of the watches in each tick | A query spans three cache lines, and a survey fetches one ahead |
| 3% | System calls that send to other servers | Fewer parts early in a search |
| 1.2% | Keep-alives, which the Java client asks for every 200 ms | |
| 0.9% | Adding queries to five trees | Keys in the nodes |

On three small servers by night, a third of all garbage was six copies of the results' bytes. Two of those are the gateway's own, in packing and encoding an event.

## Why the heap still grew

On [ten separate machines](runs/where-the-time-goes.md) the thread that touches new heap took 210 to 400 ms of a server in eight of the day's fourteen slow ticks. Each marking ends by adding free room beside all that is in use, garbage included, and the next marking starts later for that.
So under any lasting load the heap creeps to its limit, and sizing it for what is alive only moves the first step.

| Option | Verdict |
| --- | --- |
| Touch at a low priority | Not built. A starved thread would hold the lock on the process's mappings. |
| Lower the free share after the start | Not built. A load above the estimate would then mark all the time. |
| **Start with several times the estimate, or the limit** | Built, for restarts too. `MinHeapFreeRatio` is raised for one collection, so nothing has to be allocated or touched before the server listens. |

With four times, the day's ten heaps were whole from the start. The city's forty still grew, so it is eight.

G1's marking thread took 110 to 410 ms in three of those ticks. It now runs at nice 10, where matching has 4. The compiler took as much in others, but was left alone: [a low priority lost](warm-up.md) wherever new code meets full cores.

Both changes together, in one run each on the same machines and seed, took the incomplete results from 23,400 to 4,300 of 28.3M. They were not measured apart.

## The part that was never touched

That change made servers stand still for 400 to 500 ms in a load's fifth second. We first blamed the order of the touching, and were wrong.

The collector's log showed it at once: a young collection of 457 ms, with 0.10 s in user mode and 1.64 s in the kernel. `HeapGrowth` touched only what was added to the JVM's first heap. That is a 64th of the machine's memory, here 2 GB, and it is where G1 puts old regions.
The earlier start had filled it with blocks. On machines of 16 GB it is 256 MB, which is why the runs on separate machines looked well.

A page that the host has yet to back costs 3.1 ms a megabyte here, huge or not. So a pause that promotes 220 MB spends 0.65 s on faults, and touching a heap of 9.6 GB takes 30 core-seconds.

| Option | Verdict |
| --- | --- |
| Touch all before listening | Not tried. A restart would take up to 30 core-seconds longer. |
| Touch all at full speed | No long pause. But a restarted server gives it a core just as it gets its region, and a town's server would touch 2 GB that it never uses. |
| Touch only a sixteenth of the heap beyond each generation | One pause over 100 ms, and the city's servers held 4.9 GB after 12 ticks, not 11.4. But the young generation then grows into new pages under load, which is the loss described above. |
| **Those margins at once. The rest at once if idle, and with a tenth of a core under load** | Built. The rest is only what the map's estimate asks for, or what the collector has added. |

The city on five servers of 4 cores, from its first tick, in turn on a quiet machine. Three rows include a crash and a return. That machine's host keeps what it has backed, so only the first round met new pages, and the last three rows may have met few.

| Build | Longest pause under load, ms | Its time in the kernel, s | Stale, in ticks' worth |
| --- | --- | --- | --- |
| 16a7ad5a | Under 203, under 41, under 52 | | 1.00, 0.93, 0.97 |
| d54a8ef5, with a crash | 109, 58, 73 | 0.12, 0, 0 | 1.15, 0.96, 1.01 |
| d8e8f431, with a crash | **476**, 104, 87 | **1.64**, 0.18, 0.08 | **2.82**, 0.93, 1.03 |
| As built, with a crash | 82, 58, 81 | 0.02, 0, 0 | 1.19, 0.96, 0.94 |
| All at full speed | 55, 55, 51 | 0 | 0.94, 0.94, 0.92 |
| Only the margins | 58, 49, 54 | 0 | 0.87, 0.93, 0.92 |

So the fix was also run on a busy machine whose host takes freed pages back: half the city on five servers of 2 cores, for 16 to 22 ticks. The third run of a row is of 54, with a crash and a return.

| Build | Pauses over 100 ms | The longest under load, ms | Stale, in ticks' worth |
| --- | --- | --- | --- |
| 16a7ad5a | 0 | 86 | 2.71 |
| d8e8f431 | 19, 9, 22 | 389, 288, 566 | 2.14, 2.67, 5.40 |
| As built | 0, 0, 0 | 79, 65, 62 | 3.98, 1.98, 3.78 |
| All at full speed | 0 | 65 | 6.07 |
| Only the margins | 1 | 103 | 3.48 |

The pause of 566 ms was the restarted server's. The pauses are gone, but the stale ticks there are not, and they vary more with the host than with the build. They follow the first load, which took 1 to 2 s.
A further run with a profiler lost 5.2. In its first four seconds the compilers had a third of the CPU, the warm-up an eighth and the touching a fourteenth. Two cores do not finish those in the 25 s before the load.

A small map's server has a quarter of those margins. With whole ones, five that restarted on four shared cores spent 5.5 core-seconds on touching, for pauses that copy 16 MB. One new server on a town's map now spent 0.5 in its first 15 s, where those had spent 1.1 each. The restart was not run again.

A heap that is to have its limit now needs one full collection at the start and not two, and one that has it already needs none. Each took 160 ms on new pages.

## What remains

- **A whole fleet's first tick is stale,** in every build. Loading 400,000 new paths takes a region about 600 ms.
- **A reloaded region can overflow the collector's reserve.** A server of 2 cores came back from a pause of 25 s with 1.7 GB of old regions and 2.2 GB of young, in a heap of 4.8. Large arrays took 0.4 GB, and the new paths no longer fitted.
  Three failed collections and a full one stopped it for 0.8 s, in one log of 35. A smaller young generation helps only until the old one has grown, and a larger reserve makes a well-filled heap mark all the time. Neither was tried.
