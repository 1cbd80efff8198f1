# What a cache miss costs in Java

The aim was to halve each path's upkeep and the cost of ordinary riders. **We missed it.** By day the slide fell by about a third and fetching sketches by a fifth. The night's tape took 356 ms beside 362, and Nanjing's 126 beside 131.
Most of these loops were already near the limit below. The larger gains were faults of compiling and of garbage collection, which a tape seldom shows.

Times are CPU ms a tick from `TapeBenchmark` on one thread of a very busy AMD EPYC, for a fifth of the country. Equal runs differ by a tenth, so parts were judged by the profile. Every answer was equal.

## The limit

Java cannot prefetch, so the engine reads one word of each line in short loops. We timed such loops over 150 MB, in ns an item.

| Loop | All miss | Two thirds hit |
| --- | ---: | ---: |
| One read | 10 | 6.6 |
| One vector gather for 16 | 9.6 | 6.5 |
| Three reads of one line | 20 | 12 |
| One read and 20 other instructions | 31 | 22 |
| A sketch: three reads, through a directory of chunks | 37 | 27 |
| Two reads of a flat array | 20 | 13 |

So a loop with any miss in it costs nearly a nanosecond an instruction, and a hit costs most of what a miss does. We had counted only lines.

## Each change

| Change | Before | After |
| --- | ---: | ---: |
| A ring's eight reads written out: ns to fetch and copy a window, in a test loop | 160 | 96 |
| A sketch in two aligned lines, by day | 46 | 49 |
| The same with its address worked out beforehand, and two reads | 46 | 36 |
| Sliding with one vector for a landmark record, by day, not side by side | 64 | 45 |
| Near rows: each line listed once, and one check for a row's reads, by night, not side by side | 65 | 64 |

The last gained nothing by itself. It stays as it is less code.

Two faults showed only in some processes, and the profiles of two real servers looked like the first.

- **The compiler left the near table's reads as calls**, or left a segment's checks inside the loop. The table then took 114 ms by day in place of 43. Forcing the inlining mended only the calls.
  Reads now go through one constant segment, whose checks fold away, with our own check of the bounds.
- **The trail's vector loops boxed** for the life of a process: 1,428 ms for a quarter city of trail queries, against 634 with every vector cast and none carried round a loop.
  Vectors for boxes and runs, and fetching paths together for outlines, came with that and gave about 40 of it.

By night the collector's refinement was 3.7% of a real server. Each search stored three references in its old `Tracker`: the answer, the lock's owner and a constant. It now stores none.

## What failed

**No sliding at all.** Sketches held only the key, drawn once in eight ticks. A due sleeper's ends were read from its ring, with a floor that said how many ticks it could sleep on.
The load fell from 84 ms to 14 by day. But reading ends took seven lines and twelve readings, and a first search has hundreds of them.

| Sketches, centres and due sleepers | Sliding | Not sliding |
| --- | ---: | ---: |
| Day | 120 | 143 |
| Night | 43 | 91 |

- A hash of lately fetched near lines took 17 ms to save 16.
- Copying windows without fetching them first took as long as with the old loop.
- By count, points of 32 bits would save three lines of a window and cost as much to decode. Sketches in the grid's order would read as many lines as now, as a strip is wider than a rider's reach.

The tape had searched riders in an order that wrapped every 6.5 km. That overstated the night by a tenth or more in earlier entries.

## What is left

A path takes three misses a tick for its sketch and one for its ring. Only slots in order of place would share those lines, and rosters, watches and the forest all hold slots.
