# A hole shows

**Problem.** A pipeline that stalls sends nothing, so nothing is refused. Results stay `exact` for a minute, over paths that stand still. The only alert needed every position to stop for two scrapes.

**Where a tick's count comes from.**

| Option | Against it |
| --- | --- |
| The gateway asks each shard | A call for each gateway, shard and tick, and one more thing for an event to wait for |
| Sum what the regions loaded | It needs every region, but an event leaves as soon as its own results are in. Fetched paths would count twice. |
| **Each shard tells every region its sealed column's size** | A feed with no query asks no region, and so has no count |

The sum rides in the label of each part, so any one part has it, also from a twin after a reconnect. That is one varint for each reply and part, and nothing for each result.
A single query's stream leaves it out, as a phone has no business knowing the size of the fleet.

**The alert.** A rate over a minute hides a hole of ten seconds. So the gauge is the least count of the last 120 ticks, and the rule compares it with its own median over half an hour.
A fleet that reports all at once, every few ticks, has a least count of 0, and never sets it off.

**`incident`** names ticks with under half of the usual count. The ride's median would take a long outage for the usual, and its maximum would take the night for a hole.
So the usual is the median of the nearest 15 ticks that are in no hole, going forwards and then backwards.
