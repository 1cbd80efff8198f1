# Why a nearly full tick loses results

This overturns planning while answers are awaited, in [fair-shares.md](fair-shares.md), and the fixed size of a crowd, in [results-in-parts.md](results-in-parts.md).

## The problem

The country by day was 99.73% to 99.89% on time with 14.5 of 20 cores busy. With a surge in one city, the others had 97.3% to 99.4%.

We logged every step and phase of five real servers by day, each missing result's rank and rounds of probes, and every thread's CPU time. That was one run of 32 ticks at 199b7fc8, on a shared machine. It was 99.80% on time.

## The roofline

A region's steps take about 1,000 ms of CPU: 500 for its costly riders, 280 for the ordinary ones, and the rest mostly for probes. Positions arrive meanwhile, which leaves them about three cores.
Paths are loaded 100 ms after the close, so a tick could end at about 450. The best ended at 490, and answers stop at 793. **So a usual tick has 300 ms to spare, and results are lost only when something takes that.**

## Which results were stale

None was late. All 11,401 were incomplete, and we read the last 20 ticks, which had 9,583 of them.

| Results | Ticks | What happened |
| ---: | ---: | --- |
| 9,155 | 4 | A server's heap had grown. Touching the new memory took 400 to 900 ms of a tick, beside the collector's marking. In the worst tick its region got 0.7 core-seconds of the 1.4 that it needs. |
| 383 | 1 | One region ended 18 ms after the answers' stop. Every lost query had been searched, and waited for a probe's answer. |
| 45 | 3 | The last probes and second rounds met regions that had begun to plan. |

The last two share a cause. The dearest riders are those that probe everywhere, and cheapest first put them last. By then other regions had idled for 100 ms and begun a plan, whose parts take 30 to 150 ms and cannot be broken off.
A probe, its merge and its second round could each wait for one. In one tick every search was over at 632 ms, and two results still missed 793. Such a tick also left the next no [leeway](a-regions-cores.md).

We had suspected cold queries and uneven regions. Cold ones mostly took under 10 ms of CPU a region, and the busiest server had 1.06 times the mean in the median.

## The changes

| Change | Why |
| --- | --- |
| **Costly searches that needed no other region last time go last.** Answers and searches that probe go ahead of them, behind the ordinary ones. | The tick ends with work that waits for nobody, and a region that runs over costs the others less. After a tick that was short of time or skipped, and in a recovery, the order is cheapest first. Otherwise cold queries would go ahead of warm ones, and keep an overload going. |
| **A region that awaits answers does not plan.** | Whoever owes it answers has yet to send its own probes. One that has stored its results still plans. This removed one of the two ways to work ahead. |
| **Higher tiers stop at three quarters of a tick.** | A feed's event waits for the troubled city, and five sixths left a pause of 167 ms where the day takes about 200. |
| **A crowd begins at 512 starts and a 32nd of the queries that stand.** | A region starts up to 850 rides in a usual tick by day. So 4,300 queries were a tier behind in every healthy tick, with a round of probes of their own at its end. An earlier stop would have cost them results. |

## Measured

**No change was timed alone.** Together, on five servers of 4 cores of a quiet machine, they gave this. Each cell is one run of 39 ticks of the country by day, on a new seed, with no samples.

| Load | Figure | 199b7fc8 | 65bab9b0 |
| --- | --- | --- | --- |
| A surge in the second city | The other cities on time | 96.0% to 99.8% | 99.53% to 99.99% |
| | Saved; cores | 99.986%; 16.1 | 99.992%; 14.9 |
| One server down | On time; in the worst city | 99.61%; 99.07% | 99.87%; 99.81% |
| | Saved; cores | 99.994%; 13.0 | 99.997%; 12.5 |
| | Critical path; its probes and merge, ms | 817; 55 | 748; 6 |

**Three smaller pairs were all worse afterwards.** They are three servers of one core with a small country, one run a cell, on a machine that other work overloaded. Ticks outside the surge were lost too.
Two runs at full size measured only that other work.

| Load | On time | Before | After |
| --- | --- | --- | --- |
| 12,000 costly queries in one city, beside 10,000 | The other cities | 97.2% to 99.97% | 95.2% to 99.94% |
| | The surge | 44% | 37% |
| The same beside 7,500, on another seed | The other cities | 92.1% to 99.8% | 90.3% to 99.5% |
| | The surge | 34% | 21% |
| Stalls | All | 92.3% | 89.7% |

In their traces, a troubled region mostly ended its searches at 750 to 820 ms, and not at 833. The first tier's large losses were in regions whose steps got a third of their core or less.
Single late events cost whole feeds in both builds. The samples of the last two pairs equalled the oracle's.

## Not built

| Option | Verdict |
| --- | --- |
| Searches stop at 7/8 | Events came up to 138 ms after a stop at 5/6. One late event costs a whole feed's results. |
| Order by the predicted work that is left | The losses follow bursts of other work, which no cost of a query predicts. |
| Touch new heap on a quarter of a core | Written, and dropped unmeasured. It took about 5.5 core-seconds a server, so at that pace it would probably fall behind allocation, and pauses would [meet untouched memory](a-day-on-four.md) again. |
| Touch the whole heap at the start | It should remove the largest loss, which ends anyway once a heap has reached its limit. But a small fleet on a large map would give its mapped index's memory to an empty heap. A new server instead grows to the size that its expected load settles at. |

## What is left

- The collector's marking, the compiler and the touching of new heap all outrank matching, and each can take a third of a core or more for a tick.
- Maps are cut by all tiers' cost, so a surge moves healthy cities' paths. On servers of one core, the pause that took those in once ran 140 ms into the next tick.
- A cost report takes 50 to 100 ms of one thread, and holds up probes when a region works ahead.
