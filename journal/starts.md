# Starts and replays

> **Partly overturned.** A trained cache has replaced the archive of classes, and the snapper is a grid: see [quick-start](quick-start.md) and [near-the-roofline](near-the-roofline.md).

A replay of 150 small ticks took 12 s on 4 cores, and over a minute with seven servers on 2. A profile was flat: no method of ours
mattered. The time went on each JVM loading, interpreting and compiling the same 8,000 classes, and on a close's round trips for every
tick. The figures that followed are in [interfaces.md](runs/interfaces.md#on-one-small-machine).

All runs here were on 4 cores of a shared host whose speed varied by up to half within minutes, so only neighbouring runs compare.

## Before and after

`eaed781` and `55bd0e6` (without its compiler thresholds, see below) in turn, in seconds. The newer one also has that day's changes to the log
and the engine. The jobs are those listed there, and old and new replays wrote the same results.

| Job | Old | New |
| --- | --- | --- |
| 3,000 vehicles | 15.6, 9.9, 10.0 | 5.9, 3.7, 4.1 |
| The same, seven servers on 2 cores | 104, 72, 98 | 27, 26, 28 |
| 20,000 vehicles | 14.0, 13.9, 25.6 | 5.5, 7.3, 14.7 |
| 1,000,000 vehicles | 62, 53, 37 | 55, 33, 36 |
| Reading coordinates, 2 cores | 10.8, 10.2, 10.5 | 6.4, 5.7, 5.5 |
| The demo, 2 cores | 19.7, 18.9, 18.8 | 9.3, 9.1, 10.3 |
| `cluster` on the city | 12.7, 21.6, 23.0 | 9.9, 21.0, 21.1 |
| A restart in it | 5.3, 12.1, 12.7 | 7.3, 9.1, 8.4 |
| An open-ended query, from a close 2,000 ticks ahead to its result, 2 cores | 25.4, 21.0, 24.7 | 6.4, 2.8, 7.4 |

The large replay and the city's starts gained little or nothing. A third of the large replay's CPU is the optimising compiler, and its
first tick is half of its time. A city's server matches made-up traffic for up to 5 s before it joins, and now also touches its heap
first, both for the sake of its first deadlines. [replay.md](replay.md) takes up the large replay. Later starts of `cluster` on the city took
17.0, 12.2 and 11.6 s beside a build, and then 13.8, 10.2 and 9.6 s with a newer log.

## Loading classes

Three servers on a small graph, until all were ready:

| JVM | Seconds |
| --- | --- |
| As it was | 3.6 |
| With an AOT cache | 2.6, 2.7 |
| With a class-data archive made from a list of classes | 2.5 |
| Quick compiler only, without the vector module | 2.1 |
| That, with an AOT cache | 1.4, 1.6 |
| That, with an archive whose classes are linked | 1.6 |

The AOT cache needs a training JVM that exits cleanly, and its linked classes are not available with an incubator module. A class list is
written as a JVM runs, so a plain tiny replay makes one. The launcher keeps one archive, not linked, for every kind of JVM.

## Compiling

| Replay, three servers | Quick compiler only | Both | Matching CPU a tick, quick and both |
| --- | --- | --- | --- |
| 3,000 vehicles, 150 ticks | 4.7 s | 8.0 s | 7 and 8 ms |
| 20,000 vehicles, 150 ticks | 7.7 s | 12.0 s | 28 and 11 ms |
| 100,000 vehicles, 120 ticks | 17.0 s | 25.8 s | |
| 300,000 vehicles, 100 ticks | 30.5 s | 34.2 s | 252 and 64 ms |

The last row has a work of 22 million a server, so the limit is 15 million. A report is for sizing a cluster, so with one the limit is just
above the first row, where matching costs the same either way.

Tried and not kept:

- The optimising compiler for the matching packages alone: 10.3 s on the second row.
- Less inlining (`InlineSmallCode=800`, `FreqInlineSize=120`): 15.8 s against 17.2 s in one pair, which is within the noise.
- The serial collector: 19.4 s against 20.2 s with seven servers.
- Higher thresholds in the `replay` and `demo` processes. It looked free, but the demo's index then took 8 s to build instead of 0.8 s.
- All servers in one JVM was not built. They would share compiled code, but the report could not give each one's CPU.

## Ticks in strides

Sending and closing up to 12 small ticks together took the ticks of the small replay from 4.5 s to 3.3 s. One shard instead of seven took the
seven-server run from 28 s to 23 s, since every region reads every shard in every tick.

## The graph

Each server parsed the CSV files (1 s for the city), hashed them three times, and held 100 MB of heap. The graph is now one mapped image, and
32 MB remain, mostly the snapper and the table of edges by id.

The snapper had its own copy of every line. Reading the graph instead made a snap 40% slower, and a narrower first search did not help: it is
bound by cache misses. A byte for each side of a line's box brought it back to 1.7 microseconds.

A JSON position cost 300 ns, half of it one cache miss on its edge. Checked in runs of 64 it costs 170 ns.

## Silences on the manual clock

With an open-ended query, a close computed every tick up to it. A region cannot see from its own paths that nothing is live, nor when the next
position comes, so it asks every shard for its next tick with a position. That no vehicle is live is true of the whole cluster, so one region's
word settles those ticks, and regions need not agree on where to jump. Ticks with a live vehicle are still computed one by one.
