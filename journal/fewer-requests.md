# Fewer requests

All but matching was to be halved. **That is missed again:** the city's went from 2.63 core-seconds a tick to 2.37, in one run each, with others' changes beside these. A server's event loops went from 117 ms a tick to 92.
[The way in](the-way-in.md) has the earlier attempt. This machine had a load average of 60 to 110, so builds ran side by side on the same cores.

## The client gathers more, and knows when not to

A gateway holds positions for up to 100 ms anyway, yet the client sent each batch by itself until 128 were under way. It now lets bundles wait their 20 ms from 8 on. That would make each tick's last batches
late, as it already did by day. So a reply has `Tailwatch-Closes-In`, and nothing waits within 70 ms of the close. The client needs no clock for that. Without the header, as on the manual clock, it behaves as before.

Three servers with 450,000 everyday vehicles, in milliseconds a tick for one. The new build also has the next section's first three rows.

| Batches of | Event loops | Compilers | All but matching | Saved |
| --- | --- | --- | --- | --- |
| 700, which gives each server the city's number of requests | 140 to 65 | 130 to 89 | 478 to 318 | 99.92% to 99.95% |
| 100 | 116 to 81 | 122 to 94 | 417 to 350 | 99.95% to 100% |

The city's median acknowledgement went from 76 ms to 91. Other senders gain nothing unless they do the same.

The new build seemed to lose more at a cold start, in every pair of runs. But its ahead-of-time cache had been trained on a busy machine, and the old one's on an idle one. Trained together, they saved 48% and 69% of their
first ticks against 54% and 36%.

## Smaller changes

| Change | Gain |
| --- | --- |
| A body is decoded from its pieces, 512 positions at a time. A full bundle and its reply stay on the event loop. | 32 bytes of garbage a position, not 56, and two wake-ups fewer. By count. |
| Positions are packed in a kept buffer. The country's outgrew the guess, and each array was doubled. | 12 bytes of garbage for splitting, not 33 |
| Edges' lengths and displaced ids are fetched together, and two narrow values are read at once | About 21 ns to place a position against 22 to 30, and 40 to number it against 36 to 49. That is within the noise. |
| Ratis's pause monitors are stopped | 3 to 4 ms a tick for each server |
| Snapping clamps without `min` and `max`, and skips empty levels | 580 ns for a position with coordinates against 670, and 920 against 1,050 with random bearings. One pair of runs. |

## What failed, or was not worth it

| Tried | Result |
| --- | --- |
| Sort lookups by their place in the table | 6.5 ns a miss at random, and 6.7 sorted, for 110,000 in 40 MB. Misses that overlap are already at the memory's limit. |
| No inlining of futures, executors, streams and Ratis | 17 s of compiling against 21 in one cluster, and 20 against 20 in the next |
| Only the quick compiler for Ratis and the timers' code, twenty times sooner | 63 s of compiling against 20 |
| Cards of 128 bytes for the collector | Lost in the differences between servers |
| The client sends each shard's positions to its leader | Not built. By the day's profile it would save a server about 45 ms a tick and cost 15 in requests, a hundredth of the process. Small senders would lose. |

## What is left

A server still switches threads about 1,500 times a second outside matching. A fifth of all but matching is in the kernel, and another fifth in code that runs too seldom to be optimised. Raft's threads and messages take about 80 ms a tick
whatever their entries hold. Only a log without Ratis's threads, or longer rounds, would halve that.
