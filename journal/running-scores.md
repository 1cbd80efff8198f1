# Running scores and sliding sketches

The aims were 5 µs a query by night, 0.4 of the time for everyday ordinary riders, a hot spot several times cheaper, and a cheaper first search.
**The first and last were met. Everyday riders reached 0.67, and a hot spot gained threefold only in its worst tick.**

## The problem

By night a query read about 150 terms a tick, and the turn was a third of the engine. Trimming terms had saved 5% at best. The cause lay earlier. A sketch covered 48 ticks of 60, so its floor was
about 0.7 of the score. The many paths that it let through needed a second filter, the exact terms of their ends, and those were read again after every turn.

## The design

**A sketch slides with the window.** Each tick adds the new point's readings to one of eight sums, and takes off those of the point that left. Two sketches then give a floor for all 60 ticks, with no
state for the pair. So few paths pass it that each can be read whole and keep its terms. The k-th score is then known before any sleeper is looked at, and a search has one round and no guess.

That deleted the staged reading of heads, tails and keys, the floors for ends, the carrying of blocks through a turn, and the lowering of a guard in mid-collection. It costs every path 25 to 50 ns
in each tick, after the close, and 32 bytes. So it gains most where queries are dense.

## Result

`TapeBenchmark` on one thread of a busy AMD EPYC, in CPU ms a tick, with `88a58293` running beside it. Each is one run, and equal runs differ by up to 10%. Every answer was equal. The night's and the everyday
tape's also were without the vector module.

| Load | Before | After | Counts |
| --- | ---: | ---: | --- |
| Night, 300,000 devices and 100,000 queries, a fresh seed | 839 | 377 | the whole engine |
| The same, after the close | 438 | 299 | |
| The same, when all start in one tick | 3,847 | 2,106 | the searches |
| Nanjing, sparse reports, 200,000 and 20,000, a fresh seed | 171 | 105 | the whole engine |
| Clean quarter city, a fresh seed | 159 | 124 | the whole engine |
| The same, after the close | 52 | 84 | |
| Everyday quarter city | 210 | 141 | all but the forest, by profile |
| The same with a wrong place | 249 | 152 | all but the forest, by profile |
| Its ordinary riders in the worst tick, not side by side | 1,026 | 348 | |

"After" includes that day's changes to the forest, each city's own landmarks and huge pages for the index.

## Each change by itself

On the night's tuning seed, unless a load is named.

| Change | Without | With | Kept |
| --- | ---: | ---: | --- |
| Sliding sketches and running scores, with the small changes below the table | 891 | 552 | yes |
| Each city's own landmarks, on top of that, not side by side | 552 | 423 | yes |
| A due sleeper's lasting floor is raised by the same comparison | 448 | 386 | yes |
| The same in everyday traffic, for the whole engine | 442 | 425 | |
| Marks for seeking in the grid, and giving up a hopeless crowd after 128 windows, with jitter | 569 | 575 | yes, as the second bounds a try |
| Readings in units of 0.8 m that wrap, against 25.6 m | 380 | 377 | yes, as no map needs a scale |
| Each pair keeps the four ways between its two edges (`a2bc4966`) | 552 | 595 | no |
| Tiles of 4 ticks, not 8 | 386 | 439 | no |
| A guard of 10%, not 20%, not side by side | 646 | 749 | no |
| A turn keeps pairs within 5%, not 15% | 25.6 pairs | 24.6 | no |
| No unrolled loops | 423 | 451 | no |
| Sliding with full-width vectors: the clean quarter city's load | 26 | 21 | no |

Three small changes were judged by the profile alone. Fetching a query's array headers in a loop of their own took its state from 51 to 34 ms. A path's silence beside its newest point took 16 ms to between 4 and 11.
Strips of 400 m in the grid showed no gain by night, and keep a wide map from having strips kilometres high.

## The roofline

Before the better landmarks and the raised floors, a query by night stepped 25 pairs, compared 14 sketches after the close and 17 in the turn, and read 0.6 windows in each tick. That is about 160 cache lines, by estimate.
A test loop read an independent line in 7 to 12 ns, and a dependent one in 190 to 340. So the limit is about 1.5 µs, against 3.8. The profile is flat: steps 23%, the turn 17%, due sleepers 11%, new windows 10%,
the forest 7% and fetching the query's own state 6%.

## Wrong guesses

- We took the old unit for a main cause by night, as on a country's map it cost every floor about 25 m a tick. With whole-window floors it hardly matters.
- Kept ways should have spared most lookups. But some pair turns in nearly every tick, and new windows need the rider's rows too, so those were fetched all the same.
- The first slide used 128-bit vectors. It was fine on tapes, but real servers then boxed the vectors of every int kernel. A third width seems to make the API's inner calls megamorphic.
  With plain code, an allocation profile of a server showed no boxing in the engine. We left the full-width version out for fear of the same.
- We first gave a rider up for 4,800 sleepers. That sent a gathering crowd to the forest for five ticks, at twice the cost. A sleeper is cheap, so the limit is eight times that.

## Not built

- **A dense kernel for crowds.** With 10,000 riders at one event, collecting is a quarter of the engine. Sketches transposed in the grid's order would compare 32 at once. Phones that jitter on one spot still defeat every floor.
- **Slots in order of place**, and a column of resolved points. By count they would spare about a fifth of the lines by night, and the column would gain nothing by day.
- **Less after the close.** The leaving point could be taken off in the pause, for a second pass over all sketches.
