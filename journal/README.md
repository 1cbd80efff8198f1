# The journal

Each entry records one design decision: the problem, the options with their figures, and what went wrong. An entry is not updated when the code moves on, so its
class names may be old. Where a later one overturns it, it says so at its top. For the product as it is, start with [the architecture](../docs/architecture.md).

## Ten to read first

1. [prediction](prediction.md): why a query touches so few paths.
2. [lower-bounds](lower-bounds.md): why skipping the rest is exact.
3. [bunches](bunches.md): what is done for riders whose phones jump.
4. [regions-and-runs](regions-and-runs.md): why everything is pulled from the log.
5. [partitioning](partitioning.md): why regions are cut by cost.
6. [the-present](the-present.md): why a late tick is given up.
7. [saving-through-faults](saving-through-faults.md): how a position is saved in time.
8. [disk-trust](disk-trust.md): why it stays saved.
9. [two-copies](two-copies.md): how a stream outlives its server.
10. [simulation](simulation.md): how all of that is tested.

## Matching

| Entry | Question | Answer | Still holds? |
| --- | --- | --- | --- |
| [prediction](prediction.md) | How can a query look only at the few paths that may enter its top k? | Plan once an epoch, and let a pair sleep until the floor from its sketch comes due | In part. The turn is now spread: see [spread-turn](spread-turn.md). See also [running-scores](running-scores.md). |
| [lower-bounds](lower-bounds.md) | Which cheap function never exceeds a road distance? | Repaired coordinates place paths, and eight landmarks give the floors | Yes |
| [distance-index](distance-index.md) | How are millions of exact distances read in a tick? | Folded chains, a table for near pairs, and hub labels for the rest | Yes |
| [searching-together](searching-together.md) | Why did the same code sometimes take three times as long? | The compiler boxed vectors. Searching queries together also overlaps their cache misses. | In part. Ticks are no longer amended: see [drafts](drafts.md). |
| [baselines](baselines.md) | Does prediction beat a spatial filter with a router, or a speed limit? | By 6 to 10 times. The speed limit gives wrong answers when positions jump. | Yes |
| [jumps](jumps.md) | What do wild points, parked ties and lonely riders cost? | A special case for each | No. Only the rule for parked ties is left: see [forest](forest.md). |
| [distant-riders](distant-riders.md) | Can a thousand riders be 20 km from all traffic? | Yes, with a frontier of boxes | No. Bundles and the frontier are gone: see [forest](forest.md). |
| [costly-queries](costly-queries.md) | How is one slow search kept from holding up 50,000? | Budgets and tiers | No. Budgets and tiers are gone: see [forest](forest.md). |
| [forest](forest.md) | Can one structure serve every rider that prediction does not suit? | Trees over whole paths, which sleep in clean traffic | No. This forest was replaced: see [bunches](bunches.md). |
| [bunches](bunches.md) | Why are flickering riders so costly? | Landmarks tie falsely between far places, so paths are bunched round exact distances | In part. Loose paths no longer keep traces: see [stays](stays.md). |
| [stays](stays.md) | How little can a leaping path keep? | Its few stays, in place of every tick | In part. The search now runs in the pause: see [shortlists](shortlists.md). |
| [shortlists](shortlists.md) | Can costly riders be ranked before the close? | Yes, for a few places, and a short list proves the result after it. Probes cannot. | Overturned by [one-search](one-search.md) |
| [spread-turn](spread-turn.md) | How is the dear tick of each cycle avoided? | Two keys serve at once for five pauses, and planting takes the other three | Yes |
| [misled-crowds](misled-crowds.md) | What if a district's phones all report one spot? | Riders that leap with a crowd stay in prediction | Yes |
| [tick-roofline](tick-roofline.md) | How far is matching from its limit, and why? | About five times on a quiet machine, spread over many kinds of cache miss | Yes |
| [trail](trail.md) | How is a trail query answered exactly, at no cost to other queries? | The region reads its rider's older places from the shard once, and searches an index that exists only while it is asked | In part: see [trail-rows](trail-rows.md) |
| [evidence](evidence.md) | Who tells a follower from strangers, and how? | The subscriber adds up each vehicle's time in the list, beside the rider's turns | Yes |
| [one-search](one-search.md) | Do shortlists pay for themselves? | Not in total: one search after the close takes a quarter less, for more latency | Yes |
| [running-scores](running-scores.md) | How can an ordinary rider cost less? | Sketches slide with the window, so few paths are read, and those keep exact running scores | Yes |
| [towns](towns.md) | Why did a country cost more than its cities? | Its landmarks were all alike inside a city; each town now has its own | Yes |
| [trail-rows](trail-rows.md) | How does a trail query get near a plain one's cost? | Each junction near the trail gets one row of terms, which all paths share | Yes |
| [fetching](fetching.md) | What bounds each path's upkeep and ordinary riders? | Cache misses, and the instructions between them; little was left to gain | Yes |
| [ledgers](ledgers.md) | Can the forest be halved on five regions? | By a quarter in a city and a third or more in a country: floors in place of most distances, and gates between cities | Yes |
| [packed-labels](packed-labels.md) | How can far distances be cheaper? | Order hubs by the ways that they cover, and pack each in an int | Yes |
| [throngs](throngs.md) | How are thousands of jittering phones on one spot scored? | Running sums for all of them, from the few edges that they share | Yes |
| [moving-throngs](moving-throngs.md) | Why is a jittering spot late on five servers? | Paths that move stay outside the tallies, and riders join too late. A patch awaits a trial on real servers. | No |
| [where-matching-goes](where-matching-goes.md) | Can a quarter come off matching by day? | Not shown. Probes are 9% of it and the profile is flat. Five options are priced, and none is built. | Yes |

## Regions and the tick

| Entry | Question | Answer | Still holds? |
| --- | --- | --- | --- |
| [regions-and-runs](regions-and-runs.md) | How do regions get their paths, and finish a query together? | Everything is pulled from the sealed log, and the rider's region merges | In part. Lost results are no longer computed again, and a joiner no longer rehearses: see [two-copies](two-copies.md) and [forty-regions](forty-regions.md). |
| [handoff](handoff.md) | How does a path change owner with no position lost or doubled? | A region says what it holds, and the reply is a function of that and the log | In part. The store that it describes was replaced: see [store](store.md). Keys and handovers: see [planned-moves](planned-moves.md). |
| [partitioning](partitioning.md) | Should regions be cut by cost, by count or by hash? | By cost, for twice the headroom on 5 servers and five times on 40 | In part. Maps are timed and priced otherwise: see [planned-moves](planned-moves.md). |
| [tick-driver](tick-driver.md) | How is a tick driven, and what may overload cost? | One state machine, which does the cheapest queries first | In part. Backfills, drafts and slices are gone: see [the-present](the-present.md) and [drafts](drafts.md). See also [fair-shares](fair-shares.md). |
| [the-present](the-present.md) | Why did a cluster that fell behind stay behind? | It served the past. Regions now go straight to the newest tick. | Yes |
| [forty-regions](forty-regions.md) | Where does a tick's time go on forty servers? | Regions wait for their own cores, not for each other | In part. Keys and joining have changed: see [planned-moves](planned-moves.md). |
| [planned-moves](planned-moves.md) | How do paths change owner with no result late? | Keys end four ticks early, and regions fetch and warm in the pauses | In part: see [following-a-spot](following-a-spot.md) |
| [sharing-a-spot](sharing-a-spot.md) | Should a spot that is too much for one server be cut, or held by several? | Cut. Sharing saves only cheap probes, and pays upkeep many times. | Yes |
| [drafts](drafts.md) | Is it worth matching a tick before it closes? | It saved 50 ms, and cost a tenth more CPU and twice the stale results | No. Drafts were deleted, as the last section says. |
| [old-maps](old-maps.md) | How do old region maps leave the disks? | Every cut moves each 30 s | Yes |
| [keys-on-every-replica](keys-on-every-replica.md) | How can any replica serve a tick at once? | The leader works out the keys, and the others copy them | Yes |
| [fair-shares](fair-shares.md) | How does one city's overload stay its own? | Tiers by each city's demand over its roads; regions plan while they wait | Partly |
| [following-a-spot](following-a-spot.md) | Can the busiest of forty regions stay within 1.4 times the mean? | Not without raising the mean: stripes lost | Yes |
| [own-results-first](own-results-first.md) | A warm second holder, or a cold takeover? | Cold, after the survivors' own results. A second holder costs a third more and saves little | Yes |
| [stalls](stalls.md) | Why does a stall cost more than its length, and how is a late tick explained? | Followers keyed, and elections failed. Servers tell their steps with their heartbeats. | Yes |
| [a-regions-cores](a-regions-cores.md) | Why do a region's cores idle, and when should searches stop? | Late probes and serial stretches of the pause; five sixths stays | Partly |
| [ten-cities](ten-cities.md) | What makes ten cities late on twenty machines? | Robbed hosts and the start; 99.2% once slow servers drain | Yes |
| [the-cost-of-regions](the-cost-of-regions.md) | Can probes and moves cost less? | Fewer maps and ranges save 5% of the forest's work; tighter limits next to nothing | Yes |
| [the-last-word](the-last-word.md) | How does a seal avoid refusing positions on their way? | It waits up to 100 ms for gateways that promised a word | Yes |
| [probes-first](probes-first.md) | Why does a nearly full tick lose results? | Mostly as a heap grows; else the dearest riders' probes go last and meet plans. Those go earlier, and higher tiers stop at 3/4. | Yes |

## Saving positions

| Entry | Question | Answer | Still holds? |
| --- | --- | --- | --- |
| [consensus](consensus.md) | How is Raft run? | Ratis, over our own transport, with elections started by our failure detector | Yes |
| [disk-trust](disk-trust.md) | How can an emptied or rolled-back disk not undo what was saved? | A replica does not vote until others have said how far the log went | Yes |
| [store](store.md) | Where do 225 ticks of positions live? | In mapped columns, off the heap | In part: see [keys-on-every-replica](keys-on-every-replica.md) |
| [position-log](position-log.md) | How do 1,000 batches a second become few Raft entries? | Slots and relays | In part. Slots and relays are gone; the rules for seals and retention hold: see [rounds](rounds.md). |
| [rounds](rounds.md) | Can one mechanism replace six for batching? | Rounds that adapt to their senders | In part. Rounds are now fixed, and relays are gone: see [saving-through-faults](saving-through-faults.md). |
| [saving-through-faults](saving-through-faults.md) | Why did one shard's fault refuse most positions? | Readiness, relays and replies each tied all shards together | Yes |
| [the-cost-of-the-log](the-cost-of-the-log.md) | What does the log cost, running and restarting? | It follows entries, so there are fewer shards. Replaying early was dropped. | In part. Replicas do replay early, in another way: see [power-cut](power-cut.md). |
| [the-cost-of-a-position](the-cost-of-a-position.md) | How near is saving to its roofline? | Cache misses and the network's bytes set it; the goal is missed | Yes |
| [near-the-roofline](near-the-roofline.md) | What lies between all but matching and its limit? | Mostly waking threads. Pauses, coordinates and small requests got cheaper. | Yes |
| [one-request-a-position](one-request-a-position.md) | Why did a lone sender save ten positions a second? | It waited for rounds, which a quiet gateway skips | Yes |
| [one-senders-flood](one-senders-flood.md) | How is a flood kept from other senders? | A debt for each sender, checked before the body is read | Yes |
| [two-forms](two-forms.md) | What if a request gives one value twice? | An empty form is absent, and forms that disagree are refused | Yes |
| [the-way-in](the-way-in.md) | Can all but matching be halved? | No. A larger young generation and huge pages gain; batched reads and earlier compiling lost. | Yes |
| [a-day-on-four](a-day-on-four.md) | Why did the day collapse with a server down? | A shared disk filled, and short disks fed each other replicas. | Yes |
| [fewer-requests](fewer-requests.md) | Can all but matching be halved? | No: a tenth, mostly by fewer requests. | Yes |
| [names-in-the-log](names-in-the-log.md) | How do replicas agree which name holds a number? | Replicas decide, a name is logged once in 16 ticks, and checkpoints list the refusals | Yes |

## Queries and results

| Entry | Question | Answer | Still holds? |
| --- | --- | --- | --- |
| [query-table](query-table.md) | How do all servers hold 2M queries with no lock? | As one immutable value in five trees | Yes |
| [query-changes](query-changes.md) | How can a delayed copy of a change not undo a later one? | Each change names the version that it saw | Yes |
| [streams](streams.md) | How does a gateway give each stream every tick once? | Claims and a pump | No. This design was replaced; the findings on clients hold: see [delivery](delivery.md). |
| [delivery](delivery.md) | How can one subscriber not cost another? | Each stream is in one state, and past ticks take turns | In part. No stream waits for a backfill now: see [two-copies](two-copies.md). |
| [two-copies](two-copies.md) | What does a resumed stream get after a server is lost? | The copy on a second server, or `incomplete` at once | In part. A result is now copied before it is delivered: see [copy-first](copy-first.md). |
| [copy-first](copy-first.md) | Can a delivered result still be lost? | No: it is copied first | In part. The twin is chosen by zone, room and speed: see [twins](twins.md). |
| [twins](twins.md) | Which server holds the second copy? | One in another zone that has room and is quick | Yes |
| [the-way-out](the-way-out.md) | What does a result cost from its search to its subscriber? | Less time and half the garbage if it stays bytes throughout, but still well over the roofline | In part: see [results-in-parts](results-in-parts.md) |
| [a-crowd-of-resumes](a-crowd-of-resumes.md) | Why do 50,000 resumes make others stale? | They cost 2 ms each, so they are paced | No. The rates are gone: see [handshakes-in-turns](handshakes-in-turns.md). |
| [handshakes-in-turns](handshakes-in-turns.md) | How does a crowd connect without making a sender late? | At full speed, newest first, in turns with open connections | Yes |
| [browsers](browsers.md) | How does a plain `EventSource` outlast a fault? | It gets a stream that ends, never an error | Yes |
| [clients-that-stall](clients-that-stall.md) | What may a client that never reads cost? | Only its share of memory, until another needs it | Yes |
| [client](client.md) | When should the client leave a server? | When it has answered nothing for 200 ms | Yes |
| [map-failover](map-failover.md) | How does the map outlast its server? | It asks three other members | Yes |
| [best-effort](best-effort.md) | What should a rider get while a shard is absent? | The known vehicles, marked `incomplete`; nothing if its own shard is the one | Yes |
| [healing-cuts](healing-cuts.md) | When may a gateway say that a result does not exist? | After waiting from the majority's replies, or when the others have lost the rest too | Yes |
| [results-in-parts](results-in-parts.md) | What does a result cost outside the engine, and when does it leave? | One pass, packed once, sent in parts: 2.5 µs from 4.2. Single streams still cost 34. | Partly |
| [first-query](first-query.md) | What may a change with no version reach? | Only its id's first query. Each id has a packed row for an hour. | Yes |
| [ordered-changes](ordered-changes.md) | How does no redelivery revive a ride? | The id's row keeps the newest `as_of`, and a floor covers what is forgotten | Yes |
| [streams-without-a-version](streams-without-a-version.md) | Which query does a stream mean if it names no version? | Its id's first. A restored cluster refuses an older resume, and marks every query as started. | Yes |
| [names-in-urls](names-in-urls.md) | How does any name pass through a URL? | Strict UTF-8 in the path, or the number with `query_name` | Yes |
| [names-in-results](names-in-results.md) | Where does a result get its names? | At the gateway, from a cache over the shards. A flag from the regions spares numeric fleets every lookup. | Yes |
| [room-for-streams](room-for-streams.md) | Where do a lost server's subscribers go? | The cluster admits only as many new streams as would fit after a loss | Yes |
| [five-replicas](five-replicas.md) | How can two lost servers cost no generation and no result? | Five replicas and three copies of each result, if `init` is told to | Yes |

## Faults, starts and memory

| Entry | Question | Answer | Still holds? |
| --- | --- | --- | --- |
| [heartbeats-and-clocks](heartbeats-and-clocks.md) | How is a death noticed within a tick, and a wrong clock outvoted? | Six neighbours, a lease, and bounds on every peer's clock | In part. The monotonic clock is checked too, and a zone is not waited for: see [slipping-clocks](slipping-clocks.md). |
| [slipping-clocks](slipping-clocks.md) | What if the monotonic clock stops or leaps, or a whole zone falls silent? | Seals and events wait for a round trip. A zone is lost at once. | Yes |
| [draining](draining.md) | How does a slow, full or stopping server cost no more than a dead one? | It compares its waits with the others', and announces what it gives up | Yes |
| [zones](zones.md) | How does a cluster outlive a third of its servers? | A server with no zone is a zone by itself, so one rule places everything | Yes |
| [cold-joiners](cold-joiners.md) | Why did a restart cost more than the stop? | One region with cold code made every costly rider late, so a joiner warms up first | Yes |
| [stuck-replicas](stuck-replicas.md) | Why did some replicas never join, and what does consensus add to a restart? | A full queue dropped a step. Replaying is most of a restart. | Yes |
| [detours](detours.md) | Why were single ticks slow on forty servers? | One link stalled, so overdue calls go through a third server | Yes |
| [frames](frames.md) | What does a server send, and what does that cost? | Frames cost, and bytes hardly do | Yes |
| [recovery](recovery.md) | What was slow after a fault? | A new leader's keys, and backfills | In part. Backfills are gone: see [the-present](the-present.md). See also [keys-on-every-replica](keys-on-every-replica.md). |
| [cold-start](cold-start.md) | Why were 50 ticks stale after a start at full load? | The client fed its own delay, and regions searched late ticks | In part. Drafts and backfills are gone: see [the-present](the-present.md). |
| [warm-up](warm-up.md) | Which of six mechanisms make a start quick? | One warm-up, and no low priority for the compiler | In part. The ahead-of-time cache does win, and is now used: see [quick-start](quick-start.md). |
| [power-cut](power-cut.md) | What limits the return from a power cut? | The compiler | In part. The ahead-of-time cache does win, and is now used: see [quick-start](quick-start.md). |
| [memory-account](memory-account.md) | How is load refused before it kills a server? | One account divides the heap between vehicles and queries | In part. What queries keep is now bounded: see [query-memory](query-memory.md). |
| [query-memory](query-memory.md) | Why did a crowd kill servers that showed room? | Queries kept more than they were charged, so all now share one budget | Yes |
| [quick-start](quick-start.md) | Do a trained cache and compiler directives shorten a start? | Both do, but directives cost more for ever after | Yes |
| [collector](collector.md) | Why were collections slow? | They were the first to touch their pages | In part: see [the-way-in](the-way-in.md) |
| [jvm-flags](jvm-flags.md) | Can small servers compile less? | Yes, with less inlining | In part. The compiler no longer has a low priority: see [warm-up](warm-up.md). |
| [dead-voter](dead-voter.md) | How does a restart stop needing a dead server's word? | Its seat is taken away where the majority stays as large, and given back before it has caught up | Yes |
| [hosting-generations](hosting-generations.md) | How does a server run groups that come and go? | Only a named process begins one, without proof; only the newest of a shard counts | Yes |
| [lease](lease.md) | How can a lost shard be replaced without an operator or a wrong result? | Leases of 30 ticks from the control log, and a new generation after them | Yes |
| [no-choice-between-histories](no-choice-between-histories.md) | How does a cluster go on from a doubtful past? | Under a new name, or not at all: a server that meets another history stops | Yes |
| [consensus-as-state-machines](consensus-as-state-machines.md) | How are proof and repair tested? | As state machines without threads or clocks, which the simulation runs | Yes |
| [a-settled-heap](a-settled-heap.md) | How is the heap kept from growing under load? | The collector adds its free room at the start | Yes |
| [backlog-on-busy-cores](backlog-on-busy-cores.md) | Why is a resumed stream held up after a restart on few cores? | Its worker rested after waiting for a core, and the first collection stops the server. | Partly |
| [refusing-cheaply](refusing-cheaply.md) | How does a full shard tell riders from a flood? | A Bloom filter that follows the query table | Yes |
| [what-a-first-load-compiles](what-a-first-load-compiles.md) | Would a wider warm-up of matching spare the first ticks? | Probably little: the search is a tenth of what one server then compiles. | No |
| [a-heap-full-of-both](a-heap-full-of-both.md) | Does a heap that is full of both queries and positions run out? | Not in runs with small heaps | Yes |

## Running a cluster

| Entry | Question | Answer | Still holds? |
| --- | --- | --- | --- |
| [moving](moving.md) | How does a cluster change its map or release with no gap? | Clients send to both for two windows | Overturned by [dual-writing-deleted](dual-writing-deleted.md) |
| [archive](archive.md) | How are days of positions kept, and an incident's results got back? | Each vehicle's change of speed, deflated; then a running score for every vehicle | Yes |
| [secrets](secrets.md) | How are tokens and certificates replaced with no restart? | Servers follow their files, and commands check before each step | Yes |
| [query-tokens](query-tokens.md) | What can a rider's phone be given? | A signed token for one query | In part. The audit log now has a share for each token: see [secrets](secrets.md). |
| [archive-by-shard](archive-by-shard.md) | How does an archive outlast an absent shard, a restore and a switch? | A stream and a series of files for each shard, and a folder for each cluster | Yes |
| [backups](backups.md) | How does a cluster come back from a backup without choosing between pasts? | As a new cluster, whose servers copy in a file of queries, and whose versions leap 400 days | Yes |
| [dual-writing-deleted](dual-writing-deleted.md) | How does a client follow a move? | It writes once, to the cluster that it guesses to own the tick | Yes |
| [standby](standby.md) | How does a new cluster take over with no tick owned twice? | It copies sealed ticks, and the old control log hands over at a limit beyond its lease | Yes |
| [kafka](kafka.md) | How does a fleet in Kafka get results under its own ids? | Connect plugins, hashed ids, and one topic of names and rides' marks | Partly |
| [a-hole-shows](a-hole-shows.md) | How does a subscriber see that positions have stopped? | Each shard tells every region its tick's count, which rides in the parts' labels | Yes |
| [an-order-that-founds-once](an-order-that-founds-once.md) | How can a job that restarts order a founding safely? | The order names a time, and only processes that were running then obey | Yes |
| [kafka-arrears](kafka-arrears.md) | What does the Kafka sink do with positions that have no outcome yet? | It keeps their offsets as bits, holds the commit back, and reads them again later | Yes |
| [no-force](no-force.md) | How does a deployment survive a lost site without losing acknowledged positions? | One cluster over three sites. Force is deleted, and its old entries only replay. | Yes |
| [archive-names](archive-names.md) | Where does the archive keep names? | In a fifth column of a tick's frame, whole within each file | Yes |
| [kafka-without-state](kafka-without-state.md) | How do the Kafka connectors do without a topic of their own? | Each record has one time, the source writes gap records, and the upgrade runs by itself | Yes |
| [kafka-sink-thread](kafka-sink-thread.md) | How does a Kafka sink keep going when Connect does not call it? | It pauses no partition, and has a thread and a producer of its own | Yes |
| [host-names](host-names.md) | How do servers and the client call a host that Java's URLs and TLS refuse? | Call its address, and check the name in the trust manager | Yes |

## Maps and files

| Entry | Question | Answer | Still holds? |
| --- | --- | --- | --- |
| [edge-ids](edge-ids.md) | How does an edge id outlast a new extract? | It is a hash of the road's two ends | Yes |
| [snapping](snapping.md) | How often does noise put a follower on the wrong road? | Too often, without a bearing or whole tracks | Yes |
| [index-file](index-file.md) | Which file may a server map? | Only a checked copy in its own cache | Yes |
| [misread-files](misread-files.md) | How is a well-formed file in the wrong units noticed? | By a sign for each mistake; speed alone is not enough | Yes |
| [starts](starts.md) | Why does a small replay take seconds? | Each JVM loads and compiles the same classes | In part. A trained cache has replaced the archive of classes: see [quick-start](quick-start.md). |
| [replay](replay.md) | Why is a large replay slow? | Small Raft entries and collector pauses | Yes |
| [map-one-record-a-rider](map-one-record-a-rider.md) | How does the map avoid showing one moment's path under another's time? | One record for each rider, with a tick for each piece | Yes |
| [names-coming-in](names-coming-in.md) | Which text in a request or a file is a name? | Any string but plain digits. In a CSV cell, what programs write for a number stays one. | Yes |

## Testing and measuring

| Entry | Question | Answer | Still holds? |
| --- | --- | --- | --- |
| [simulation](simulation.md) | How are rare races found? | A whole cluster runs in one thread from one seed | Yes |
| [fault-testing](fault-testing.md) | How are the promises checked on real processes? | Record what clients see, and check it afterwards | Yes |
| [promises-and-the-brief](promises-and-the-brief.md) | Where does the manual promise less than the brief, or disagree with itself? | Each of 38 places is fixed, corrected, or shown to be a limit | Yes |
| [loosened-tests](loosened-tests.md) | Is each changed test as strict as before? | Yes, or it was wrong, but for one that the system fails | Yes |
| [tests-under-pauses](tests-under-pauses.md) | Which tests fail when their process stands still? | Three did. Two are mended, and one seems to need many pauses in a row | Yes |
| [leads-in-the-core](leads-in-the-core.md) | Are a waiting swap, a short lease, an uncommitted joint list and a crash just after a founding bugs? | By reading and a few runs, no new ones | Yes |
| [leads-of-the-clients](leads-of-the-clients.md) | Which leads about clients and streams led to no change? | Each is listed with its reason | Yes |
| [promise-check-3](promise-check-3.md) | Does 0.3.0 keep its promises under sick disks, wrong clocks and lost zones? | Nothing was lost or wrong. One hung disk cost eight ticks. | A record |
| [simulator](simulator.md) | How are 2M vehicles driven on one core? | Along six forests of shortest paths | Yes |
| [hard-traffic](hard-traffic.md) | Did the benchmark flatter the product? | Yes: a fixed order, small ids and no flicker | Yes |
| [measuring](measuring.md) | How are `bench`'s figures made true? | By the cluster's clock, and samples chosen afterwards | Yes |
| [scorecard](scorecard.md) | How are builds compared on machines that change speed? | Only in turn, minutes apart | Yes |
| [country-traffic](country-traffic.md) | How does the simulator drive a country? | Each city that the graph holds gets a city's traffic, and the motorways their own | Yes |
| [cost-of-leases-and-a-standby](cost-of-leases-and-a-standby.md) | What do leases, generations and a standby cost the everyday city? | Nothing that three runs can show; a standby is 210 ms behind, and two switches lost nothing | A record |
| [test-lanes](test-lanes.md) | How do an hour's tests run in minutes, with none made late by another? | A JVM for each class, queued on lanes that have their own cores and loopback | Yes |
| [terms](terms.md) | Which words did the code coin, and what are they now? | One script gave classes, identifiers, comments and the manual the field's terms. Its tables translate older entries. | Yes |

## Records of runs

| Entry | Question | Answer | Still holds? |
| --- | --- | --- | --- |
| [baseline](baseline.md) | What did the first working version do? | The city on five servers, with a p99 of 147 ms | A record |
| [one-machine](one-machine.md) | The city on one machine, commit by commit | CPU fell by a quarter, and then by a fifth | A record |
| [five-servers](five-servers.md) | The city on five machines | Every run without faults | A record |
| [scaling](scaling.md) | Why did the first runs on 40 servers collapse? | Packets, and an overload that fed itself | A record |
| [interfaces](interfaces.md) | What does each interface cost, and what does a flood do? | A flood exhausts memory, not a queue | A record |
| [figures-of-c7d8627](figures-of-c7d8627.md) | What did the manual say of speed then? | Figures under easier traffic | A record |
| [fault-matrix](fault-matrix.md) | What did 18 faults cost on forty servers in 0.2.0? | One of them met its goals in full | A record |
| [scorecard-of-0.3.0](scorecard-of-0.3.0.md) | What did each row of the scorecard give in 0.3.0? | Everyday latency fell by two fifths, and a slow disk costs next to nothing. Most other goals were missed. | A record |
| [cost-of-0.4.0](cost-of-0.4.0.md) | What did the fixes of 0.4.0 cost the everyday city? | Nothing that three runs can show | A record |
| [figures-of-the-parts](figures-of-the-parts.md) | What do matching, balance, streams and the baselines measure by themselves? | The tables behind the manual's figures | A record |
| [a-country-on-five](a-country-on-five.md) | Do five servers of 4 cores hold a country? | By night, yes. By day nearly, and the search after the close is the limit | Yes |
| [cost-of-the-fixes-of-0.6.0](cost-of-the-fixes-of-0.6.0.md) | What do the fixes of 0.6.0 cost together? | 2 to 4% more CPU in the median, which is within the noise | A record |
| [last-runs-of-0.6.0](last-runs-of-0.6.0.md) | What did the last runs of 0.6.0 show? | No loss or wrong answer; the fault test fails on delays | A record |
| [check-of-names-and-rides](check-of-names-and-rides.md) | Do names, ordered rides and the first-query rule hold under faults? | No loss or wrong answer was found on real servers | Yes |

## Bugs

Each says who found the bug, how it showed, its cause, the fix with its cost, and the test.

| Entry | What went wrong | Fixed? |
| --- | --- | --- |
| [kafka-redelivery-after-the-upgrade](bug-kafka-redelivery-after-the-upgrade.md) | After the plugin's upgrade, a redelivery revived one ride and ended another | In part |
| [kafka-record-an-hour-back](bug-kafka-record-an-hour-back.md) | A ride's record that was dated over an hour back was dropped | Yes |
| [cancelled-ride-got-the-next-riders-results](bug-cancelled-ride-got-the-next-riders-results.md) | A cancelled ride's subscriber got the next rider's results | Yes |
| [plain-copy-undoes-a-later-change](bug-plain-copy-undoes-a-later-change.md) | A copy of a change that names no version undid a later change | In part |
| [feeds-end-reported-none](bug-feeds-end-reported-none.md) | Ending a feed reported that it had ended no query | Yes |
| [end-by-id-left-a-delayed-addition](bug-end-by-id-left-a-delayed-addition.md) | `endQuery` returned, and a delayed addition stood for ever | Yes |
| [fleet-on-one-point-exhausted-the-heap](bug-fleet-on-one-point-exhausted-the-heap.md) | An admitted fleet on one point exhausted the heap | Yes |
| [one-trail-query-staled-the-rest](bug-one-trail-query-staled-the-rest.md) | One trail query made a region's other queries stale | Yes |
| [resume-in-a-short-stall](bug-resume-in-a-short-stall.md) | A resume got `incomplete` while both holders of a result stalled | In part |
| [empty-list-without-shard-and-region](bug-empty-list-without-shard-and-region.md) | A rider whose shard and region were lost together got an empty list | Yes |
| [flood-with-changing-headers](bug-flood-with-changing-headers.md) | A flood that changed its headers passed the gateway's guard | In part |
| [manual-clock-first-fix](bug-manual-clock-first-fix.md) | One wrong clock could start a manual-clock cluster in another year | In part |
| [two-wrong-clocks-closed-future-ticks](bug-two-wrong-clocks-closed-future-ticks.md) | Two wrong clocks of five closed an hour of future ticks | Yes |
| [unstarted-servers-left-no-twin](bug-unstarted-servers-left-no-twin.md) | With added servers not yet started, one crash made every result incomplete | Yes |
| [returning-server-refused-the-new-members](bug-returning-server-refused-the-new-members.md) | A server that had missed a change of members could not rejoin | Yes |
| [replacement-revived-a-ride](bug-replacement-revived-a-ride.md) | Replacing a query that had ended started it again | Yes |
| [replacement-left-a-gap](bug-replacement-left-a-gap.md) | A replacement with a later start ended the running query at once | Yes |
| [shrunken-fleet-was-one-hole](bug-shrunken-fleet-was-one-hole.md) | After the fleet had shrunk, `incident` called a whole ride a hole | Yes |
| [manual-clock-erased-the-audit-log](bug-manual-clock-erased-the-audit-log.md) | On the manual clock, one wrong clock still erased an audit log | Yes |
| [lossy-server-keeps-its-work](bug-lossy-server-keeps-its-work.md) | A server that lost many packets kept its work | In part |
| [replaced-machine-knocked-out-its-replacement](bug-replaced-machine-knocked-out-its-replacement.md) | A replaced machine that woke kept knocking out its replacement | Yes |
| [replaced-machine-made-a-second-majority](bug-replaced-machine-made-a-second-majority.md) | A replaced machine that woke gave a cut-off server a second majority | Yes |
| [retirement-hung-after-a-handover](bug-retirement-hung-after-a-handover.md) | `retire-server` hung in a cluster that had handed over | Yes |
| [disks-that-go-back-together](bug-disks-that-go-back-together.md) | Disks that go back together pass for a power cut | No |
| [emptied-voter-asked-only-empty-servers](bug-emptied-voter-asked-only-empty-servers.md) | An emptied voter that its group was leaving stalled it for 15 s | Yes |
| [fence-refused-its-leader-in-silence](bug-fence-refused-its-leader-in-silence.md) | A restarted server refused its leader for good | Yes |
| [flipped-vote-erased-a-shard](bug-flipped-vote-erased-a-shard.md) | One flipped bit in a vote erased a shard on all its replicas | Yes |
| [leases-lengthen-outages](bug-leases-lengthen-outages.md) | Leases make two outages dearer | No |
| [lost-stamp-admitted-any-graph](bug-lost-stamp-admitted-any-graph.md) | A server whose stamp was damaged accepted another graph | Yes |
| [majority-waits-after-a-power-cut](bug-majority-waits-after-a-power-cut.md) | A healthy majority does not resume after a power cut | No |
| [renewal-strands-saved-positions](bug-renewal-strands-saved-positions.md) | A new generation left the old one's positions out of reach | In part |
| [renewal-was-put-off](bug-renewal-was-put-off.md) | Long ticks or a changing control leader put off a renewal | Yes |
| [restarts-deleted-a-kept-replica](bug-restarts-deleted-a-kept-replica.md) | A server that stopped to keep its files deleted one when it was restarted | Yes |
| [retirement-stranded-an-old-generation](bug-retirement-stranded-an-old-generation.md) | `retire-server` let go of a server that an old generation needed | Yes |
| [sick-voter-stopped-a-restart](bug-sick-voter-stopped-a-restart.md) | With one full disk of three, a restart of another server stopped the cluster | Yes |
| [too-few-clocks](bug-too-few-clocks.md) | Too few clocks cannot outvote a wrong one | No |
| [woken-voter-called-a-view-undone](bug-woken-voter-called-a-view-undone.md) | A voter that woke from a pause could call a valid view undone | Yes |
| [backlog-held-up-on-a-cold-server](bug-backlog-held-up-on-a-cold-server.md) | A stream's backlog was held up on a server that had just started | In part |
| [pause-then-death-stops-a-majority](bug-pause-then-death-stops-a-majority.md) | A long pause and then a death stop two healthy servers of three | No |
| [sick-disk-then-death-stops-a-majority](bug-sick-disk-then-death-stops-a-majority.md) | A sick disk and then a death stop two healthy servers of three | No |
| [zone-lost-during-a-move](bug-zone-lost-during-a-move.md) | A zone that was lost while a replica moved within it took the shard along | Yes |
| [secret-sent-to-a-named-address](bug-secret-sent-to-a-named-address.md) | A token with only admin was sent the broadest secret | Yes |
| [removed-token-stopped-the-standby](bug-removed-token-stopped-the-standby.md) | Removing the token all stopped a standby | Yes |
| [standby-kept-the-old-authority](bug-standby-kept-the-old-authority.md) | A standby with an https.pem kept the old authority | Yes |
| [standby-heap-on-all-queries](bug-standby-heap-on-all-queries.md) | A standby ran out of heap on queries that its cluster had admitted | Yes |
| [long-standby-urls](bug-long-standby-urls.md) | Claims with long URLs made every server unready | Yes |
| [standby-lost-a-replaced-cluster](bug-standby-lost-a-replaced-cluster.md) | A standby stopped for good once its owner's servers were replaced | Yes |
| [standby-of-a-standby](bug-standby-of-a-standby.md) | A standby of a standby took over without most queries | Yes |
| [shorter-edge-dropped-positions](bug-shorter-edge-dropped-positions.md) | A standby dropped positions, and called its results exact | Yes |
| [two-silent-servers-hid-a-cluster](bug-two-silent-servers-hid-a-cluster.md) | Two silent servers made a standby take their cluster for dead | Yes |
| [hung-zone-at-the-handover](bug-hung-zone-at-the-handover.md) | A zone that hung at a handover cost two windows | Yes |
| [second-owner-after-a-cut](bug-second-owner-after-a-cut.md) | After force, a site that was cut off was a second owner | Yes |
| [rotated-token-made-a-second-owner](bug-rotated-token-made-a-second-owner.md) | A rotated token made a returning site a second owner | Yes |
| [clusters-followed-each-other](bug-clusters-followed-each-other.md) | Two clusters followed each other, and nobody served | Yes |
| [stranded-standby-was-forced](bug-stranded-standby-was-forced.md) | A stranded standby could be forced, and became a second owner | Yes |
| [early-follow-left-a-tick-unowned](bug-early-follow-left-a-tick-unowned.md) | An early --only-follow left the last tick with no owner | Yes |
| [shorter-close-delay-left-a-gap](bug-shorter-close-delay-left-a-gap.md) | A standby with a shorter close delay computed nothing | Yes |
| [switched-but-about-to-hand-over](bug-switched-but-about-to-hand-over.md) | switch said Switched of a cluster that was about to hand over | Yes |
| [first-trail-after-a-switch](bug-first-trail-after-a-switch.md) | A first trail query after a switch was incomplete | Yes |
| [force-loses-what-was-not-copied](bug-force-loses-what-was-not-copied.md) | Force lost changes of queries, and loses positions, that were not copied | In part |
| [successor-lacks-earlier-ticks](bug-successor-lacks-earlier-ticks.md) | A successor gave up the tick before its first, and cannot answer for all earlier ones | In part |
| [standby-miscounted-its-room](bug-standby-miscounted-its-room.md) | A standby stopped copying when queries ran out and others took their room | Yes |
| [last-queries-left-no-owner](bug-last-queries-left-no-owner.md) | Queries that came just before a switch left no cluster serving | Yes |
| [force-hid-copied-ticks](bug-force-hid-copied-ticks.md) | After force, nobody could read the copied ticks | Yes |
| [unready-with-open-ticks](bug-unready-with-open-ticks.md) | The old cluster was unready while its last ticks were open | Yes |
| [export-404-after-a-switch](bug-export-404-after-a-switch.md) | After a switch the Java export said that saved positions were gone | Yes |
| [slow-server-wins-the-control-group](bug-slow-server-wins-the-control-group.md) | A server that restarted slowly could win the control group | Yes |
| [excused-silence-held-a-resume](bug-excused-silence-held-a-resume.md) | A server that had asked for a longer silence held up a resume | Yes |
| [kafka-standbys-close-delay](bug-kafka-standbys-close-delay.md) | The Kafka sink judged positions by the other cluster's close delay | Yes |
| [kafka-one-wrong-clock](bug-kafka-one-wrong-clock.md) | One server's wrong clock made every Kafka position a dead letter | Yes |
| [kafka-skipped-records](bug-kafka-skipped-records.md) | The Kafka sink skipped records, timely ones too, with no dead letter | Yes |
| [kafka-future-timestamp](bug-kafka-future-timestamp.md) | One timestamp in the future kept the Kafka sink late for minutes | Yes |
| [kafka-ride-without-room](bug-kafka-ride-without-room.md) | One ride too many stopped all starts and ends from Kafka | Yes |
| [kafka-unstoppable-task](bug-kafka-unstoppable-task.md) | A Kafka task that waited could not be stopped | Yes |
| [kafka-start-without-brokers](bug-kafka-start-without-brokers.md) | A Kafka task that started in a broker's outage failed for good | Yes |
| [kafka-proxys-404](bug-kafka-proxys-404.md) | A proxy's 404 failed all three Kafka connectors | Yes |
| [kafka-repeated-start-gap](bug-kafka-repeated-start-gap.md) | A repeated start of a Kafka ride skipped ticks | Yes |
| [kafka-revived-ride](bug-kafka-revived-ride.md) | A repeated start revived an ended Kafka ride | Yes |
| [kafka-new-rides-topic](bug-kafka-new-rides-topic.md) | A rides topic that was made anew lost its starts and ends | Yes |
| [kafka-other-tick-length](bug-kafka-other-tick-length.md) | The Kafka source was silent after a restore with another tick length | Yes |
| [kafka-carried-timely-positions](bug-kafka-carried-timely-positions.md) | `carry.late.ms` moved timely positions | Yes |
| [kafka-false-changes](bug-kafka-false-changes.md) | With `only.changes`, a restart of the Kafka source wrote false changes | Yes |
| [kafka-null-as-default](bug-kafka-null-as-default.md) | The Kafka sinks read a null as its schema's default | Yes |
| [kafka-iso-times](bug-kafka-iso-times.md) | The Kafka sinks refused common ISO 8601 times | Yes |
| [kafka-arrears](bug-kafka-arrears.md) | The Kafka sink's arrears gave a wrong outcome, and could stop all shards | Yes |
| [kafka-forgotten-rides](bug-kafka-forgotten-rides.md) | A ride that ended during a long outage of the Kafka source lacked its last records | In part |
| [kafka-state-topic-outage](bug-kafka-state-topic-outage.md) | One Kafka broker's restart stopped the whole fleet's positions | Yes |
| [kafka-state-topic-cut](bug-kafka-state-topic-cut.md) | After the Kafka state topic lost its end, results had wrong keys | Yes |
| [kafka-large-numeric-ids](bug-kafka-large-numeric-ids.md) | With the example's Kafka settings, a large numeric id became another | In part |
| [kafka-carried-is-exact](bug-kafka-carried-is-exact.md) | Results say `exact` of positions that `carry.late.ms` has moved | No |
| [kafka-merged-ids](bug-kafka-merged-ids.md) | Two devices whose ids have one hash became one vehicle | In part |
| [archive-stopped-with-its-first-servers](bug-archive-stopped-with-its-first-servers.md) | The archive stopped in silence once its first servers were replaced | Yes |
| [archive-dropped-the-middle-cluster](bug-archive-dropped-the-middle-cluster.md) | At its second switch, the archive dropped the middle cluster | Yes |
| [wrong-clock-erased-the-archive](bug-wrong-clock-erased-the-archive.md) | A wrong clock on its machine erased the archive | Yes |
| [refused-archive-had-deleted](bug-refused-archive-had-deleted.md) | An archive that was refused had already deleted another cluster's evidence | Yes |
| [archive-files-had-no-checksum](bug-archive-files-had-no-checksum.md) | The archive's small files had no checksum | Yes |
| [incident-forgot-the-old-site](bug-incident-forgot-the-old-site.md) | After a forced switch, `incident` gave the other site's results | Yes |
| [hole-covered-the-whole-ride](bug-hole-covered-the-whole-ride.md) | `incident` named no hole that covered the whole ride | Yes |
| [recurring-holes-paged-nobody](bug-recurring-holes-paged-nobody.md) | Holes that recurred paged nobody | Yes |
| [wrong-clock-erased-the-audit-log](bug-wrong-clock-erased-the-audit-log.md) | One server's wrong clock erased its audit log | Yes |
| [export-left-no-audit-line](bug-export-left-no-audit-line.md) | An export of every rider could leave no audit line | Yes |
| [audit-log-ate-the-reserve](bug-audit-log-ate-the-reserve.md) | The audit log used up the disk's reserve | Yes |
| [reads-without-an-audit-line](bug-reads-without-an-audit-line.md) | A read could lose its audit line, or never get one | In part |
| [backup-overwrote-the-authority](bug-backup-overwrote-the-authority.md) | `backup` overwrote the file of `--ca` | Yes |
| [backup-stopped-at-one-refusal](bug-backup-stopped-at-one-refusal.md) | `backup` stopped at one server's refusal | Yes |
| [commands-took-the-wrong-token](bug-commands-took-the-wrong-token.md) | Without the token `all`, commands took the wrong one | Yes |
| [damaged-backup-was-restored](bug-damaged-backup-was-restored.md) | A backup with a flipped bit restored another rider | Yes |
| [restore-took-rounded-ids](bug-restore-took-rounded-ids.md) | A restore took rounded ids over their text | Yes |
| [restore-file-stayed](bug-restore-file-stayed.md) | `restore.jsonl` stayed on servers in silence | Yes |
| [phone-token-died-with-a-restore](bug-phone-token-died-with-a-restore.md) | After a restore with other ticks, phones were told that their queries had ended | Yes |
| [status-passed-servers-that-refuse](bug-status-passed-servers-that-refuse.md) | `status` exited with 0 while servers refused every client | Yes |
| [found-waited-for-retired-founders](bug-found-waited-for-retired-founders.md) | A repeated `found` waited for ever for retired founders | Yes |
| [computed-order-founds-again](bug-computed-order-founds-again.md) | A job that computes `found --at` founds the cluster again on empty disks | In part |
| [variables-were-misread](bug-variables-were-misread.md) | Variables with several lines, a line end or no value were misread | Yes |
| [empty-file-hid-ticks](bug-empty-file-hid-ticks.md) | An empty file hid ticks that the archive had | Yes |
| [archive-away-at-a-switch](bug-archive-away-at-a-switch.md) | An archive that was away at a switch lost the old cluster's last ticks | Yes |
| [backup-crashed-on-an-added-server](bug-backup-crashed-on-an-added-server.md) | `backup --data` crashed on a young cluster that had added a server | Yes |
| [send-read-the-callers-arrays](bug-send-read-the-callers-arrays.md) | `send` read the caller's arrays after it had returned | Yes |
| [old-batches-crowded-out-new-ones](bug-old-batches-crowded-out-new-ones.md) | Old batches crowded new ones out of the Java client | Yes |
| [listener-failed-other-batches](bug-listener-failed-other-batches.md) | One caller's listener failed other callers' batches | Yes |
| [cancelled-batch-was-repeated](bug-cancelled-batch-was-repeated.md) | A cancelled batch was still repeated | Yes |
| [gap-dropped-from-the-route](bug-gap-dropped-from-the-route.md) | The evidence left out what the rider drove during a gap | Yes |
| [old-fix-saved-as-current](bug-old-fix-saved-as-current.md) | An old fix was saved as current if its time had another form | In part |
| [right-time-refused](bug-right-time-refused.md) | A position was `invalid` for a time that was right | Yes |
| [import-opened-footways](bug-import-opened-footways.md) | The import opened footways and bus traps to cars | Yes |
| [mark-hid-a-column](bug-mark-hid-a-column.md) | A byte-order mark after `sep=` hid a column | Yes |
| [unknown-speed-was-rest](bug-unknown-speed-was-rest.md) | A speed of −1 counted as at rest | Yes |
| [left-subscribers-kept-their-places](bug-left-subscribers-kept-their-places.md) | Subscribers that had left over HTTP/1.0 still counted | Yes |
| [reconnects-starved-a-resume](bug-reconnects-starved-a-resume.md) | Steady reconnects starved an older resume | Yes |
| [streams-exhausted-the-heap](bug-streams-exhausted-the-heap.md) | Streams within the limit exhausted the heap | Yes |
| [map-showed-a-partial-count](bug-map-showed-a-partial-count.md) | The map showed a partial count as the whole | Yes |
| [map-lag-after-a-silence](bug-map-lag-after-a-silence.md) | The map gave a false lag after a rider's silence | Yes |
| [map-kept-old-text](bug-map-kept-old-text.md) | The map kept another rider's id, and misplaced its label | Yes |
| [refused-token-was-kept](bug-refused-token-was-kept.md) | `useToken` kept a token that had been refused | Yes |
| [earlier-end-silenced-the-next-ride](bug-earlier-end-silenced-the-next-ride.md) | Ending an earlier ride ended the subscription to the next | Yes |
| [one-servers-401-failed-the-client](bug-one-servers-401-failed-the-client.md) | One server's old tokens failed the Java client's calls | Yes |
| [normal-end-failed-a-subscription](bug-normal-end-failed-a-subscription.md) | With no time for repeats, a query's end failed its subscription | Yes |
| [empty-tick-was-refused](bug-empty-tick-was-refused.md) | A position with an empty `tick` was refused | Yes |
| [silence-erased-the-evidence](bug-silence-erased-the-evidence.md) | A rider's long silence erased the evidence | Yes |
| [import-kept-a-ferry](bug-import-kept-a-ferry.md) | The import kept a ferry that was also tagged as a road | Yes |
| [add-server-took-the-majority](bug-add-server-took-the-majority.md) | `add-server` stopped a serving cluster, and a refused one stayed in its folder | Yes |
| [added-server-cannot-move](bug-added-server-cannot-move.md) | A grown cluster that was restored on new addresses did not start | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [added-server-raised-the-lost-list](bug-added-server-raised-the-lost-list.md) | A server of a restored cluster made the lost history's members win | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [added-while-retiring](bug-added-while-retiring.md) | `add-server` said "Added" of a server that was retiring | Yes |
| [addition-raced-the-end-of-its-feed](bug-addition-raced-the-end-of-its-feed.md) | In a move, an addition that raced the end of its feed was lost or revived | Yes |
| [alert-silenced-by-one-server](bug-alert-silenced-by-one-server.md) | One restarted server silenced the alert that results had stopped | Yes |
| [archive-across-a-snapshot-restore](bug-archive-across-a-snapshot-restore.md) | After a restore of volume snapshots, `incident` gave another rider's results | Overturned by [archive-by-shard](archive-by-shard.md) |
| [archive-believed-an-old-status](bug-archive-believed-an-old-status.md) | On the manual clock, an old status made an archive answer for ticks from before a restore | Overturned by [archive-by-shard](archive-by-shard.md) |
| [archive-kept-expired-ticks-again](bug-archive-kept-expired-ticks-again.md) | A restarted archive kept expired ticks again | Yes |
| [archive-lost-ended-queries](bug-archive-lost-ended-queries.md) | An archive that was down for 150 ticks lost queries for good | Yes |
| [archive-lost-ticks-while-a-shard-was-away](bug-archive-lost-ticks-while-a-shard-was-away.md) | While one shard was away for over 225 ticks, a running archive lost the other shards' positions | Overturned by [lease](lease.md) |
| [archive-mixed-histories](bug-archive-mixed-histories.md) | An archive mixed clusters and histories, and incident then wrote wrong results | Yes |
| [archive-on-a-full-disk](bug-archive-on-a-full-disk.md) | An archive whose disk had filled never ran again | Yes |
| [archive-stalled-after-an-old-backup](bug-archive-stalled-after-an-old-backup.md) | After an old backup was restored, the archive stalled in silence | Overturned by [archive-by-shard](archive-by-shard.md) |
| [archive-with-a-small-window](bug-archive-with-a-small-window.md) | With a small window, an archive that was away for under 200 ticks lost some | Yes |
| [audit-flood-pushed-out-another-token](bug-audit-flood-pushed-out-another-token.md) | A token that flooded the audit log pushed out another token's lines | Yes |
| [backends-at-different-steps](bug-backends-at-different-steps.md) | In a move, backends that are at different steps can refuse each other | Overturned by [dual-writing-deleted](dual-writing-deleted.md) |
| [backup-did-not-restore](bug-backup-did-not-restore.md) | Backups made as the manual said did not start, or started under another graph | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [bearings-and-datum](bug-bearings-and-datum.md) | Bearings in radians, and positions in another datum, gave exact and wrong results | Yes |
| [blocked-dialler-stayed-ready](bug-blocked-dialler-stayed-ready.md) | A firewall stopped one server's connections to another, and nobody stood aside | Yes |
| [change-on-its-way-called-missed](bug-change-on-its-way-called-missed.md) | `moveSubscriptions` called a change missed that was on its way | Yes |
| [change-waited-for-the-time-without-limit](bug-change-waited-for-the-time-without-limit.md) | A query change waited for the time without a limit | Yes |
| [client-calls-never-ended](bug-client-calls-never-ended.md) | Calls of the Java client could wait for ever | Yes |
| [client-repaired-from-a-stale-cluster](bug-client-repaired-from-a-stale-cluster.md) | In a move the client undid other backends' changes, and could not leave a dead cluster | Yes |
| [clock-leap-fixed-queries-ahead](bug-clock-leap-fixed-queries-ahead.md) | One server's clock leap fixed the whole cluster's queries an hour ahead | Yes |
| [cluster-folder-restored-in-part](bug-cluster-folder-restored-in-part.md) | `cluster` began anew beside the data of a folder that was restored in part | Yes |
| [clusters-ended-a-query-at-different-ticks](bug-clusters-ended-a-query-at-different-ticks.md) | In a move, listeners got a tick after the last one that `endQuery` returned | Overturned by [dual-writing-deleted](dual-writing-deleted.md) |
| [coordinates-waited-for-the-warm-up](bug-coordinates-waited-for-the-warm-up.md) | A ready server with one thread refused timely coordinates as late | Yes |
| [copied-cluster-waited-in-silence](bug-copied-cluster-waited-in-silence.md) | `cluster` did not say that a copied folder needs `accept-loss` | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [counter-leap-hides-a-fork](bug-counter-leap-hides-a-fork.md) | A counter's leap hid a lone founder's fork | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [cuts-that-standing-aside-does-not-mend](bug-cuts-that-standing-aside-does-not-mend.md) | Two kinds of partial cut stopped results, although a working majority could be chosen | Yes |
| [disputed-time-called-positions-early](bug-disputed-time-called-positions-early.md) | A server whose time was disputed called timely positions early | Yes |
| [distant-voter-answered-too-late](bug-distant-voter-answered-too-late.md) | A restarted replica never got its proof from a distant voter | Yes |
| [early-position-during-a-leap](bug-early-position-during-a-leap.md) | A clock that leapt during the check of an early position gave it another outcome | Yes |
| [empty-folder-condemned-disk](bug-empty-folder-condemned-disk.md) | One start on an empty folder made the real disk count as lost | Yes |
| [end-at-the-last-tick-skipped-the-new-cluster](bug-end-at-the-last-tick-skipped-the-new-cluster.md) | In a move, an end that fell on the query's `until_tick` was not made in the new cluster | Yes |
| [end-returned-an-earlier-querys-tick](bug-end-returned-an-earlier-querys-tick.md) | In a move, `endQuery` returned the last tick of the id's earlier query | Yes |
| [ended-riders](bug-ended-riders.md) | Riders of ended queries got past the limit on vehicles | Yes |
| [export-broke-off-at-the-logs-end](bug-export-broke-off-at-the-logs-end.md) | A tick that only some shards had dropped was exported as 200, and broken off | Yes |
| [export-lacked-a-finished-backends-positions](bug-export-lacked-a-finished-backends-positions.md) | In a move, an export lacked the positions of backends that had finished | Yes |
| [export-stayed-on-the-left-cluster](bug-export-stayed-on-the-left-cluster.md) | The client's export gave empty ticks after a move, and gave up on a tick that was still open | Yes |
| [failed-change-barred-leaving-0-2-0](bug-failed-change-barred-leaving-0-2-0.md) | One failed change could keep a client from ever finishing a move off 0.2.0 | Yes |
| [failing-disk-kept-its-replicas](bug-failing-disk-kept-its-replicas.md) | A server whose disk failed outright stayed ready, and kept its dead replicas | Yes |
| [feed-before-the-copy-looked-whole](bug-feed-before-the-copy-looked-whole.md) | After a move, a feed's ticks from before the copy were empty and looked whole | Overturned by [dual-writing-deleted](dual-writing-deleted.md) |
| [feed-could-not-move-off-0-2-0](bug-feed-could-not-move-off-0-2-0.md) | A subscription to a feed could not move off release 0.2.0 | Yes |
| [feed-end-left-a-repeated-query](bug-feed-end-left-a-repeated-query.md) | Ending a feed succeeded, and left a query whose `PUT` had just been repeated | Yes |
| [feed-left-out-forgotten-queries](bug-feed-left-out-forgotten-queries.md) | A feed's old ticks left out ended queries, with nothing marked | Yes |
| [feed-listing-left-out-booked-queries](bug-feed-listing-left-out-booked-queries.md) | A feed's listing left out the queries that were yet to start | Yes |
| [finish-passed-over-a-failed-change](bug-finish-passed-over-a-failed-change.md) | `finishMove` passed over a change that had failed in the new cluster | Yes |
| [finish-refused-over-a-repeated-change](bug-finish-refused-over-a-repeated-change.md) | `finishMove` refused over a change that had been repeated | Yes |
| [forest-test-limit](bug-forest-test-limit.md) | A test's limit had been set to the figure that the code gave | Yes |
| [forgotten-query-hid-its-failed-end](bug-forgotten-query-hid-its-failed-end.md) | In a move, a failed end passed once the old cluster had forgotten its query | Yes |
| [founded-twice](bug-founded-twice.md) | Founders with empty disks founded the cluster again | Yes |
| [founder-rolled-back-just-after-growth](bug-founder-rolled-back-just-after-growth.md) | Servers that lost power just after the growth vouched for a rolled-back founder | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [fresh-configuration-founds](bug-fresh-configuration-founds.md) | A replaced machine with a fresh, writable configuration founded the cluster again | Yes |
| [frozen-machine-calls-early](bug-frozen-machine-calls-early.md) | A machine that had been frozen called timely positions early | Yes |
| [frozen-machine-writes-late-as-exact](bug-frozen-machine-writes-late-as-exact.md) | A machine that is frozen can write a late event as on time | No: a proven limit |
| [full-disk-emptied-votes](bug-full-disk-emptied-votes.md) | Full disks emptied the vote files, and the cluster never started again | Yes |
| [guessing-a-place](bug-guessing-a-place.md) | A token that may only save positions could find any vehicle by guessing | In part: the rest is a proven limit |
| [gzip-ahead-of-results](bug-gzip-ahead-of-results.md) | Refused gzip bodies at one server made every result incomplete | Yes |
| [handover-wedged-a-shard](bug-handover-wedged-a-shard.md) | A handover that failed at once left a shard refusing every position, while all looked well | Yes |
| [held-ticks-outlive-their-queries](bug-held-ticks-outlive-their-queries.md) | While a shard is away, a busy cluster keeps ticks for the archive but forgets their queries | Overturned by [archive-by-shard](archive-by-shard.md) |
| [https-chain-not-reloaded](bug-https-chain-not-reloaded.md) | A mended https.pem with the same leaf was never taken up | Yes |
| [https-ignored-when-listening-everywhere](bug-https-ignored-when-listening-everywhere.md) | A server that listened on every address ignored https.pem for its own host | Yes |
| [hung-disk-fills-the-heap](bug-hung-disk-fills-the-heap.md) | While its disk hung, a server's leaders filled its heap | Yes |
| [hung-disk-trusted-with-results](bug-hung-disk-trusted-with-results.md) | A server whose disk hung was still trusted with copies of results | Yes |
| [hung-voter-called-a-view-undone](bug-hung-voter-called-a-view-undone.md) | A voter that hung through a restart called a valid view undone | Yes |
| [idle-archive-deleted-nothing](bug-idle-archive-deleted-nothing.md) | An archive deleted nothing while the manual clock stood still | Yes |
| [idle-maps-kept-places](bug-idle-maps-kept-places.md) | When traffic stopped, region maps kept a few vehicles' places on disk | Yes, with [old-maps](old-maps.md) |
| [import-misread-the-map](bug-import-misread-the-map.md) | graph import dropped open roads, cut the wrong ones, and retired ids of unchanged roads | Yes |
| [import-replaced-another-graph](bug-import-replaced-another-graph.md) | An import with `--keep-ids-from` replaced another graph unasked | Yes |
| [incident-view-wrong-vehicles](bug-incident-view-wrong-vehicles.md) | The incident view showed the wrong vehicles, and a silent rider as present | Yes |
| [joiner-died-while-fed](bug-joiner-died-while-fed.md) | A server that died while it was fed a replica blocked that leader's moves for good | Yes |
| [joint-voters-vouched](bug-joint-voters-vouched.md) | Voters in the middle of a change vouched for an empty disk | Yes |
| [keep-alive-inside-an-event](bug-keep-alive-inside-an-event.md) | A keep-alive could land inside a large event | Yes |
| [killed-replay-left-servers](bug-killed-replay-left-servers.md) | A killed replay left its servers running | Yes |
| [large-member-id](bug-large-member-id.md) | One request with a large member id ended every server, and every restart | Yes |
| [largest-addition-was-refused](bug-largest-addition-was-refused.md) | The largest valid request to add queries got 503, and a feed's name could be half a character | Yes |
| [largest-part-hid-a-wrong-graph](bug-largest-part-hid-a-wrong-graph.md) | largest-part turned a graph that the checks refuse into one that passes | Yes |
| [leader-outlived-its-followers](bug-leader-outlived-its-followers.md) | A leader that outlived its followers kept their wait from ending | Yes |
| [leaping-probes-undercharged](bug-leaping-probes-undercharged.md) | The probes of riders that leap were charged a third of their size | Yes |
| [ledger-kept-the-wrong-restarts](bug-ledger-kept-the-wrong-restarts.md) | A ledger forgot a restore, and remembered restarts of a lost history | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [left-query-kept-a-later-one-from-ending](bug-left-query-kept-a-later-one-from-ending.md) | A query that was left in the old cluster kept the same rider's next one from being ended | Yes |
| [listener-got-the-next-rider](bug-listener-got-the-next-rider.md) | A listener was given the results of the next rider who had its query's id | Yes |
| [listeners-froze-the-client](bug-listeners-froze-the-client.md) | On Java 21, listeners that called the client froze it, and one that threw got the same tick for ever | Yes |
| [lists-passed-unchecked](bug-lists-passed-unchecked.md) | token list and certificate list said that every server had files which none had | Yes |
| [log-larger-than-the-heap](bug-log-larger-than-the-heap.md) | A server whose saved log does not fit its heap could not start | Yes |
| [lone-founder-rolled-back](bug-lone-founder-rolled-back.md) | A lone founder that is rolled back to before the cluster grew serves alone | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [lone-server-stopped-after-add-server](bug-lone-server-stopped-after-add-server.md) | A cluster of one stopped serving from `add-server` until the new server ran | Yes |
| [long-close-delay-fills-the-heap](bug-long-close-delay-fills-the-heap.md) | With a long close delay, an admitted fleet ran all servers out of heap | Yes |
| [long-close-delay-forgot-rides](bug-long-close-delay-forgot-rides.md) | With a long close delay, a ride was forgotten before its ticks closed | Yes |
| [loops-waited-for-the-disk](bug-loops-waited-for-the-disk.md) | One hung disk stopped a server's loops | Yes |
| [lost-history-resumed-later](bug-lost-history-resumed-later.md) | A lost history that resumed after the restore beat it | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [lost-history-under-a-fast-clock](bug-lost-history-under-a-fast-clock.md) | A lost history that had resumed under a fast clock beat the restore | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [lost-leader-added-again-stays-unready](bug-lost-leader-added-again-stays-unready.md) | A lost history's server that was added again while it worked stayed unready | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [lost-leader-fed-a-restored-server](bug-lost-leader-fed-a-restored-server.md) | A lost history's leader that was added again overwrote a restored server's replica | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [lost-members-win-after-an-addition](bug-lost-members-win-after-an-addition.md) | After going back to volumes from before a move, one addition let the lost members win | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [lost-view-only-in-the-log](bug-lost-view-only-in-the-log.md) | A server without a control replica reported its lost queries only in its log | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [manual-clock-served-ticks-twice](bug-manual-clock-served-ticks-twice.md) | On the manual clock, `incident` gave the lost history for ticks that were served again | Overturned by [archive-by-shard](archive-by-shard.md) |
| [manual-close-forgotten-after-restart](bug-manual-close-forgotten-after-restart.md) | On the manual clock, a position was saved for a tick that had been closed | Yes |
| [map-counted-unknown-ticks](bug-map-counted-unknown-ticks.md) | The live map counted time in the list across unknown ticks | Yes |
| [map-dropped-the-alarm](bug-map-dropped-the-alarm.md) | In an outage the live map dropped a silent rider's alarm | Yes |
| [map-erased-the-last-place](bug-map-erased-the-last-place.md) | The live map erased a silent rider's last place | Yes |
| [map-false-no-server-answers](bug-map-false-no-server-answers.md) | The cluster view said that no server answered while one did | Yes |
| [map-frozen-under-exact](bug-map-frozen-under-exact.md) | The live map stood still under "Exact and on time" | Yes |
| [map-read-the-wrong-minute](bug-map-read-the-wrong-minute.md) | Back from another page, the live map read the wrong minute | Yes |
| [map-showed-another-riders-list](bug-map-showed-another-riders-list.md) | The live map showed one rider's list under another's name | Yes |
| [map-stuck-with-a-full-storage](bug-map-stuck-with-a-full-storage.md) | The map could not change riders once its storage was full | Yes |
| [map-through-changes](bug-map-through-changes.md) | The live map misled after a clock step, a move, a lost right or growth | Yes |
| [members-after-restore](bug-members-after-restore.md) | A restored cluster counted by the members of the history that it had given up | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [move-copied-nothing-while-queries-changed](bug-move-copied-nothing-while-queries-changed.md) | `move` copied little while queries were changing, and then blamed a client | Yes |
| [move-could-not-leave-paused-streams](bug-move-could-not-leave-paused-streams.md) | `finishMove` could not leave an old cluster whose streams were paused | Yes |
| [move-counted-a-busy-cluster](bug-move-counted-a-busy-cluster.md) | `move` from a busy 0.2.0 cluster said Ready with a query missing | Yes |
| [move-ended-a-short-query-early](bug-move-ended-a-short-query-early.md) | `move` ended a short query early, and blamed its client | Yes |
| [move-kept-a-copy-that-was-replaced-at-once](bug-move-kept-a-copy-that-was-replaced-at-once.md) | `move` never ended a copy whose original was replaced at once | Yes |
| [move-miscounted-queries](bug-move-miscounted-queries.md) | move from 0.2.0 said Ready with a query missing | Yes |
| [move-missed-vehicles](bug-move-missed-vehicles.md) | move said Ready while a vehicle reported only to the old cluster | Yes |
| [move-record-outlived-the-new-cluster](bug-move-record-outlived-the-new-cluster.md) | `move` trusted the record of an earlier founding of the new cluster | Yes |
| [move-revived-an-ended-query](bug-move-revived-an-ended-query.md) | Repeating move started an ended query again | Yes |
| [move-said-unsaved-of-a-saved-position](bug-move-said-unsaved-of-a-saved-position.md) | In a move, `send` said that a position was not saved which the other cluster had saved | Yes |
| [move-saw-an-old-only-change](bug-move-saw-an-old-only-change.md) | move saw a backend change only the old cluster, and said Ready | Yes |
| [moved-address-outlives-a-restore](bug-moved-address-outlives-a-restore.md) | A server that was not restored seeks a moved server at its later address | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [network-assumptions](bug-network-assumptions.md) | Three things were wrongly assumed of Vert.x and Netty | Yes |
| [new-archive-after-a-restore](bug-new-archive-after-a-restore.md) | An archive that was first started after a restore gave wrong evidence | Overturned by [archive-by-shard](archive-by-shard.md) |
| [new-csv-checks-locked-data-out](bug-new-csv-checks-locked-data-out.md) | New checks of CSV rows locked an earlier release's data out | Yes |
| [nginx-said-200-with-no-server](bug-nginx-said-200-with-no-server.md) | With no server up, the documented nginx answered 200 to any `fetch` of a stream | Yes |
| [nginx-said-not-saved](bug-nginx-said-not-saved.md) | Behind the documented nginx, positions that were answered "not saved" were saved | Yes |
| [numbers-misread](bug-numbers-misread.md) | Thousands were read as fractions, and ticks with three decimals were dropped | Yes |
| [old-copy-of-a-lone-founder](bug-old-copy-of-a-lone-founder.md) | An old file copy of a lone founder made two whole disks give way | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [old-feed-reads-hold-up-resumes](bug-old-feed-reads-hold-up-resumes.md) | Streams that read a large feed from long ago kept a rider's resume stale | Yes |
| [one-bad-host-puts-others-aside](bug-one-bad-host-puts-others-aside.md) | One host's failing links put three good servers aside | Yes |
| [one-end-ended-two-queries](bug-one-end-ended-two-queries.md) | Behind a proxy that repeats, one `endQuery` also ended another backend's later query | Yes |
| [one-phone-takes-all-streams](bug-one-phone-takes-all-streams.md) | One phone's token could take all of a server's streams | Yes |
| [one-server-feigned-leaderless-shards](bug-one-server-feigned-leaderless-shards.md) | One cut-off server could set off the alert for shards without a leader | Yes |
| [one-token-withheld-anothers-repeats](bug-one-token-withheld-anothers-repeats.md) | One token's conflicts withheld the outcomes of another's honest repeats | Yes |
| [one-untrusted-server-ended-an-export](bug-one-untrusted-server-ended-an-export.md) | One server with an untrusted certificate failed exports | Yes |
| [one-untrusted-server-ended-client-calls](bug-one-untrusted-server-ended-client-calls.md) | One server with an untrusted certificate ended the client's subscriptions and failed its positions | Yes |
| [only-retiring-servers-left](bug-only-retiring-servers-left.md) | With only retiring servers left, a load balancer had nobody | Yes |
| [open-ticks-before-the-first](bug-open-ticks-before-the-first.md) | On the manual clock, ticks before the first named one could fill the heap | Yes |
| [open-ticks-close-replicas](bug-open-ticks-close-replicas.md) | With hundreds of open ticks, a healthy server closed replicas | Yes |
| [opening-replica-hid-its-place](bug-opening-replica-hid-its-place.md) | A replica that was being opened had state, and said that it had applied nothing | Yes |
| [osmnx-lengths-unchecked](bug-osmnx-lengths-unchecked.md) | OSMnx tables passed with lengths in any unit | Yes |
| [osmnx-line-reversed](bug-osmnx-line-reversed.md) | An OSMnx line that ran from v to u was joined to the wrong ends | Yes |
| [osmnx-units-among-winding-streets](bug-osmnx-units-among-winding-streets.md) | An OSMnx table in another unit passed if many of its streets wound | Yes |
| [outputs-overwrote-inputs](bug-outputs-overwrote-inputs.md) | Commands overwrote their inputs, and left half an output | Yes |
| [partly-cut-server-keeps-its-lease](bug-partly-cut-server-keeps-its-lease.md) | A server that kept only its neighbours accepted work for over 3 s | Yes |
| [passing-disk-error-erased-logs](bug-passing-disk-error-erased-logs.md) | A passing disk error let any leader erase a follower's log | Yes |
| [pause-and-restart-with-a-wrong-clock](bug-pause-and-restart-with-a-wrong-clock.md) | With one wrong clock, a pause of one server while the other restarted stopped both | Yes |
| [phone-token-reads-the-next-ride-after-a-move](bug-phone-token-reads-the-next-ride-after-a-move.md) | In the other cluster of a move, an ended ride's token reads the same rider's next query | Overturned by [dual-writing-deleted](dual-writing-deleted.md) |
| [phone-token-revived](bug-phone-token-revived.md) | A deleted query's token worked again when the same ride was booked again | Yes |
| [positions-stayed-on-disk](bug-positions-stayed-on-disk.md) | Positions stayed on a running server's disk for over eight minutes | Yes |
| [proposal-answered-from-a-lost-view](bug-proposal-answered-from-a-lost-view.md) | A starting server could answer a change from a lost control state | Yes |
| [queries-larger-than-the-heap](bug-queries-larger-than-the-heap.md) | A server whose queries did not fit its heap ran out as it started | Yes |
| [query-of-step-5-lost-in-the-next-move](bug-query-of-step-5-lost-in-the-next-move.md) | A query that was added in step 5 was 404 after the next move | Overturned by [dual-writing-deleted](dual-writing-deleted.md) |
| [rations-not-charged](bug-rations-not-charged.md) | Rations of conflicts take heap that nobody has reserved | Yes |
| [ready-with-an-old-view](bug-ready-with-an-old-view.md) | A server was ready, and answered, with an old copy of the control state | Yes |
| [refilled-server-raised-the-lost-list](bug-refilled-server-raised-the-lost-list.md) | A lost server that had been refilled made the lost history's members win | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [refused-addition-started-later](bug-refused-addition-started-later.md) | A delayed copy of an addition that had been refused started its queries | Yes |
| [refused-event-source-audited-as-started](bug-refused-event-source-audited-as-started.md) | A refused `EventSource` was audited as a stream that had started | Yes |
| [region-without-room](bug-region-without-room.md) | An admitted fleet in one district ran the servers out of heap, one after another | Yes |
| [rejecting-cut-was-not-bridged](bug-rejecting-cut-was-not-bridged.md) | A partial cut that turned connections away left a shard leaderless | Yes |
| [reopened-export-gave-empty-ticks](bug-reopened-export-gave-empty-ticks.md) | An export that was opened again in a move gave saved ticks as empty | Yes |
| [repair-hid-a-copy](bug-repair-hid-a-copy.md) | A backup that needed repair passed for the original at its second start | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [repeated-end-hid-a-failed-addition](bug-repeated-end-hid-a-failed-addition.md) | In a move, a repeated end hid the failed addition that followed it | Yes |
| [repeats-far-ahead-fill-the-heap](bug-repeats-far-ahead-fill-the-heap.md) | On the manual clock, repeating one saved batch filled every heap | Yes |
| [replaced-secrets-kept-working](bug-replaced-secrets-kept-working.md) | Removed secrets kept working while the tokens file was broken, blank or missing | Yes |
| [replay-waited-for-itself](bug-replay-waited-for-itself.md) | replay waited for ticks that only its own close would admit | Yes |
| [reply-over-a-message](bug-reply-over-a-message.md) | A region could need more from one shard than a message holds, and probes were not charged | Yes |
| [restart-during-a-restore](bug-restart-during-a-restore.md) | A restart during the restore of a rolling backup left the cluster waiting | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [restore-condemned-good-disks](bug-restore-condemned-good-disks.md) | After a restore, the next power cut condemned the restored disks | Yes |
| [restored-cluster-gave-a-version-again](bug-restored-cluster-gave-a-version-again.md) | A restored cluster gave an `added_version` out again, to another rider's query | Yes |
| [result-that-waited-for-the-listener-was-exact](bug-result-that-waited-for-the-listener-was-exact.md) | A result that had waited for a blocked listener was handed over as on time | Yes |
| [resumed-feed-looked-up-each-tick](bug-resumed-feed-looked-up-each-tick.md) | A resumed feed passed over all its ended queries once for every tick | Yes |
| [resumes-exhaust-heap](bug-resumes-exhaust-heap.md) | Twelve resumes of a large feed ran a server out of heap | Yes |
| [retire-server-early-or-never](bug-retire-server-early-or-never.md) | `retire-server` returned early or never, and `set-zones` could return early | Yes |
| [retired-founders-awaited](bug-retired-founders-awaited.md) | A server with an empty disk waited for founders that had retired | Yes |
| [retired-server-took-over](bug-retired-server-took-over.md) | A retired server that came back from its backup took over the running cluster | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [retirement-took-the-majority](bug-retirement-took-the-majority.md) | Retiring a live server could take the majority away | Yes |
| [retirement-waited-for-a-dead-server](bug-retirement-waited-for-a-dead-server.md) | `retire-server` never returned while another dead server was no control voter | Yes |
| [rolled-back-disk](bug-rolled-back-disk.md) | A rolled-back volume voted, and acknowledged data was lost | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [rolled-back-founder-grew-again](bug-rolled-back-founder-grew-again.md) | A rolled-back founder that was given a new server joined two histories | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [rolling-restart-piles-up](bug-rolling-restart-piles-up.md) | A rolling restart by the manual piled the whole city on the last server | Yes |
| [same-body-passed-for-the-copy](bug-same-body-passed-for-the-copy.md) | The same body, added again during a move, passed for a query's copy | Overturned by [dual-writing-deleted](dual-writing-deleted.md) |
| [score-over-2-60](bug-score-over-2-60.md) | An exact result left out a vehicle whose score was over 2^60 | Yes |
| [second-founding-served-on](bug-second-founding-served-on.md) | A second founding served on after it had met the first | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [sender-could-not-finish-a-move](bug-sender-could-not-finish-a-move.md) | A client whose token only sends positions could not finish a move | Yes |
| [servers-added-after-the-backup](bug-servers-added-after-the-backup.md) | Servers that were added after a backup ran a second cluster, or split the restored one | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [set-zones-returned-early](bug-set-zones-returned-early.md) | `set-zones` returned while replicas were still to move | Yes |
| [set-zones-waited-for-a-dead-server](bug-set-zones-waited-for-a-dead-server.md) | `set-zones` waited for a dead server without end | Yes |
| [short-export-replayed](bug-short-export-replayed.md) | An export that was too short replayed as exact | Yes |
| [slow-link-keeps-its-region](bug-slow-link-keeps-its-region.md) | A server with a very slow link kept its region for a few ticks | Yes |
| [slow-old-cluster-skipped-the-comparison](bug-slow-old-cluster-skipped-the-comparison.md) | One paused server made `moveSubscriptions` skip its comparison | Overturned by [dual-writing-deleted](dual-writing-deleted.md) |
| [snapshots-from-before-a-move](bug-snapshots-from-before-a-move.md) | Volumes from before a move lost their members to the history that they undid | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [snapshots-joined-histories](bug-snapshots-joined-histories.md) | A restore of volume snapshots without one server joined two histories | Yes |
| [sole-voter-unfenced](bug-sole-voter-unfenced.md) | A replica that took itself for the sole voter led without a fence | Yes |
| [stale-status-set-the-moves-tick](bug-stale-status-set-the-moves-tick.md) | After a move, saved ticks were exported as empty if one server was cut off | Yes |
| [stale-view-after-restore](bug-stale-view-after-restore.md) | A server that ran through a restore kept the lost queries | Overturned by [no-choice-between-histories](no-choice-between-histories.md) |
| [standing-query-taken-for-a-later-one](bug-standing-query-taken-for-a-later-one.md) | The client ended or followed a later query in place of a `StandingQuery` | Yes |
| [start-without-tokens-file](bug-start-without-tokens-file.md) | A secured server that started without `tokens.json` needed no token | Yes |
| [status-names-vehicles](bug-status-names-vehicles.md) | The status gave any token some vehicles and their exact places | Yes |
| [stop-leaves-a-shard-without-majority](bug-stop-leaves-a-shard-without-majority.md) | A stopping server left at once although its shard's other replica was down | Yes |
| [stream-held-up-in-seed-90209](bug-stream-held-up-in-seed-90209.md) | One server's slow start excused the control leader's slow disk | Yes |
| [stream-taken-for-idle](bug-stream-taken-for-idle.md) | At the limit of connections, an open stream could be closed as idle | Yes |
| [subscription-from-now-failed-in-a-move](bug-subscription-from-now-failed-in-a-move.md) | A subscription from now failed if it got its first tick while it moved | Yes |
| [subscription-skipped-the-ticks-before-a-copy](bug-subscription-skipped-the-ticks-before-a-copy.md) | After a move, a subscription skipped the ticks before its query was copied | Yes |
| [taken-id-settled-a-failed-addition](bug-taken-id-settled-a-failed-addition.md) | In a move, a 409 from the new cluster settled a failed addition for good | Yes |
| [terms-leapt-alike](bug-terms-leapt-alike.md) | After a restore, a group's term could be one that it had used before | Yes |
| [thread-for-every-batch](bug-thread-for-every-batch.md) | On Java 17 a dead cluster cost a thread for every batch, and small batches were given up too soon | Yes |
| [token-names-share-a-ration](bug-token-names-share-a-ration.md) | Two tokens could share a ration of conflicts | Yes |
| [truncation-and-closing](bug-truncation-and-closing.md) | A truncated log was not synced, and closing a replica could hang | Yes |
| [two-add-servers-lose-keys](bug-two-add-servers-lose-keys.md) | Of two `add-server` commands at once, the refused one deleted the other's keys | Yes |
| [two-servers-disputed-an-allowed-skew](bug-two-servers-disputed-an-allowed-skew.md) | Two servers whose clocks differed by less than the allowed 250 ms never served | Yes |
| [two-zones-cut-apart](bug-two-zones-cut-apart.md) | A broken link between two zones made every result stale until it was mended | Yes |
| [unknown-voter-refused](bug-unknown-voter-refused.md) | A replica with an old list of voters refused the only possible leader | Yes |
| [unreadable-scratch-page](bug-unreadable-scratch-page.md) | A scratch page that could not be read was not taken for damage | Yes |
| [upgrade-moved-positions-to-other-roads](bug-upgrade-moved-positions-to-other-roads.md) | An upgrade moved saved positions to other roads, if an OSMnx line ran from v to u | Yes |
| [upgraded-queries-shared-a-version](bug-upgraded-queries-shared-a-version.md) | After an upgrade, one added version named two riders' queries | Yes |
| [waiting-exports-take-all-connections](bug-waiting-exports-take-all-connections.md) | Exports of a future tick took every connection of a server | Yes |
| [warm-up-exhausts-heap](bug-warm-up-exhausts-heap.md) | The warm-up exhausted a heap that the server had just accepted | Yes |
| [working-voter-dropped-for-a-dead-one](bug-working-voter-dropped-for-a-dead-one.md) | A working voter was dropped while a dead one was kept | Yes |
| [zeros-hid-ids-from-the-audit-log](bug-zeros-hid-ids-from-the-audit-log.md) | Zeros before an id hid from the audit log what was read | Yes |
| [carpool-lanes-left-out](bug-carpool-lanes-left-out.md) | Carpool lanes were left out of an import | Yes |
| [two-processes-one-folder](bug-two-processes-one-folder.md) | What Ratis and the JDK were trusted to do | Yes |
| [seat-never-given-back](bug-seat-never-given-back.md) | A leader that could never give a seat back | Yes |
| [two-owners-after-force](bug-two-owners-after-force.md) | Two owners after a takeover by force | Yes |
| [one-of-two-vouched-for-itself](bug-one-of-two-vouched-for-itself.md) | One voter of two vouched for itself | Yes |
| [former-voters-proved-a-snapshot](bug-former-voters-proved-a-snapshot.md) | Former voters proved a snapshot | Yes |
| [last-tick-sent-to-the-successor](bug-last-tick-sent-to-the-successor.md) | The client spent the last tick on the successor | Yes |
| [resume-waited-for-a-verdict](bug-resume-waited-for-a-verdict.md) | A resume waited for the verdict on a second server | Yes |
| [leaving-voter-took-itself-for-a-stranger](bug-leaving-voter-took-itself-for-a-stranger.md) | An emptied voter took itself for a stranger | Yes |
| [upgrade-needed-the-same-public-certificate](bug-upgrade-needed-the-same-public-certificate.md) | A standby followed 0.5.0 only with the very same public certificate | Yes |
| [refusal-taken-for-silence](bug-refusal-taken-for-silence.md) | A release by force took a standby's refusal, or one server's lost route, for silence | Yes |
| [lost-route-stopped-the-lease](bug-lost-route-stopped-the-lease.md) | One standby server's lost route stopped the owner | Yes |
| [standby-gave-up-ticks-silently](bug-standby-gave-up-ticks-silently.md) | A standby gave up ticks, and neither status nor force said so | Yes |
| [lost-route-stops-the-copies](bug-lost-route-stops-the-copies.md) | One server's lost route kept a standby from being whole | Yes |
| [no-way-back-without-tls](bug-no-way-back-without-tls.md) | With tokens and no TLS there was no way back | Yes |
| [feeds-end-refused-another-feeds-addition](bug-feeds-end-refused-another-feeds-addition.md) | Ending one feed refused an addition to another | Yes |
| [damaged-replica-keeps-positions](bug-damaged-replica-keeps-positions.md) | A closed replica's files keep positions for over five minutes | No |
| [results-locate-strangers](bug-results-locate-strangers.md) | Scores and a trail's lags say where strangers are | No |
| [kafka-expired-start-superseded](bug-kafka-expired-start-superseded.md) | An expired start superseded a ride's valid records | Yes |
| [refused-replacement-took-effect](bug-refused-replacement-took-effect.md) | A refused replacement took effect later | Yes |
| [archive-away-for-two-switches](bug-archive-away-for-two-switches.md) | An archive that was away for two switches missed ticks | Yes |
| [urls-path-was-dropped](bug-urls-path-was-dropped.md) | The path of a server's URL was dropped in silence | Yes |
| [run-out-query-was-replaced](bug-run-out-query-was-replaced.md) | Replacing a query that had run out gave 200 if the body was its own | Yes |
| [second-replacement-left-a-gap](bug-second-replacement-left-a-gap.md) | A second replacement within one tick left a ride without results | Yes |
| [stale-copy-failed-the-next-change](bug-stale-copy-failed-the-next-change.md) | A delayed copy's conflict made the next change fail | Yes |
| [nginx-full-queue-stopped-browsers](bug-nginx-full-queue-stopped-browsers.md) | A full queue in the manual's nginx stopped a browser's stream for good | Yes |
| [subscription-flooded-a-proxy](bug-subscription-flooded-a-proxy.md) | A subscription lengthened a proxy's queue while it waited in it | Yes |
| [new-client-took-one-401-as-final](bug-new-client-took-one-401-as-final.md) | A new client took one server's 401 as final | Yes |
| [refused-token-failed-other-calls](bug-refused-token-failed-other-calls.md) | A refused `useToken` failed other callers' positions and streams | Yes |
| [kafka-deleted-state-topic](bug-kafka-deleted-state-topic.md) | A deleted Kafka state topic stopped the whole fleet's positions | Yes |
| [kafka-deleted-offsets](bug-kafka-deleted-offsets.md) | Deleting a worker's offsets made the Kafka source write every result again | Yes |
| [stale-start-was-a-whole-count](bug-stale-start-was-a-whole-count.md) | `RideEvidence` gave a partial count as the whole after a stale start | Yes |
| [replacement-returned-the-next-ride](bug-replacement-returned-the-next-ride.md) | Replacing an ended query returned the id's next ride | Yes |
| [map-left-its-query](bug-map-left-its-query.md) | After a mistyped token, the map left its query for eight hours | Yes |
| [audit-files-dated-in-reverse](bug-audit-files-dated-in-reverse.md) | Audit files that were dated late came out in reverse order | Yes |
| [backup-took-a-replaced-site](bug-backup-took-a-replaced-site.md) | `backup` took the queries of a site that had been replaced | Yes |
| [replaced-site-withheld-its-queries](bug-replaced-site-withheld-its-queries.md) | A replaced site never gave the archive its last queries | Yes |
| [archive-silent-beside-a-replaced-site](bug-archive-silent-beside-a-replaced-site.md) | An archive raised no alarm beside a replaced site | Yes |
| [incident-refused-a-watched-outage](bug-incident-refused-a-watched-outage.md) | `incident` refused an outage that the archive had watched | Yes |
| [incident-refused-held-ticks](bug-incident-refused-held-ticks.md) | `incident` refused ticks that a successor had held | Yes |
| [partial-incident-across-force](bug-partial-incident-across-force.md) | `incident --partial` refused a ride across a forced switch | Yes |
| [minority-confirmed-its-own-time](bug-minority-confirmed-its-own-time.md) | Two wrong clocks of five confirmed each other | Yes |
| [restart-adopted-a-wrong-time](bug-restart-adopted-a-wrong-time.md) | A server that restarted adopted the time that it had disputed | Yes |
| [moved-audit-file-swallowed-lines](bug-moved-audit-file-swallowed-lines.md) | An audit file that was moved away swallowed later lines | Yes |
| [token-for-paths-without-a-line](bug-token-for-paths-without-a-line.md) | A token for paths was given out without an audit line | Yes |
| [standby-followed-a-second-founding](bug-standby-followed-a-second-founding.md) | A standby dropped its queries when its owner was founded again | Yes |
| [two-new-authorities](bug-two-new-authorities.md) | Replacing the authority in both clusters stopped the owner | Yes |
| [off-map-position-at-the-handover](bug-off-map-position-at-the-handover.md) | A position on a removed road, just before a handover, costs two windows | No |
| [backup-overlooked-a-force](bug-backup-overlooked-a-force.md) | A backup of a forced standby's folders lacked its own changes | Yes |
| [stream-skipped-to-a-replacement](bug-stream-skipped-to-a-replacement.md) | A stream from before a ride's start skipped to its last replacement | Yes |
| [replaced-machine-was-forgotten](bug-replaced-machine-was-forgotten.md) | After a rolling restart, a replaced machine that woke made a second majority again | Yes |
| [leap-accepts-an-early-position](bug-leap-accepts-an-early-position.md) | A server whose clock had just leapt accepted an early position | Yes |
| [kafka-slightly-slow-task-goes-to-the-end](bug-kafka-slightly-slow-task-goes-to-the-end.md) | A Kafka task that was a little too slow passed over whole ticks | Yes |
| [held-changes-made-positions-late](bug-held-changes-made-positions-late.md) | Slow changes of queries made the Java client's positions late | Yes |
| [map-took-a-proxys-404-for-the-end](bug-map-took-a-proxys-404-for-the-end.md) | The map took a proxy's 404 for the end of its query | Yes |
| [kafka-ride-took-another-feeds-query](bug-kafka-ride-took-another-feeds-query.md) | A Kafka ride replaced or ended another feed's query | Yes |
| [kafka-reset-skipped-new-records](bug-kafka-reset-skipped-new-records.md) | With `auto.offset.reset=latest`, the Kafka sink could skip records uncounted | Yes |
| [kafka-state-refused-a-clock-ahead](bug-kafka-state-refused-a-clock-ahead.md) | The Kafka state topic refused a worker whose clock was ahead | Yes |
| [kafka-send-waited-for-metadata](bug-kafka-send-waited-for-metadata.md) | While the state topic's brokers were away, one new device stopped the whole fleet's positions | Yes |
| [standby-from-another-authority](bug-standby-from-another-authority.md) | `init --standby-of` made a standby that its owner would refuse | Yes |
| [failed-allow-force-hid-its-outcome](bug-failed-allow-force-hid-its-outcome.md) | A failed `switch --allow-force` did not say that it may still take effect | Yes |
| [long-number-spoiled-its-batch](bug-long-number-spoiled-its-batch.md) | A number of over 1,000 digits spoiled its whole batch | Yes |
| [moved-audit-folder-lost-lines](bug-moved-audit-folder-lost-lines.md) | Moving the audit folder lost each token's next lines | Yes |
| [kafka-remade-state-topic-hid-names](bug-kafka-remade-state-topic-hid-names.md) | After the state topic was made again, results named devices by numbers | Yes |
| [kafka-refused-start-cancels-an-end](bug-kafka-refused-start-cancels-an-end.md) | A refused Kafka start cancelled another feed's end | Yes |
| [refused-change-sends-positions-to-a-standby](bug-refused-change-sends-positions-to-a-standby.md) | A refused change sent the Java client's positions to a hung standby | Yes |
| [replaying-replica-tied-with-a-newcomer](bug-replaying-replica-tied-with-a-newcomer.md) | A replica that was replaying could be elected before one that had only just started | Yes |
| [archive-stopped-reading-folders](bug-archive-stopped-reading-folders.md) | Once one cluster's folder was gone, the archive read no other's tokens | Yes |
| [archive-forgot-a-standbys-servers](bug-archive-forgot-a-standbys-servers.md) | The archive forgot a standby's new servers, and missed a forced switch | Yes |
| [cut-off-holders-were-not-awaited](bug-cut-off-holders-were-not-awaited.md) | A resume did not wait for holders that were cut off just before a close | Yes |
| [kafka-slow-task-stayed-late](bug-kafka-slow-task-stayed-late.md) | A Kafka task that was a little too slow saved nothing at all | Yes |
| [allowed-skew-and-a-lost-zone](bug-allowed-skew-and-a-lost-zone.md) | Six servers with an allowed skew can stop when a zone dies | No |
| [new-leader-skipped-the-joint-voters](bug-new-leader-skipped-the-joint-voters.md) | A leader that was elected during a swap gave its group two histories | Yes |
| [polls-filled-the-audit-room](bug-polls-filled-the-audit-room.md) | A standby's polls could fill its room in the audit log | Yes |
| [client-took-open-ticks-for-closed](bug-client-took-open-ticks-for-closed.md) | After a restore with longer ticks, the Java client took open ticks for closed | Yes |
| [even-cluster-disputed-an-allowed-skew](bug-even-cluster-disputed-an-allowed-skew.md) | One of four servers refused work at an allowed skew | Yes |
| [two-seeds-blamed-the-system](bug-two-seeds-blamed-the-system.md) | Two seeds failed through faults of the simulation | Yes |
| [long-search-never-finishes](bug-long-search-never-finishes.md) | A search that needs more than a tick never finishes | No |
| [crash-in-a-swap-left-no-leader](bug-crash-in-a-swap-left-no-leader.md) | One crash while a replica moved left its shard without a leader | Yes |
| [kafka-any-429-was-no-room](bug-kafka-any-429-was-no-room.md) | A proxy's 429 made Kafka starts dead letters | Yes |
| [kafka-order-across-partitions](bug-kafka-order-across-partitions.md) | A ride's later record was lost if it was in another partition | Yes |
| [kafka-old-track-stopped-the-sink](bug-kafka-old-track-stopped-the-sink.md) | One device's old track stopped the Kafka sink | Yes |
| [kafka-state-topic-with-defaults](bug-kafka-state-topic-with-defaults.md) | A deleted Kafka state topic came back without its settings | Yes |
| [kafka-write-only-state-topic](bug-kafka-write-only-state-topic.md) | The Kafka positions sink failed if it could only write the state topic | Yes |
| [kafka-refused-time-counted-later](bug-kafka-refused-time-counted-later.md) | A ride's record that was too far ahead counted when it came again | Yes |
| [kafka-redelivery-after-an-end-over-http](bug-kafka-redelivery-after-an-end-over-http.md) | A redelivered start revived a ride that had been ended over HTTP | In part |
| [old-site-forgot-the-force](bug-old-site-forgot-the-force.md) | An old site forgot that its standby had taken over, and could be released | Yes |
| [half-enlisted-standby-was-forced](bug-half-enlisted-standby-was-forced.md) | A standby was forced though it lacked acknowledged queries | Yes |
| [export-hung-at-a-replaced-site](bug-export-hung-at-a-replaced-site.md) | An export hung at a site that was replaced by force | Yes |
| [backup-refused-a-returning-owner](bug-backup-refused-a-returning-owner.md) | `backup` refused an owner that had just returned | Yes |
| [force-undoes-a-change-that-was-shown](bug-force-undoes-a-change-that-was-shown.md) | Force undoes an unacknowledged change that was shown, or keeps part of a batch | In part |
| [resume-after-a-restore](bug-resume-after-a-restore.md) | After a restore, a resume with no version passes to the id's previous rider | No |
| [opening-id-reached-the-next-rider](bug-opening-id-reached-the-next-rider.md) | A late resume from a stream's opening id reached the id's next rider | Yes |
| [opening-id-after-a-rebooking](bug-opening-id-after-a-rebooking.md) | An opening id gets 404 if its ride was booked again to begin earlier | No |
| [feed-resumed-decades-back](bug-feed-resumed-decades-back.md) | After a restore with shorter ticks, a resumed feed was empty for hours | Yes |
| [old-folder-changed-a-restored-cluster](bug-old-folder-changed-a-restored-cluster.md) | An old folder could change the servers of a restored cluster | In part |
| [elected-leaver-blocks-elections](bug-elected-leaver-blocks-elections.md) | A leaver that is elected, and then cut off, can leave its group without a leader | In part |
| [kafka-refused-start-ran-later](bug-kafka-refused-start-ran-later.md) | A refused Kafka start ran when it was delivered again | Yes |
| [kafka-quiet-task-missed-a-deletion](bug-kafka-quiet-task-missed-a-deletion.md) | A quiet Kafka task did not notice that the state topic was deleted | Yes |
| [kafka-carried-every-second-position](bug-kafka-carried-every-second-position.md) | `carry.late.ms` carried only every second position | Yes |
| [archive-needed-a-removed-ca-file](bug-archive-needed-a-removed-ca-file.md) | Once a cluster's folder was gone, the archive exited at its next new address | Yes |
| [archive-kept-to-a-refused-token](bug-archive-kept-to-a-refused-token.md) | The archive kept to a refused token, though another folder had a good one | Yes |
| [audit-lines-lost-on-their-own-volume](bug-audit-lines-lost-on-their-own-volume.md) | On a volume of their own, audit lines did not wait for room | Yes |
| [partial-incident-between-owners](bug-partial-incident-between-owners.md) | `incident --partial` refused a range that begins between two owners | Yes |
| [joiner-voted-before-its-ledger-was-saved](bug-joiner-voted-before-its-ledger-was-saved.md) | A new replica got its vote before its ledger said that it had caught up | Yes |
| [empty-server-was-seated](bug-empty-server-was-seated.md) | A server with no replica was seated at once, and one lost disk then stopped the group | In part |
| [restarted-leaver-never-stood](bug-restarted-leaver-never-stood.md) | A leaver that restarted with the only joint voters never stood | Yes |
| [kafka-second-outage-lost-open-ticks](bug-kafka-second-outage-lost-open-ticks.md) | After a second outage, a fast Kafka task passed over every open tick | In part |
| [kafka-idle-task-had-no-marks](bug-kafka-idle-task-had-no-marks.md) | A restarted, idle Kafka rides task could not refill a deleted state topic | In part |
| [kafka-start-in-the-ends-millisecond](bug-kafka-start-in-the-ends-millisecond.md) | A Kafka start that followed its id's end by under a millisecond was dropped | Yes |
| [kafka-transaction-expired](bug-kafka-transaction-expired.md) | With exactly-once support, an outage of the results topic fails the Kafka source | No |
| [kafka-dead-letter-topic-away](bug-kafka-dead-letter-topic-away.md) | While the dead-letter topic is away, one refused record stops a Kafka sink | No |
| [kafka-many-wrong-clocks](bug-kafka-many-wrong-clocks.md) | Many devices with wrong clocks hold a Kafka task's offsets back without end | No |
| [kafka-hash-refusal-undone](bug-kafka-hash-refusal-undone.md) | A Kafka start that was refused for its id's hash can run when it is delivered again | No |
| [archive-took-an-outage-for-a-refusal](bug-archive-took-an-outage-for-a-refusal.md) | The archive exited in an outage, for an old folder's revoked token | Yes |
| [archive-dropped-a-standby-for-its-address](bug-archive-dropped-a-standby-for-its-address.md) | The archive dropped a standby whose given address another cluster had taken | In part |
| [stranded-standby-was-said-to-follow](bug-stranded-standby-was-said-to-follow.md) | `switch --only-follow` reported success for a stranded standby | Yes |
| [force-forgot-recent-ends](bug-force-forgot-recent-ends.md) | A forced standby forgot recent ends, and took a delayed copy for a new change | In part |
| [init-took-an-owners-folder-for-a-standby](bug-init-took-an-owners-folder-for-a-standby.md) | `init --standby-of` took an old owner's folder for a standby's | Yes |
| [backup-of-an-unfed-successor-was-empty](bug-backup-of-an-unfed-successor-was-empty.md) | `backup --data` of a successor that was given nothing replaced a good backup with an empty one | Yes |
| [rotation-shut-out-the-archive](bug-rotation-shut-out-the-archive.md) | Rotating `all` shut the archive out until the servers had the file | In part |
| [seed-820834-waited-for-a-third-voter](bug-seed-820834-waited-for-a-third-voter.md) | In one seed streams waited for a third voter, while a restarted server said that it was ready | The model's fault is; the wait is open |
| [restarted-server-says-ready](bug-restarted-server-says-ready.md) | A server that restarts at once says that it is ready while it waits for another's word | No |
| [rolling-restart-costs-ticks](bug-rolling-restart-costs-ticks.md) | A rolling restart or a lost zone costs stale ticks | No |
| [second-standby-took-unlike-ticks-for-alike](bug-second-standby-took-unlike-ticks-for-alike.md) | A second standby answered a third cluster's ticks with its own window | In part |
| [archive-asked-reused-hosts-with-an-old-token](bug-archive-asked-reused-hosts-with-an-old-token.md) | On reused hosts, the archive asked the new cluster only with a retired folder's token | In part |
| [kafka-old-mark-ties-with-an-end](bug-kafka-old-mark-ties-with-an-end.md) | After the plugin's upgrade, a redelivery ends a ride that began in the millisecond of its id's last end | No |
| [kafka-second-broker-outage](bug-kafka-second-broker-outage.md) | After a second outage of the broker, a fast Kafka task passes over open ticks | No |
| [way-back-took-unlike-copies-for-alike](bug-way-back-took-unlike-copies-for-alike.md) | After the way back, a cluster takes its old copies of another window for alike | No |
| [old-folder-passes-at-a-survivor](bug-old-folder-passes-at-a-survivor.md) | An old folder changes a restored cluster if one old server still runs | No |
| [map-false-figures](bug-map-false-figures.md) | The map's ages, routes and loads were false in six ways | Yes |
| [kafka-unreadable-bearing](bug-kafka-unreadable-bearing.md) | The Kafka sink dropped a bearing that it could not read | Yes |
| [wrong-fix-saved](bug-wrong-fix-saved.md) | An older fix, or one that disowned itself, was saved | Yes |
| [csv-columns-misread](bug-csv-columns-misread.md) | Row names and joined files shifted a CSV file's columns, and a pipe hung its reader | Yes |
| [ordinary-clients-refused](bug-ordinary-clients-refused.md) | Half-closed checks, large cookies and other collectors were refused | Yes |
| [kafka-end-loses-a-tie-across-partitions](bug-kafka-end-loses-a-tie-across-partitions.md) | Offsets of different partitions decide between a ride's start and end | No |
| [last-stream-admitted-twice](bug-last-stream-admitted-twice.md) | Each server can give out the last place for a stream | No |
