# A quarter off matching by day

The aim was a third off matching for the country by day, with less of it after the close. **Replayed regions of the full day take 0.73 to 0.79 of their time, and smaller maps 0.82. So the aim is missed.**
Half of the gain needs riders with several queries. On ten separate machines, matching took 9.9 and 11.2 core-seconds a tick with release 16a7ad5a, and 9.5, 8.4 and 8.3 with builds that have this and other changes. Hosts differ between those runs, and the first two builds had [long pauses](#long-pauses).

## How it was measured

Earlier changes of 2% to 4% had vanished in the noise of five regions. So we recorded every call to the engines of a `PartitionBenchmark`, and played them to several builds in one process.
Each build had its own class loader, and they took turns in every tick. Ratios of thread CPU time over 40 ticks then repeat within about 2%, on a busy AMD EPYC. Every answer equalled the recording's.
A replay has one thread, is never hurried and keeps the recorded maps, so it says nothing of locks, late pauses or balance. It leaves out the region's own work.

| Load | Regions played | Before, ms a tick | All | After the close |
| --- | --- | ---: | ---: | ---: |
| The day, 6M vehicles | One of five | 1,252 | 0.79 | 0.81 |
| | Another, two runs | 1,265 and 1,373 | 0.73 and 0.77 | 0.75 and 0.79 |
| The first with AVX2, for ten ticks | | 1,166 | 0.86 | 0.86 |
| A quarter of the day with a hot spot, another seed | All five | 1,382 | 0.82 | 0.85 |
| A quarter of the day, a third seed | Five of ten | 737 | 0.83 | 0.85 |
| A quarter of the night | Three of five | 295 | 1.01 | 1.02 |
| Half of the clean city | All five | 245 | 1.00 | 0.99 |

These are from before the last change under [long pauses](#long-pauses).

## What each change gave

| Change | Time without it, in the two full regions |
| --- | --- |
| **One search for all of a rider's queries,** at the greatest k. A smaller k that comes first widens its limit by the last tick's gap between the limits. | 1.10, 1.17 |
| **Unwrapped sketches.** A member of a pivot cluster is within its slack of the centre, so its sketch's 16-bit sums can be unwrapped from the centre's readings. That gives a lower bound at any distance, for two cache lines. | 1.03, 1.01 |
| **Adopting clusters,** from the patch that [had shown nothing](a-cheaper-spot.md) | 1.02, 1.04 |
| An entry lasts three idle searches, not one | 1.03, in the second |

The rest were judged by their parts of a profile, and are about 5% together:

- Centres lie on junctions, and have a kernel of their own.
- A sample says whether a long list could found a hotspot. Reading five points of every path had been 1.5%.
- A small filter says that a path is no hotspot's member. The full day has a small hotspot even with no misled phones, and looking there was 3% of its region.
- Windows' near rows are not listed to be fetched, and a new query's first guess goes by its k.

In the simulator one query in six is a second one on a rider. With none, the gain is 14% to 15%. A cheap query now waits for a dear one on the same rider, and is ranked as dear.

## Wrong guesses

**I expected 8% from the sketches.** They do what the count said. These are members for each search, in a quarter of the day:

| Rider | Pass their slack | And a sketch | And one that knew the longest step | And each tick's readings |
| --- | ---: | ---: | ---: | ---: |
| With a wild point | 256 | 43 | 32 | 19 |
| Split, 40 to 53 ticks in one place | 143 | 35 | 30 | 23 |
| Lonely | 99 | 32 | 32 | 19 |
| Flickering evenly | 1,056 | 968 | 692 | 367 |

But a sketch costs 30 ns where I had counted 20, and the entries that it spares were the cheap ones. Riders that flicker now skip it.

| Idea | Result |
| --- | --- |
| Paths that no query reaches could sleep | In eight ticks of a full region, searches looked at 97% of its paths. |
| Squares of 400 m, now that slack costs less | 4% dearer |
| Sorting loose rows every seventh tick | 3% dearer at full size |
| Pages for 2,048 entries and not 128 | 2% cheaper, for memory that a hot spot lacks |
| Keeping entries that a sketch only just rules out | No change |

## Long pauses

On separate machines, large regions had one pause of 3 µs a path about every 20 to 40 ticks, and began the next tick up to 1.5 s late. No replay showed it: there a whole build takes 1 µs a path, in four pauses.
The ticks fit a rule that built all clusters at once when a quarter of the paths had come since the last build. They also fit the last step of a stepwise build. Neither looked at the hurry.

Now only one load that brings over half of the paths builds at once. The others measure in 18 slices over six pauses, and a hurried pause does one. Adoption takes at most 32,768 paths, and none in a hurry.
With that, the day on ten machines had no start over 200 ms late and was 99.99% on time, against 7 such starts and 99.87% for the same seed just before: one run each. The builds differed in other changes too, and the cause was never seen in a profile.
For 1.3M paths, starting a build still takes about 320 ms of CPU in one piece, sorting loose rows 120, and a step of prediction's index up to 270.

## What stands in the way

The profile is still flat. In a full region of 1,050 ms, the forest's searches take 455, its upkeep 140, prediction 250 and paths' upkeep 150.

**One costly search in ten is of a rider that flickers evenly, and those take two fifths of the forest's searching.** Each opens 500 to 900 nodes and keeps 1,000 entries. Every vehicle on the way between its two places ties to within the landmarks' error.

| Design, priced from counts and not built | Gain |
| --- | --- |
| Pair such a rider's ticks, so that a steady path scores at least the jumps less its own steps. It needs every path's longest step, and fails with three places or noisy fixes. | 2% |
| The newest and oldest readings of each path in one line, for 64 bytes a path | 2% |
| Half-window places in the grid, before a sketch is fetched | 1.5% |
| Drop a tracked candidate that jumps beyond the threshold, unmeasured | Under 1% |
| Take the leaving tick off the sketches in the pause | 3% of the work after the close, for 1% more in all |
| Lasting sweeps for probes, or copies of the loose paths | Probes are 11% of the full day's matching, and their sweeps about 2% |

With clean traffic and a few lonely riders, a quarter of the time keeps up a forest that hardly any search uses. Clusters could sleep there.
