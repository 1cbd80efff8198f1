# The roofline of matching

> **Partly overturned.** [One search](one-search.md) has the forest's later counts.

The aim was 0.7 core-seconds a tick for the everyday city, where matching took 2.4 on five servers. **We missed it, and the total rose.** [Shortlists](shortlists.md) and
[the spread turn](spread-turn.md) change when the work is done, and each adds a little to it.

## The table

One region of the everyday city, in CPU ms a tick, from `TapeBenchmark` and its profile. The machine was busy, which makes every figure about 1.4 times a quiet one's. A limit is an estimate of the cache lines that
the design must read, from counts, at 10 ns for an independent line, 7 for one in a run and 2.2 for a streamed one.

| Part | Lines | Limit | `c06c42b` | Now | What is between them |
| --- | ---: | ---: | ---: | ---: | --- |
| Appending points | 1M | 10 | 60 | 25 | A second array, for silences |
| Ordinary riders, after the close | 5M | 50 | 510 | 520 | A query's state is eight objects, and each distance is three misses in a row |
| Sketches and the turn | 5M | 55 | 760, with planting | 520 | A rider compares about 130 sketches that lie anywhere in memory |
| Keeping up the forest, and planting | 12M | 110 | 280, after the close | 520 | Every window is measured once a cycle, and loose rows are sorted in every tick |
| The loose tree | 3M, and 4M nodes compared | 80 | 2,250, with the next row | 460 | A rider opens 350 leaves, as boxes in 19 dimensions rule out little |
| Exact scores and centres | 25M | 200 | | 1,590 | 1.8M kept scores, 150,000 windows and 480,000 labels, each a chain of three or four misses |
| Checking shortlists | 1M | 15 | | 250 | Half is the movers' tree |
| New queries | 2M | 20 | 370 | 350 | They start from nothing, a fifth of them in the forest |
| All | | 540 | 4,230 | 4,220 | |

No method has over 7% of the profile. The limits assume that every miss overlaps others, but most lead to the next: a slot to its point, that to its chain, and that to a row. A dependent miss took 170 to 290 ns here, and a rider's
batches are often too small to hide it. Getting near the limit would take fewer exact scores, and those follow from the bunches' slack, as [stays](stays.md) found.

## Old against new

A quiet 32-core AMD EPYC, the builds in turn, three runs each, on a seed that nothing was tuned to. Every result's digest was the same. Cells are the median and range, in CPU ms a tick.

| Load | `c06c42b` | Now |
| --- | --- | --- |
| Clean city, one region | 489 (480 to 494) | 561 (511 to 569) |
| 1M everyday vehicles and 25,000 queries, 5 regions | 1,684 (1,584 to 1,693) | 1,945 (1,808 to 2,026) |
| Its busiest region after the close, in the worst of 20 ticks | 432 (419 to 462) | 268 (211 to 270) |
| The same on 40 regions | 2,636 (2,514 to 2,720) | 2,730 (2,490 to 3,083) |
| Its busiest region after the close | 108 (108 to 109) | 102 (100 to 112) |

On 40 regions half of all matching is probes, which have no shortlists, so nothing moved before the close there. A probe that floors dismiss takes about 5 µs by the profile, where the aim was 1: a third of that draws the rider's
stays, which its home could send.

## The Vector API's fallback

With ten cities one server was seen running `VectorDistances.measure` in the API's plain Java, which is many times slower. We could not make it happen again, so these remove the two causes that we know of, and neither is proven.
The loop had a gather and a branch on the data, either of which can throw its compiled code away while the compiler's queue is long, and now has neither. And the vector loops are no longer inlined, so they cannot
meet the compiler's limit on a method's size. `LookupBenchmark` gives the same times, or a tenth better.

Dropping vectors here would end the question, so we built that too. It lost: 22 to 25 ns a term for pairs of paths, against 16.

With AVX2 in place of AVX-512, the everyday city took 4,130 ms beside 3,740.
