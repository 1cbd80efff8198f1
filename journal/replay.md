# Large replays

Eighty ticks of the city took 58 s on 8 cores in 0.1.0. Forty ticks of a million vehicles took up to a minute on 4 cores, and the first tick was nearly half of that. We expected to find stages
waiting for each other. They already overlapped: all cores were busy from start to end, so only less work could help.

The host was shared, and the same run varied by half within minutes. Options were therefore run in pairs, at the same moment on two sets
of 4 cores, and a figure compares only with its pair. One set was usually the slower. Every run of a recording wrote the same bytes.

## Where the time went

CPU seconds of that replay, from a sampling profiler:

| Part | Seconds |
| --- | --- |
| The servers' compilers | 55 |
| Raft, and the transport under it | about 48 |
| Matching | 13 |
| The servers' collectors, mostly copying into untouched memory | 11 |
| Reading paths | 7 |
| The `replay` process: reading, sending and writing `results.jsonl` | 19 |
| Everything else | about 37 |

Requests of 16,384 positions over twelve shards made small Raft entries, and an entry costs far more than its bytes. In most runs a
collection also paused a server for over 350 ms during the first tick. The others took its region and searched again, with cold code, and
then gave it back.

## Options

Seconds from the command to its end. Each row is on top of the changes kept above it.

| Option | Without | With | Kept |
| --- | --- | --- | --- |
| Full requests, and three shards | 56.3 | 46.1 | Yes |
| G1 regions of 1 MB, and no second copy of survivors (both without the vector module) | 42.7, 42.3 | 39.8, 33.2 | Yes |
| Twelve shards again | 37.4 | 52.6 | No |
| No vector module | 31.7 | 31.7 | No |
| No huge pages | 37.2 | 35.9 | No |
| Ten times the optimising compiler's thresholds | 31.1, 41.2, 38.4 | 29.5, 40.3, 36.4 | No: at most 5% |

These were tried before the small regions:

| Option | Without | With |
| --- | --- | --- |
| The optimising compiler for the engine's packages alone | 46.8 | 48.0 |
| The parallel collector, with a young generation of 256 MB | 32.4, 46.3, 33.8 | 25.7, 40.9, 37.4 |

The parallel collector looked best at first, but paused for up to 500 ms, and servers lost their regions in most runs. With small regions
large arrays are never copied: in one pair the longest pause was 195 ms against 507 ms, and that run took 35 s against 41 s.

The old sender put every tick's vehicles in a hash set to find repeats, which was a sixth of its CPU. Dealing positions to requests by a hash
of the vehicle puts repeats in one request, where the server lets the earlier win. Queries now start while their tick is being stored. Neither
change was timed alone.

## Before and after

| Job | Old | New |
| --- | --- | --- |
| 80 ticks of the city on 10 cores, in turn | 50.2, 50.2, 50.0 | 36.6, 37.8, 36.3 |
| 40 ticks of 1,000,000 vehicles | 54.8, 61.4 | 39.3, 39.7 |
| 100 ticks of 200,000 vehicles | 26.7, 20.6 | 22.2, 19.7 |
| 12 `dirty` ticks of 200,000 vehicles | 8.4 | 7.0 |
| 150 ticks of 20,000 vehicles | 9.6, 8.2 | 7.6, 9.5 |
| 150 ticks of 3,000 vehicles | 6.2, 5.7 | 6.4, 6.0 |

The old code once took 32.7 s for the first row, when the host was quiet. Three more runs of the new code on the second row took 35, 40 and
45 s, at a load average of about 100.

## What is left

The first tick still takes about 10 s of the second row: each server compiles the engine for itself, and searches for every query from nothing.
Losing a region to a pause is rarer, but possible. On the manual clock no deadline presses, so a silent server whose port is open could be given
seconds. That was not built.

## How a replay fits its cluster

Its *work* is the number of positions, plus five for each match asked for.

| | Without `--report` | With it |
| --- | --- | --- |
| Shards, up to the usual number | One for each 32,768 positions in a tick, and at most one for two cores, rounded up to the same number for each server | The same, but at least one a server |
| Servers run without the optimising compiler, up to a work of | 15 million a server | 1.5 million |
