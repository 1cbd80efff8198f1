# Bugs: queries

Adding, replacing and ending queries and feeds. [The list of areas](../README.md) explains each status.

| Entry | What went wrong | Status |
| --- | --- | --- |
| [late-copy-turns-away-the-next-change](late-copy-turns-away-the-next-change.md) | A late copy of a `PUT` without `unchanged_since` makes the next change fail with 412 | limit |
| [queued-change-undid-a-put](queued-change-undid-a-put.md) | A queue's older start and end undid a confirmed `PUT` that had no time | fixed |
| [restore-dated-additions-back](restore-dated-additions-back.md) | After a restore, an older change could undo a query that had been added with no time | fixed |
| [backlog-of-one-ride-stalled-all](backlog-of-one-ride-stalled-all.md) | A backlog of changes to one ride stalled every rider's results | fixed |
| [end-in-another-epoch-was-superseded](end-in-another-epoch-was-superseded.md) | An end whose time had another epoch was called superseded | fixed |
| [listing-could-not-be-posted-back](listing-could-not-be-posted-back.md) | A listing could not be posted back once a query had been replaced | fixed |
| [name-of-a-repeat-was-not-stored](name-of-a-repeat-was-not-stored.md) | A query that was added by number did not take the name of a repeat | fixed |
| [older-start-revived-after-an-end-without-a-time](older-start-revived-after-an-end-without-a-time.md) | An older start revived a ride that had been ended with no time | fixed |
| [passed-until-tick-was-applied](passed-until-tick-was-applied.md) | A last tick that had long passed was applied, and ended the ride | fixed |
| [time-switched-off-the-version](time-switched-off-the-version.md) | A time switched off the version beside it | fixed |
| [upgrade-replayed-a-refused-change](upgrade-replayed-a-refused-change.md) | An upgrade replayed a refused change, and lost the confirmed one | fixed |
| [refused-addition-blocked-an-end](refused-addition-blocked-an-end.md) | A late copy of an addition with no version made the next end fail with 412 | fixed |
| [tie-of-two-partitions-goes-by-arrival](tie-of-two-partitions-goes-by-arrival.md) | Three changes of one id and time, in two partitions, end or start a ride by their order of arrival | fixed |
| [feed-end-left-a-repeated-query](feed-end-left-a-repeated-query.md) | Ending a feed succeeded, and left a query whose `PUT` had just been repeated | fixed |
| [feed-listing-left-out-booked-queries](feed-listing-left-out-booked-queries.md) | A feed's listing left out the queries that were yet to start | fixed |
| [feeds-end-refused-another-feeds-addition](feeds-end-refused-another-feeds-addition.md) | Ending one feed refused an addition to another | fixed |
| [feeds-end-reported-none](feeds-end-reported-none.md) | Ending a feed reported that it had ended no query | fixed |
| [largest-addition-was-refused](largest-addition-was-refused.md) | The largest valid request to add queries got 503, and a feed's name could be half a character | fixed |
| [long-close-delay-forgot-rides](long-close-delay-forgot-rides.md) | With a long close delay, a ride was forgotten before its ticks closed | fixed |
| [plain-copy-undoes-a-later-change](plain-copy-undoes-a-later-change.md) | A copy of a change that names no version undid a later change | fixed |
| [refused-addition-started-later](refused-addition-started-later.md) | A delayed copy of an addition that had been refused started its queries | fixed |
| [refused-replacement-took-effect](refused-replacement-took-effect.md) | A refused replacement took effect later | fixed |
| [replacement-left-a-gap](replacement-left-a-gap.md) | A replacement with a later start ended the running query at once | fixed |
| [replacement-revived-a-ride](replacement-revived-a-ride.md) | Replacing a query that had ended started it again | fixed |
| [run-out-query-was-replaced](run-out-query-was-replaced.md) | Replacing a query that had run out gave 200 if the body was its own | fixed |
| [second-replacement-left-a-gap](second-replacement-left-a-gap.md) | A second replacement within one tick left a ride without results | fixed |
| [upgraded-queries-shared-a-version](upgraded-queries-shared-a-version.md) | After an upgrade, one added version named two riders' queries | fixed |
