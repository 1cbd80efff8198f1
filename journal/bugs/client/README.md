# Bugs: the Java client

Sending, subscriptions, repeats and `RideEvidence`. [The list of areas](../README.md) explains each status.

| Entry | What went wrong | Status |
| --- | --- | --- |
| [clock-ahead-ran-away-with-its-ticks](clock-ahead-ran-away-with-its-ticks.md) | `LatestFixes` gave a phone whose clock was ahead ever later ticks | fixed |
| [calls-not-divided-by-bytes](calls-not-divided-by-bytes.md) | `addQueries` and `send` failed with 413 within their limits | fixed |
| [flowing-event-taken-for-silence](flowing-event-taken-for-silence.md) | The Java client took a large event for silence, and its second streams starved the feed | fixed |
| [other-clusters-server-ended-streams](other-clusters-server-ended-streams.md) | With `withCluster`, another cluster's address ended subscriptions and exports | fixed |
| [shard-stream-gave-up-on-a-tick-ahead](shard-stream-gave-up-on-a-tick-ahead.md) | A `ShardStream` failed if its first tick was further ahead than its time for repeats | fixed |
| [slow-tick-doubled-the-feeds](slow-tick-doubled-the-feeds.md) | In a tick that was slow for all, every Java feed opened a second stream | fixed |
| [streams-without-an-event-could-not-move](streams-without-an-event-could-not-move.md) | Streams that had had no event were refused the room that was kept for them | fixed |
| [cancelled-positions-were-repeated](cancelled-positions-were-repeated.md) | `LatestFixes` and `PositionBatcher` repeated cancelled positions | fixed |
| [invalid-fix-kept-a-valid-one-back](invalid-fix-kept-a-valid-one-back.md) | `LatestFixes` dropped a valid fix for a newer one that was invalid | fixed |
| [latest-fixes-after-longer-ticks](latest-fixes-after-longer-ticks.md) | After a restore with longer ticks, `LatestFixes` dropped every fix | fixed |
| [slow-reading-put-the-clock-ahead](slow-reading-put-the-clock-ahead.md) | A slow answer put the clock of `LatestFixes` ahead | fixed |
| [too-old-fix-closed-an-open-tick](too-old-fix-closed-an-open-tick.md) | One fix that was too old made the client take an open tick for closed | fixed |
| [cancelled-batch-was-repeated](cancelled-batch-was-repeated.md) | A cancelled batch was still repeated | fixed |
| [client-calls-never-ended](client-calls-never-ended.md) | Calls of the Java client could wait for ever | fixed |
| [client-took-open-ticks-for-closed](client-took-open-ticks-for-closed.md) | After a restore with longer ticks, the Java client took open ticks for closed | fixed |
| [earlier-end-silenced-the-next-ride](earlier-end-silenced-the-next-ride.md) | Ending an earlier ride ended the subscription to the next | fixed |
| [end-by-id-left-a-delayed-addition](end-by-id-left-a-delayed-addition.md) | `endQuery` returned, and a delayed addition stood for ever | fixed |
| [gap-dropped-from-the-route](gap-dropped-from-the-route.md) | The evidence left out what the rider drove during a gap | fixed |
| [held-changes-made-positions-late](held-changes-made-positions-late.md) | Slow changes of queries made the Java client's positions late | fixed |
| [last-tick-sent-to-the-successor](last-tick-sent-to-the-successor.md) | The client spent the last tick on the successor | fixed |
| [listener-failed-other-batches](listener-failed-other-batches.md) | One caller's listener failed other callers' batches | fixed |
| [listener-got-the-next-rider](listener-got-the-next-rider.md) | A listener was given the results of the next rider who had its query's id | fixed |
| [listeners-froze-the-client](listeners-froze-the-client.md) | On Java 21, listeners that called the client froze it, and one that threw got the same tick for ever | fixed |
| [new-client-took-one-401-as-final](new-client-took-one-401-as-final.md) | A new client took one server's 401 as final | fixed |
| [normal-end-failed-a-subscription](normal-end-failed-a-subscription.md) | With no time for repeats, a query's end failed its subscription | fixed |
| [old-batches-crowded-out-new-ones](old-batches-crowded-out-new-ones.md) | Old batches crowded new ones out of the Java client | fixed |
| [one-end-ended-two-queries](one-end-ended-two-queries.md) | Behind a proxy that repeats, one `endQuery` also ended another backend's later query | fixed |
| [one-servers-401-failed-the-client](one-servers-401-failed-the-client.md) | One server's old tokens failed the Java client's calls | fixed |
| [one-untrusted-server-ended-an-export](one-untrusted-server-ended-an-export.md) | One server with an untrusted certificate failed exports | fixed |
| [one-untrusted-server-ended-client-calls](one-untrusted-server-ended-client-calls.md) | One server with an untrusted certificate ended the client's subscriptions and failed its positions | fixed |
| [refused-change-sends-positions-to-a-standby](refused-change-sends-positions-to-a-standby.md) | A refused change sent the Java client's positions to a hung standby | fixed |
| [refused-token-failed-other-calls](refused-token-failed-other-calls.md) | A refused `useToken` failed other callers' positions and streams | fixed |
| [refused-token-was-kept](refused-token-was-kept.md) | `useToken` kept a token that had been refused | fixed |
| [replacement-returned-the-next-ride](replacement-returned-the-next-ride.md) | Replacing an ended query returned the id's next ride | fixed |
| [result-that-waited-for-the-listener-was-exact](result-that-waited-for-the-listener-was-exact.md) | A result that had waited for a blocked listener was handed over as on time | fixed |
| [send-read-the-callers-arrays](send-read-the-callers-arrays.md) | `send` read the caller's arrays after it had returned | fixed |
| [silence-erased-the-evidence](silence-erased-the-evidence.md) | A rider's long silence erased the evidence | fixed |
| [stale-copy-failed-the-next-change](stale-copy-failed-the-next-change.md) | A delayed copy's conflict made the next change fail | fixed |
| [stale-start-was-a-whole-count](stale-start-was-a-whole-count.md) | `RideEvidence` gave a partial count as the whole after a stale start | fixed |
| [standing-query-taken-for-a-later-one](standing-query-taken-for-a-later-one.md) | The client ended or followed a later query in place of a `StandingQuery` | fixed |
| [subscription-flooded-a-proxy](subscription-flooded-a-proxy.md) | A subscription lengthened a proxy's queue while it waited in it | fixed |
| [thread-for-every-batch](thread-for-every-batch.md) | On Java 17 a dead cluster cost a thread for every batch, and small batches were given up too soon | fixed |
| [urls-path-was-dropped](urls-path-was-dropped.md) | The path of a server's URL was dropped in silence | fixed |
