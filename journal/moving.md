# Moving by sending to both

**Overturned:** see [dual-writing-deleted](dual-writing-deleted.md).

## The problem

Roads change every week, and a new map took a new cluster with no way to reach it. An upgrade stopped the service for over a minute. A shard count, window or
close delay could not change at all.

## Options

| Option | Verdict |
| --- | --- |
| Change the map inside a running cluster | Not built. Every server would hold two indexes, and the log, the handoff and the engine would each need to know a point's map. It solves one of the five. |
| Upgrade one server at a time | Not built. Every release would have to speak the protocol of the one before. |
| Have the new cluster follow the old one's export | It cannot work. A tick is exported once it has closed, and by then the new cluster has closed it too. |
| **Clients send to both** | Chosen. It serves all five changes, and servers need no code for it but a list of queries. The price is two clusters for some minutes, and that clients take part. |

## Choices

- **A road that one map lacks.** "Saved by one cluster only is `unknown`" would make such a position unknown for ever, and a sender would repeat it for ever. So a cluster that calls it `invalid` has no say.
- **The standby must not hurt.** A receipt that waits for both would let a dead new cluster stall every sender for two minutes. It waits 2 s, and then only for its patience until the standby answers again.
  The ids of changes that miss the standby are remembered, and compared with the serving cluster's before subscriptions move. Replaying the changes instead would fail on a query that has run out meanwhile.
- **Copying beside live changes.** Listing the old cluster and posting to the new can revive a query that a client has just ended on both. Clients change the old one first, and the copy names a
  [version](query-changes.md) of the new one from before its listing. That closes the race with no new code in a server.
- **The copy never ends a query that the old cluster does not know as ended.** Otherwise a run after the move would delete every query started since.
- **Whole windows are observed, not timed.** Waiting two windows proves nothing if one sender was forgotten. Equal counts are too weak for a small sender, and equal sets too strict, as a position that arrives at the close is in time
  for one cluster only. So a tick may lack 1%, but no vehicle may be seen three times by the old cluster and never by the new.
- **A stream moves make before break.** Reconnecting between two events is enough for one stream, but the client opens only 64 at a time. Racing the two connections, as it does after a fault, would let the old one win for ever.
  So the new one takes over when its server has agreed to it, and any tick that it repeats is dropped.
- **Phones' tokens** were signed under the cluster's id, and name their query's first tick, which a copy does not keep. `tokens.json` now says which id to sign under, and a token from the other cluster is matched by id and rider.
  The worst that this allows is that a phone reads a later query of its own rider.

## Runs

From c06c42b with 6 shards to this release with 7, and a map with 1% of its roads longer, added or closed. Three servers each with TLS, on one machine whose load average was 35 to 60 on 32 cores.
Everyday traffic of 20,000 vehicles and 500 queries, 100 of them on streams of their own, and 5 more started in each tick. One run a row, of 260 ticks.
A server was killed, and started again 6 s later, at five moments: as sending to both began, while windows filled, while results were compared, as subscriptions moved, and as the old cluster was left.

| Killed | On time | Timely positions saved | Subscriptions moved in | Samples equal to the oracle, old and new |
| --- | ---: | ---: | ---: | ---: |
| None | 100% | 100% | 669 ms | 295 and 105 |
| Servers of the old cluster | 99.987%: 21 results of one tick, at the second kill | 100% | 208 ms | 329 and 71 |
| Servers of the new cluster | 100% | 100% | 302 ms | 302 and 98 |

Both runs with kills were played again on the final client, and had 100% in both columns. No tick was ever skipped or repeated. In the last two rows a phone's token from the old cluster read its query on both.

With 1% of the roads changed, only 57% to 62% of the results were identical, though 99.6% of the matches were shared. So the comparison counts matches, and not equal results.

## What went wrong

The first check of an old release's queries compared the two clusters' counts from `/v1/status`, just after the copy. That count is refreshed on a timer, so it reported 619 missing. The new cluster's is now taken from its list.
The old one's can still be a moment old, so the check is repeated before it fails.

Pausing the whole new cluster for 20 s showed two more faults. One attempt at a silent server takes 10 s, so a change of queries waited that long, and the old cluster's queries started late. And a missed change only set a flag, which
refused the move although `move` had since copied everything. A new cluster's cold start could have set it in any large move.
In the same run now, every result was on time and the move went through. Positions were `unknown` while it was paused.
