# In a move, backends that are at different steps can refuse each other

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: open. All are refusals that say what to do, and whether anything has changed.

Found by an independent check, by a model that wrote none of the product. [A race with a feed's end](addition-raced-the-end-of-its-feed.md) and [skipped ticks](subscription-skipped-the-ticks-before-a-copy.md), which it also found, are fixed.

| What happens | Test in `MovingQueriesTest`, expected to fail |
| --- | --- |
| An id that a finished backend has freed is 409 to one that has not finished. | `anIdThatAFinishedBackendHasFreedCanBeUsed` |
| An id that was freed in the old cluster alone, by a backend that has abandoned the move or not begun it, is 409 to one that changes both. The addition stands in the old cluster, and can be repeated. | `anIdThatWasFreedAfterAbandoningTheMoveCanBeUsed` |
| A finished backend gets 404 when it ends or follows a `StandingQuery` with a `from_tick` that an unfinished one has added since. | `aFinishedBackendEndsWhatAnUnfinishedOneHasBooked` |
| A client that took no part in the move gets 404 when it ends a `StandingQuery` from before it. Ending by id works. | `aClientOfTheNewClusterAloneEndsAQueryFromBeforeTheMove` |

**Why the 409 stays.** The client sees a query that stands in the old cluster and has ended in the new. A finished backend's end leaves that. So does a backend that has ended the query, has added the same one again, and has
so far reached only the old cluster. To free the id would undo that addition, which is then acknowledged. Taking the id in the new cluster alone would lose it if the move is abandoned.

The other way round, the new cluster's query may be stale, or a finished backend's with the body of one that has ended in the old. To end it could undo that addition. To succeed without it would give the earlier rider's results to whoever reads the new cluster.

**Why the 404 stays.** The cluster does not know the version, and has a query with the same body. That is the copy, or else the same rider's next query after the copy was ended and forgotten. Ending by the body could end the later one. A first tick tells most queries from their successors, but a ride that is cancelled and booked again has the same.

**Not tried.** A copy could store the version of its original, which would tell the two apart. That takes a new field in the API and in the stored queries, and does nothing for a move off an earlier release, whose queries have no versions.
