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

A start now listens before its heap is touched. In one run on one machine the city's load came 22 s after the start, and servers stood still for about 400 ms in its fifth second. The touching went from the top down, and so came last to the old regions that pauses copy into.
It now goes from both ends. That cause is a guess.
