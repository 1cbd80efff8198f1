# Bugs: dual writing

The deleted way to move, in which clients wrote to two clusters. [The list of areas](../README.md) explains each status.

| Entry | What went wrong | Status |
| --- | --- | --- |
| [addition-raced-the-end-of-its-feed](addition-raced-the-end-of-its-feed.md) | In a move, an addition that raced the end of its feed was lost or revived | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [backends-at-different-steps](backends-at-different-steps.md) | In a move, backends that are at different steps can refuse each other | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [change-on-its-way-called-missed](change-on-its-way-called-missed.md) | `moveSubscriptions` called a change missed that was on its way | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [client-repaired-from-a-stale-cluster](client-repaired-from-a-stale-cluster.md) | In a move the client undid other backends' changes, and could not leave a dead cluster | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [clusters-ended-a-query-at-different-ticks](clusters-ended-a-query-at-different-ticks.md) | In a move, listeners got a tick after the last one that `endQuery` returned | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [end-at-the-last-tick-skipped-the-new-cluster](end-at-the-last-tick-skipped-the-new-cluster.md) | In a move, an end that fell on the query's `until_tick` was not made in the new cluster | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [end-returned-an-earlier-querys-tick](end-returned-an-earlier-querys-tick.md) | In a move, `endQuery` returned the last tick of the id's earlier query | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [export-lacked-a-finished-backends-positions](export-lacked-a-finished-backends-positions.md) | In a move, an export lacked the positions of backends that had finished | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [export-stayed-on-the-left-cluster](export-stayed-on-the-left-cluster.md) | The client's export gave empty ticks after a move, and gave up on a tick that was still open | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [failed-change-barred-leaving-0-2-0](failed-change-barred-leaving-0-2-0.md) | One failed change could keep a client from ever finishing a move off 0.2.0 | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [feed-before-the-copy-looked-whole](feed-before-the-copy-looked-whole.md) | After a move, a feed's ticks from before the copy were empty and looked whole | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [feed-could-not-move-off-0-2-0](feed-could-not-move-off-0-2-0.md) | A subscription to a feed could not move off release 0.2.0 | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [finish-passed-over-a-failed-change](finish-passed-over-a-failed-change.md) | `finishMove` passed over a change that had failed in the new cluster | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [finish-refused-over-a-repeated-change](finish-refused-over-a-repeated-change.md) | `finishMove` refused over a change that had been repeated | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [forgotten-query-hid-its-failed-end](forgotten-query-hid-its-failed-end.md) | In a move, a failed end passed once the old cluster had forgotten its query | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [left-query-kept-a-later-one-from-ending](left-query-kept-a-later-one-from-ending.md) | A query that was left in the old cluster kept the same rider's next one from being ended | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [move-copied-nothing-while-queries-changed](move-copied-nothing-while-queries-changed.md) | `move` copied little while queries were changing, and then blamed a client | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [move-could-not-leave-paused-streams](move-could-not-leave-paused-streams.md) | `finishMove` could not leave an old cluster whose streams were paused | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [move-counted-a-busy-cluster](move-counted-a-busy-cluster.md) | `move` from a busy 0.2.0 cluster said Ready with a query missing | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [move-ended-a-short-query-early](move-ended-a-short-query-early.md) | `move` ended a short query early, and blamed its client | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [move-kept-a-copy-that-was-replaced-at-once](move-kept-a-copy-that-was-replaced-at-once.md) | `move` never ended a copy whose original was replaced at once | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [move-miscounted-queries](move-miscounted-queries.md) | move from 0.2.0 said Ready with a query missing | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [move-missed-vehicles](move-missed-vehicles.md) | move said Ready while a vehicle reported only to the old cluster | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [move-record-outlived-the-new-cluster](move-record-outlived-the-new-cluster.md) | `move` trusted the record of an earlier founding of the new cluster | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [move-revived-an-ended-query](move-revived-an-ended-query.md) | Repeating move started an ended query again | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [move-said-unsaved-of-a-saved-position](move-said-unsaved-of-a-saved-position.md) | In a move, `send` said that a position was not saved which the other cluster had saved | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [move-saw-an-old-only-change](move-saw-an-old-only-change.md) | move saw a backend change only the old cluster, and said Ready | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [phone-token-reads-the-next-ride-after-a-move](phone-token-reads-the-next-ride-after-a-move.md) | In the other cluster of a move, an ended ride's token reads the same rider's next query | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [query-of-step-5-lost-in-the-next-move](query-of-step-5-lost-in-the-next-move.md) | A query that was added in step 5 was 404 after the next move | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [reopened-export-gave-empty-ticks](reopened-export-gave-empty-ticks.md) | An export that was opened again in a move gave saved ticks as empty | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [repeated-end-hid-a-failed-addition](repeated-end-hid-a-failed-addition.md) | In a move, a repeated end hid the failed addition that followed it | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [same-body-passed-for-the-copy](same-body-passed-for-the-copy.md) | The same body, added again during a move, passed for a query's copy | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [sender-could-not-finish-a-move](sender-could-not-finish-a-move.md) | A client whose token only sends positions could not finish a move | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [slow-old-cluster-skipped-the-comparison](slow-old-cluster-skipped-the-comparison.md) | One paused server made `moveSubscriptions` skip its comparison | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [stale-status-set-the-moves-tick](stale-status-set-the-moves-tick.md) | After a move, saved ticks were exported as empty if one server was cut off | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [subscription-from-now-failed-in-a-move](subscription-from-now-failed-in-a-move.md) | A subscription from now failed if it got its first tick while it moved | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [subscription-skipped-the-ticks-before-a-copy](subscription-skipped-the-ticks-before-a-copy.md) | After a move, a subscription skipped the ticks before its query was copied | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
| [taken-id-settled-a-failed-addition](taken-id-settled-a-failed-addition.md) | In a move, a 409 from the new cluster settled a failed addition for good | obsolete: [dual-writing-deleted](../../dual-writing-deleted.md) |
