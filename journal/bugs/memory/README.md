# Bugs: memory and overload

Exhausted heaps, admission and floods. [The list of areas](../README.md) explains each status.

| Entry | What went wrong | Status |
| --- | --- | --- |
| [slow-reader-holds-the-room](slow-reader-holds-the-room.md) | One slow reader of a large feed makes other feeds late | partly fixed |
| [crowded-region-leaves-queries-out](crowded-region-leaves-queries-out.md) | A region with several times its share of the queries leaves some out | partly fixed |
| [timed-fixes-stopped-a-shard](timed-fixes-stopped-a-shard.md) | With a long close delay, admitted vehicles' fix times stopped a shard | fixed |
| [flood-with-changing-headers](flood-with-changing-headers.md) | A flood that changed its headers passed the gateway's guard | fixed |
| [admitted-trails-never-answered](admitted-trails-never-answered.md) | With a long window, admitted trail queries were never answered | fixed |
| [feeds-with-long-names-exhausted-the-heap](feeds-with-long-names-exhausted-the-heap.md) | Reading admitted feeds with long names ran a majority out of heap | fixed |
| [resharding-took-back-room](resharding-took-back-room.md) | A resharding took back a quarter of the room, and vehicles were refused | fixed |
| [ended-riders](ended-riders.md) | Riders of ended queries got past the limit on vehicles | fixed |
| [fleet-on-one-point-exhausted-the-heap](fleet-on-one-point-exhausted-the-heap.md) | An admitted fleet on one point exhausted the heap | fixed |
| [gzip-ahead-of-results](gzip-ahead-of-results.md) | Refused gzip bodies at one server made every result incomplete | fixed |
| [hung-disk-fills-the-heap](hung-disk-fills-the-heap.md) | While its disk hung, a server's leaders filled its heap | fixed |
| [leaping-probes-undercharged](leaping-probes-undercharged.md) | The probes of riders that leap were charged a third of their size | fixed |
| [log-larger-than-the-heap](log-larger-than-the-heap.md) | A server whose saved log does not fit its heap could not start | fixed |
| [long-close-delay-fills-the-heap](long-close-delay-fills-the-heap.md) | With a long close delay, an admitted fleet ran all servers out of heap | fixed |
| [open-ticks-before-the-first](open-ticks-before-the-first.md) | On the manual clock, ticks before the first named one could fill the heap | fixed |
| [queries-larger-than-the-heap](queries-larger-than-the-heap.md) | A server whose queries did not fit its heap ran out as it started | fixed |
| [rations-not-charged](rations-not-charged.md) | Rations of conflicts take heap that nobody has reserved | fixed |
| [region-without-room](region-without-room.md) | An admitted fleet in one district ran the servers out of heap, one after another | fixed |
| [repeats-far-ahead-fill-the-heap](repeats-far-ahead-fill-the-heap.md) | On the manual clock, repeating one saved batch filled every heap | fixed |
| [reply-over-a-message](reply-over-a-message.md) | A region could need more from one shard than a message holds, and probes were not charged | fixed |
| [resumes-exhaust-heap](resumes-exhaust-heap.md) | Twelve resumes of a large feed ran a server out of heap | fixed |
| [streams-exhausted-the-heap](streams-exhausted-the-heap.md) | Streams within the limit exhausted the heap | fixed |
| [waiting-exports-take-all-connections](waiting-exports-take-all-connections.md) | Exports of a future tick took every connection of a server | fixed |
| [warm-up-exhausts-heap](warm-up-exhausts-heap.md) | The warm-up exhausted a heap that the server had just accepted | fixed |
