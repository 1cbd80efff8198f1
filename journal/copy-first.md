# A result is copied before it is delivered

> **Partly overturned.** The twin is no longer simply the next server: see [twins](twins.md). [the-way-out](the-way-out.md) has later timings, and parts are [no longer split by hash](results-in-parts.md).

[Two copies](two-copies.md) left three holes in promise 3. Stepped tests showed each, and now guard it.

| Hole | Now |
| --- | --- |
| The origin died between its replies and its copy | A store gives out a part only after another store has acknowledged it. If none has after 40 ms, the next server is tried too. |
| A server that had just been cut off called the newest tick `incomplete`. So it did when its own region gave up for want of the others' probes. | Nothing is `incomplete` until most servers have said that they have no more. Otherwise the stream waits, and ends with the lease. |
| After 2 s a resume gave up on any number of silent servers | The same rule |

Seed 716802 then found a fourth. A server that has just restarted has a majority before it has met everybody, and took the rest for gone. They now count only once they are lost.

## Who holds the second copy

| Option | Verdict |
| --- | --- |
| The gateway, until the origin confirms its copy | No wait for others' results. But its own still need a copy, and `no_path` rests on every region's word, so nearly every feed would wait for a second round. Not built. |
| Gateways ask the twin | Saves half a round trip, and makes one slow twin hold up a healthy region. Not built. |
| One twin, awaited | Built first (d60ec23). We expected 5 ms and got 26. |
| **Several twins, each with a part** | 13 ms. Two losses at once now cost some results more often, but fewer. |

## The roofline

Plain sockets between two of the virtual machines, whose round trip is 3 ms. It made no difference whether the connection had just been busy.

| Bytes | 400 kB | 1.6 MB | 400 kB to each of four |
| --- | --- | --- | --- |
| Until acknowledged, ms | 9 | 25 | 9 |

So a pair moves 70 MB a second, and a machine much more. With the clean city on 5 × 4, a region's 1.6 MB need 9 ms to be copied, its replies of 290 kB 6 ms,
and a gateway's 1.4 MB 20 ms to reach one client machine. Packing and choosing should take about 3. That is 18 ms to the last write.

The table has the median over 33 ticks of the slowest server's time at each step, in ms after the slowest region had its results. One run each. The first
column shows how fast the hosts were, and they were never the same twice.

| Build | Results, after the close | Packed | Copied | Answered | Received | Encoded | Written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One twin | 84 | 4 | 30 | 34 | 40 | 43 | 45 |
| Binary frames spliced from the records | 72 | 4 | 30 | 33 | 40 | 41 | 44 |
| Four twins, and a hash table in each part | 86 | 4 | 17 | 28 | 36 | 40 | 42 |
| Parts split by hash | 88 | 8 | 22 | 30 | 38 | 43 | 46 |
| Requests by 32-bit key | 128 | 8 | 26 | 35 | 43 | 50 | 54 |

The third row gave back most of its gain, because each wanted id was looked up in every part. With five cities that was 5% of all CPU. The last two rows
mend that, but on these hosts they do not show a gain in time. We are at over twice the roofline, and slower than the 30 ms from before the copy was awaited. What is left is one
thread packing and then answering all gateways in turn, while the region plans. Copying the ordinary riders' results while the costly ones are still searched would hide most of it, and was not tried.

## Not waiting for what cannot come

Under a surge, 10% to 30% of results were late. Regions stop at three quarters of the tick, yet an event with any gap waited until nine tenths, and then needed 50 to 190 ms to arrive.
A region now tells its store that a search has begun. When none is under way anywhere, the event goes at once, about 120 ms sooner in the stepped test. That replaced asking an unfinished search for what it had.

It is not enough. With 158,000 results a tick, 5 of a surge's 20 ticks still had late events: regions ended at 770 ms, and receipts came at 930 to 1,130. At 70 MB a second the three hops alone take about 100 ms.
The search would have to end sooner when there are so many results.
