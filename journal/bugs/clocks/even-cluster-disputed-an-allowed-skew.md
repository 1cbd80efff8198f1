# A server of four refused work over a skew that is allowed

Status: fixed.

**Found by** reading the code, after [the same mistake with two servers](two-servers-disputed-an-allowed-skew.md). An independent check by a model that wrote none of the product also showed it, after a plain start.

**How it showed.** With stepped failure detectors, two of four wall clocks were 230 ms ahead. One link was cut for 2 s. A server still had no majority 30 s later. Six and eight servers did the same. Nothing was lost or wrong.

**Cause.** With an even number of clocks, a time may lie anywhere between the middle two. A server that misses one clock for a moment moves to one end, and stays there. A median of over 200 ms counted as undecided, so that server needed a peer with its time, and had none.

**Fix.** Four or more clocks also decide if the middle two are within 250 ms, and slow round trips add no more than 50 ms to that. Both lie among the right clocks, whichever minority is wrong.

**Cost.** Such servers' times can differ by as much as their clocks do.

**Test.** `EvenSkewTest`. Six of its seven cases fail without the fix. Of four real servers, one that had been paused for 2 s still refused work 6 s later. With the fix, all served after each was paused.
