# When searches stop, and who pays for the turn

## The problem

With 1.8M queries on ten separate servers and a zone lost, **no result was on time for a minute**, and half were computed and came late. The zone's return did not end it. [The gateways' part](the-last-moment.md) of that was the larger.
Once they stopped waiting in time, about 30% were on time, where seven servers had held a million a tick, or 55%. Two things were left in the regions.

- Searches stopped at 833 ms, and their last part was copied 100 to 400 ms later, when no gateway waited for it. It has every result that waited for a probe's answer.
- One tick in eight delivered a third less than the others: 34% against 49% to 57%, by the tick's place in its cycle. A region with no pause never began [the turn](spread-turn.md), so the load built the next index and the searches moved every rider at once.

## The limit

| Option | Verdict |
| --- | --- |
| A fixed earlier stop | At 620 ms it had lost a tenth of the results with no fault |
| Each region goes by its own copies | One that stops first no longer answers probes, and one that stops last gets none answered. Not built. |
| A later stop when delivery is quick | By day delivery takes 40 ms, so it would add 8% to the search. But a late event loses all of its results, and a cut search 2%. The regions that are cut also start 100 to 450 ms late, so they lack cores and not time. Not built. |
| Let the plan run on until the paths have come | The same: their plans overrun already. Not built. |
| **The median region's need** | What the gateways need, and twice a copy. Each region tells the median of its last three ticks. |

## The turn

A region whose last two pauses were both cut short builds its share of the next index all the same, and that pause's share of the riders move as they are searched. It is the code that moves a rider whose index has expired.
After one short pause nothing changes, since the next can make up for it. Reserving time for the pause would have been another limit to tune, and a rider costs the same to move in either place.

## The runs

Ten separate servers of 4 cores, 3M vehicles and 1.8M queries, seed 9205. Cells are the share on time from the 15th to the 40th tick of a zone's absence, and then in the 28 ticks from its restart. **These are one or two runs each, on hosts whose speed changes by the minute.**

| Build | First machines | Second machines |
| --- | --- | --- |
| Before any change | | 0%, 7% |
| Gateways stop in time | 30%, 38% | |
| And searches | 42%, 63% | 43%, 54% |
| And the turn, with fewer bytes in delivery | 49%, 68% | 48%, 62% |

[With every change](runs/a-lost-zone-at-the-limit.md#with-18m-queries) it was 68%.

The last row has two changes, so the turn's own gain is shown only by the ticks. The dear tick fell to 22% to 26% between neighbours of 42% to 53% before it, and no such tick is left after it. The best ticks rose from 57% to 77%.

## Wrong guesses

- We expected the day to have a cliff too. With its servers pinned to two of their four cores it stayed at 92% to 99%, since it sheds only its dearest riders. Its losses came of drains.
- We first read a fall in the four ticks before each fault as the fault's. It was `bench`, which had only then started its last 360,000 queries.
- The limit hardly moved in the first runs, since the copy is timed from the last part's cut, and making 100,000 given-up results came before that. They are now made only if they are sent.

## What stands in the way

Ticks still differ by far more than a tenth: 29% to 77% within one absence. A region's load ends 90 to 500 ms after the close, and all that it has left goes to searching.
Queries that had no time go cold, and cost five times as much when there is time again. So the share climbs by a few points a tick, and is not whole within ten ticks of an overload's end.
