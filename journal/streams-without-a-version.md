# Which query a stream means if it names no version

**Problem.** A stream's request has an id and perhaps a tick. The gateway searched the id's remembered queries for the one that the tick suggested, and refused if two riders were near it. Each fix added a case.
Three faults were still open: [an opening id got 404](bugs/results/opening-id-after-a-rebooking.md), [a resume passed to an earlier rider after a restore](bugs/restores/resume-after-a-restore.md), and so did a feed.
An independent review showed the last on a real server: `exact` results changed their rider, with no `started`.

**Rule.** With no version, a stream or a token reaches only its id's first query. The control state knows which that is, so nothing is searched for.

| The id has had | The request names | Answer |
| --- | --- | --- |
| One query | Anything | That query |
| Several | A tick or an event of the first, or its opening id | The rest of the first, or 204 |
| Several | Anything else, or the first is forgotten | 428 |

**What lost.**

| Option | Against it |
| --- | --- |
| Always serve the first query | A later query's subscriber who forgot the version gets 204, which says that its ride is over. With `from=0` it gets the earlier rider's results. |
| Refuse every request for an id that was used again | The first query's subscriber loses its last ticks, which the third promise owes it |
| Serve a later query if it has the same rider, as before | It holds only while the earlier query is remembered, so the same program would work or fail by the cluster's load |
| Drop the leading zero of an opening id | A stream of a later query that reconnects without its version would be taken for the first one's, and get 204 |

## After a restore

A restored cluster cannot know who had an id after its backup. So it refuses a resume with no version from before its first tick. A feed cannot be refused, since it has no version to give, and it lists every query as `started` at that tick.

**Wrong guesses.**

- We meant to mark every stream. But the Java client ends a query's subscription at a second `started`, also in release 0.6.0, so a restore would have ended every subscription that named its version. Those streams are known to be right, and are not marked.
- We refused every `from` before the first tick. That would refuse `from=0` for ever, also for queries that were added after the restore. Those say `started` anyway.
- "Before its first tick" is not enough on the manual clock, and the entry's own test showed it. There the new cluster begins after the backup's last tick, and goes through the old one's later ticks again. A resume after an event that is still to come is refused.
  Once that tick has been closed again, nothing tells the two histories apart. So there every stream that names a tick and no version begins with all its queries `started`. That costs false alarms, but only in a restored cluster on the manual clock.
- The same refusal on the wall clock would have been wrong. An opening id comes from the clock, which in an outage is ahead of the fixed ticks.

**Cost.** After a restore, a browser with no version and no phone's token must open a new stream. A program that uses an id again for the same rider needs a version where it did not.

**Tests.** `ManualStreamsTest`, `LiveStreamsTest` and `RidesTest`. The fault test now sends requests with no version for later queries, and any that is served is a breach.
