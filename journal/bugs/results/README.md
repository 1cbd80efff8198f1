# Bugs: results

Matching, streams and resumes. [The list of areas](../README.md) explains each status.

| Entry | What went wrong | Status |
| --- | --- | --- |
| [result-lost-with-its-holders](result-lost-with-its-holders.md) | A delivered result resumes as `incomplete` once all its holders are gone | open |
| [long-search-never-finishes](long-search-never-finishes.md) | A search that needs many ticks never finishes | open |
| [backlog-held-up-on-a-cold-server](backlog-held-up-on-a-cold-server.md) | A stream's backlog was held up on a server that had just started | partly fixed |
| [resume-in-a-short-stall](resume-in-a-short-stall.md) | A resume got `incomplete` while both holders of a result stalled | partly fixed |
| [cut-off-pair-delivered-with-two-copies](cut-off-pair-delivered-with-two-copies.md) | Two servers that were cut off together delivered results that no third had | fixed |
| [large-events-ended-late-as-exact](large-events-ended-late-as-exact.md) | Large events stayed exact though their writes ended after the deadline | fixed |
| [overtaken-fix-moved-its-vehicle-back](overtaken-fix-moved-its-vehicle-back.md) | An overtaken fix moved its vehicle back | fixed |
| [long-deadline-gave-up-a-tick](long-deadline-gave-up-a-tick.md) | With a deadline of over a tick, a resume got `incomplete` for a result that had been delivered | fixed |
| [names-expired-before-awaited-results](names-expired-before-awaited-results.md) | On the manual clock, names expired before a connected subscriber got its results | fixed |
| [rider-got-its-old-slot](rider-got-its-old-slot.md) | A rider who came back to a hotspot got `exact` lists that lacked the true matches | fixed |
| [trail-layer-was-not-sorted](trail-layer-was-not-sorted.md) | A trail query's `exact` list lacked vehicles that had started on the rider's own spot | fixed |
| [last-stream-admitted-twice](last-stream-admitted-twice.md) | Each server can give out the last place for a stream | fixed |
| [cancelled-ride-got-the-next-riders-results](cancelled-ride-got-the-next-riders-results.md) | A cancelled ride's subscriber got the next rider's results | fixed |
| [cut-off-holders-were-not-awaited](cut-off-holders-were-not-awaited.md) | A resume did not wait for holders that were cut off just before a close | fixed |
| [empty-list-without-shard-and-region](empty-list-without-shard-and-region.md) | A rider whose shard and region were lost together got an empty list | fixed |
| [excused-silence-held-a-resume](excused-silence-held-a-resume.md) | A server that had asked for a longer silence held up a resume | fixed |
| [feed-left-out-forgotten-queries](feed-left-out-forgotten-queries.md) | A feed's old ticks left out ended queries, with nothing marked | fixed |
| [forest-test-limit](forest-test-limit.md) | A test's limit had been set to the figure that the code gave | fixed |
| [keep-alive-inside-an-event](keep-alive-inside-an-event.md) | A keep-alive could land inside a large event | fixed |
| [left-subscribers-kept-their-places](left-subscribers-kept-their-places.md) | Subscribers that had left over HTTP/1.0 still counted | fixed |
| [old-feed-reads-hold-up-resumes](old-feed-reads-hold-up-resumes.md) | Streams that read a large feed from long ago kept a rider's resume stale | fixed |
| [one-trail-query-staled-the-rest](one-trail-query-staled-the-rest.md) | One trail query made a region's other queries stale | fixed |
| [opening-id-after-a-rebooking](opening-id-after-a-rebooking.md) | An opening id gets 404 if its ride was booked again to begin earlier | fixed |
| [opening-id-reached-the-next-rider](opening-id-reached-the-next-rider.md) | A late resume from a stream's opening id reached the id's next rider | fixed |
| [reconnects-starved-a-resume](reconnects-starved-a-resume.md) | Steady reconnects starved an older resume | fixed |
| [resume-waited-for-a-verdict](resume-waited-for-a-verdict.md) | A resume waited for the verdict on a second server | fixed |
| [resumed-feed-looked-up-each-tick](resumed-feed-looked-up-each-tick.md) | A resumed feed passed over all its ended queries once for every tick | fixed |
| [score-over-2-60](score-over-2-60.md) | An exact result left out a vehicle whose score was over 2^60 | fixed |
| [stream-skipped-to-a-replacement](stream-skipped-to-a-replacement.md) | A stream from before a ride's start skipped to its last replacement | fixed |
| [stream-taken-for-idle](stream-taken-for-idle.md) | At the limit of connections, an open stream could be closed as idle | fixed |
