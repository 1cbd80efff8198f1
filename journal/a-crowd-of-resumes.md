# 50,000 streams that resume at once

> **Overturned.** The rates are gone: see [handshakes-in-turns](handshakes-in-turns.md).

Earlier runs missed this goal for an unknown cause, and their clients took up to 50 s to connect. `stress resume` now uses native TLS. Six machines of 4 cores each opened
8,334 JSON streams, 58 ticks back, against five servers of 4 cores that carried the clean city from a seventh. The shares are of that city's 80 or 85 ticks. One run each.

| Handshakes and past ticks | Stale ticks | On time | Positions saved | Last stream opened after |
| --- | --- | --- | --- | --- |
| As fast as they go, with feeds written first | 8 | 93.3% | 99.46% | 14 s |
| 200 connections and 6 MB a second for each core | 9 | 93.9% | 98.73% | 12 s |
| The same, five times dearer during a tick; senders go ahead | 2 | 98.3% | 99.97% | 36 s |
| Ten times dearer, a smaller burst, and each batch pays for its requests | 1, of 81 results | 99.998% | 99.989% | 22 s |
| The rate accrues as below, but favoured machines get a flat rate of their own. Most of the crowd had called `/readyz`. Slow hosts. | 14 | 90.9% | 98.46% | 45 s |
| **One rate for all, with favoured machines first** | 3 | 99.37% | 99.89% | 34 s |

The goal of no stale tick is not met. In the last run all three came in the crowd's first seconds, which fell on an epoch's turn, and the next 30 ticks were whole.
That first tick took 18 core-seconds. We suspect taking 10,000 sockets at once and compiling the streams' code, and did not trace it. The fourth row had the same rates, so single runs differ that much.

## The cause

No queue or lock was at fault. A resume costs a server about 2 ms: the handshake, 60 lookups in scratch files, 40 kB of JSON, TLS, and compiling all that. Ten thousand are 20 core-seconds,
at the priority of live work. The servers used 15 to 22 of their 20 cores, the hosts took some away, and every step was five to ten times slower. Packing took 40 ms, not 4.

So the work is spread, by a rate that falls to a tenth from just before a close until that tick's writes have begun. A slower tick leaves less time at the full rate, which is the feedback that a fixed rate lacked.
It does not fall while a stream is within 25 ticks of losing its results.

- A sender that opened one more connection waited behind the crowd for seconds. Connections are now taken from the kernel at once, and addresses that have sent positions or called `/readyz` go first.
- Small batches cost more than their bytes, since each asks every server. On 40 servers a hundred a second from each gateway would be 8,000 frames a second for each.
- A feed's event waited behind its loop's 5,000 single ones. Writes now go in order of urgency.
- At first the price was set when work was done. One batch that fell into a busy moment then used up the quiet time after it, and a stepped test showed that slow ticks hardly changed the rate.

**The price.** A crowd takes half a minute to catch up, and the 2,500 streams that a server inherits from a dead one take about 5 s to open. Forty servers were not run.

## The other interfaces

Three servers and `bench` shared 5 cores of a busy machine, without TLS, with 100,000 vehicles and 20,000 queries. Medians.

| Interface | ms | What it waits for |
| --- | --- | --- |
| Binary feeds; JSON feeds; with 10,000 single streams | 79; 103; 174 after the close | The last costs a server 46 µs an event, and was the worst gap. Feeds no longer wait for those, but the events are no cheaper. |
| `PUT`, `DELETE` of a query | 7.6, 7.3 | Two Raft entries |
| `GET` of a query | 2.9 | One |
| `POST` of 100 and of 10,000 queries | 11, 119 | |
| Ending a feed of 100 and of 10,000 | 7.4, 64 | |
| A path | 13 | The entry that proves its shard's leader |
| Status, metrics | 0.9, 5.1 | |
