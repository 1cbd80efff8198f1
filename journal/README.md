# The journal

Each entry records one design decision: the problem, the options with their figures, and what went wrong. An entry is not updated when the code moves on, so its
class names may be old. Where a later one overturns it, it says so at its top. For the product as it is, start with [the architecture](../docs/architecture.md).

The [bugs](bugs/README.md) are sorted by area, each with its status. The [records of runs](runs/README.md) have their own index.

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
| [moving-throngs](moving-throngs.md) | Why is a jittering spot late on five servers? | Paths that move stay outside the tallies, and riders join too late. Its patch lost. | No: see [a-cheaper-spot](a-cheaper-spot.md) |
| [where-matching-goes](where-matching-goes.md) | Can a quarter come off matching by day? | Not shown. Probes are 9% of it and the profile is flat. Five options are priced, and none is built. | Yes |
| [a-quarter-off-matching](a-quarter-off-matching.md) | Can a third come off matching by day? | About a quarter did: unwrapped sketches for far riders, adopting clusters, and one search for all of a rider's queries. Paths cannot sleep, and even flicker stands in the way. | |
| [a-cheaper-spot](a-cheaper-spot.md) | What makes work uneven, and a hot spot late? | The spot's own surges, not the balancer. One table of distances for all ticks and riders cuts its worst tick sixfold on five regions. Forty still miss. | |

## Regions and the tick

| Entry | Question | Answer | Still holds? |
| --- | --- | --- | --- |
| [regions-and-runs](regions-and-runs.md) | How do regions get their paths, and finish a query together? | Everything is pulled from the sealed log, and the rider's region merges | In part. Lost results are no longer computed again, and a joiner no longer rehearses: see [two-copies](two-copies.md) and [forty-regions](forty-regions.md). |
| [handoff](handoff.md) | How does a path change owner with no position lost or doubled? | A region says what it holds, and the reply is a function of that and the log | In part. The store that it describes was replaced: see [store](store.md). Keys and handovers: see [planned-moves](planned-moves.md). |
| [partitioning](partitioning.md) | Should regions be cut by cost, by count or by hash? | By cost, for twice the headroom on 5 servers and five times on 40 | In part. Maps are timed and priced otherwise: see [planned-moves](planned-moves.md). |
| [tick-driver](tick-driver.md) | How is a tick driven, and what may overload cost? | One state machine, which does the cheapest queries first | In part. Backfills, drafts and slices are gone: see [the-present](the-present.md) and [drafts](drafts.md). See also [fair-shares](fair-shares.md). |
| [when-searches-stop](when-searches-stop.md) | When does an overloaded region stop, and who pays for the turn when it has no pause? | As soon as delivery is measured to need; its searches, a share in each tick | Yes |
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
| [a-regions-cores](a-regions-cores.md) | Why do a region's cores idle, and when should searches stop? | Late probes and serial stretches of the pause; five sixths stays | In part: see [when-searches-stop](when-searches-stop.md) |
| [ten-cities](ten-cities.md) | What makes ten cities late on twenty machines? | Robbed hosts and the start; 99.2% once slow servers drain | In part: see [shares-by-time](shares-by-time.md) |
| [the-cost-of-regions](the-cost-of-regions.md) | Can probes and moves cost less? | Fewer maps and ranges save 5% of the forest's work; tighter limits next to nothing | Yes |
| [the-last-word](the-last-word.md) | How does a seal avoid refusing positions on their way? | It waits up to 100 ms for gateways that promised a word | Yes |
| [probes-first](probes-first.md) | Why does a nearly full tick lose results? | Mostly as a heap grows; else the dearest riders' probes go last and meet plans. Those go earlier, and higher tiers stop at 3/4. | Yes |
| [compiling-after-a-fault](compiling-after-a-fault.md) | Why is the covering team slow just after a fault? | Most likely the compiler. A lower priority helped only servers of one core, and is a patch | |
| [founding-a-team](founding-a-team.md) | Why did founding a team cost results? | Pauses copied into untouched heap | |
| [covered-teams](covered-teams.md) | Why did a fault in one team cost the other results? | A covered team waits for its server, and duplicates go last | |
| [teams](teams.md) | Can spare servers make a stall cost nothing? | Teams that form and merge by time and memory: 0.11 ticks lost to pauses, against 1.95 | |
| [shares-by-time](shares-by-time.md) | How do drains, maps and teams keep from making a busy cluster worse? | A slow server gets less, and its region leaves only for servers with time. A quicker planner lost. | Yes |
| [cheaper-heirs](cheaper-heirs.md) | What does a lost zone cost its heirs? | Mostly the forest's rebuild and a lock. Arrivals now join the serving tree. Separate machines still lose over three ticks. | Yes |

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
| [the-wire](the-wire.md) | What does a position cost in bytes, frames and CPU, and do large messages hold up small ones? | 0.67 µs, five times its limit and flat. Bulk must be paced where it is made. | Yes |
| [one-request-a-position](one-request-a-position.md) | Why did a lone sender save ten positions a second? | It waited for rounds, which a quiet gateway skips | Yes |
| [one-senders-flood](one-senders-flood.md) | How is a flood kept from other senders? | A debt for each sender, checked before the body is read | Yes |
| [two-forms](two-forms.md) | What if a request gives one value twice? | An empty form is absent, and forms that disagree are refused | Yes |
| [the-way-in](the-way-in.md) | Can all but matching be halved? | No. A larger young generation and huge pages gain; batched reads and earlier compiling lost. | Yes |
| [a-day-on-four](a-day-on-four.md) | Why did the day collapse with a server down? | A shared disk filled, and short disks fed each other replicas. | Yes |
| [fewer-requests](fewer-requests.md) | Can all but matching be halved? | No: a tenth, mostly by fewer requests. | Yes |
| [direct-writes](direct-writes.md) | What is left of a position's cost at the day's size? | About 0.7 µs, under half of it by the position. Direct writes and patched columns take off 3%, and an eighth of the bytes. | But for direct writes |
| [kafka-as-a-peer](kafka-as-a-peer.md) | What does the same position cost Kafka? | About the same, with a record for each | Yes |
| [names-in-the-log](names-in-the-log.md) | How do replicas agree which name holds a number? | Replicas decide, a name is logged once in 16 ticks, and checkpoints list the refusals | Yes |
| [fixes-as-they-come](fixes-as-they-come.md) | Which tick does a phone's late fix get? | The earliest open one that its vehicle has free, after any that are left for overtaken fixes | |
| [overtaken-uploads](overtaken-uploads.md) | Can the default paths count uploads that overtake each other? | The Kafka sink does, by a hold of 4 s. A request with no tick cannot pass 83%. | |
| [small-json-requests](small-json-requests.md) | Can JSON with names cost under 1.5 times what binary batches do? | From 100 fixes a request it costs 1.3 to 1.8 times, and at 10 over twice. Names in results stand in the way, and at 10 the kernel and TLS. | |
| [hedged-positions](hedged-positions.md) | How are positions saved that a stalling gateway holds? | The client copies what is unanswered 40 ms before the close | |
| [resharding](resharding.md) | How does a cluster that has grown get more shards? | A whole new layout copies three windows of ticks, and takes over past every lease; exports keep the founding division | |
| [fix-times-in-the-log](fix-times-in-the-log.md) | How does no vehicle move back to an older fix? | Its shard keeps each fix's time, and refuses one that is out of order | Yes |
| [fix-times-across-groups](fix-times-across-groups.md) | How does a repeat find a fix that an earlier group saved? | The gateway asks that group too | Yes |
| [safe-steps](safe-steps.md) | How is every change of voters safe by itself? | One rule of zones for each step, and one place for which long operations may overlap | Yes |
| [one-reader-of-fixes](one-reader-of-fixes.md) | How do HTTP, files and Kafka come to the same verdicts? | One reader judges a fix and one an id, at the doors and not in the stored types | Yes |
| [one-clock-of-expiry](one-clock-of-expiry.md) | When do positions, generations and layouts expire? | By the count of fixed ticks, in which an outage is one | Yes |

## Queries and results

| Entry | Question | Answer | Still holds? |
| --- | --- | --- | --- |
| [query-table](query-table.md) | How do all servers hold 2M queries with no lock? | As one immutable value in five trees | Yes |
| [query-changes](query-changes.md) | How can a delayed copy of a change not undo a later one? | Each change names the version that it saw | In part. A change with no version has another rule: see [first-query](first-query.md). |
| [streams](streams.md) | How does a gateway give each stream every tick once? | Claims and a pump | No. This design was replaced; the findings on clients hold: see [delivery](delivery.md). |
| [delivery](delivery.md) | How can one subscriber not cost another? | Each stream is in one state, and past ticks take turns | In part. No stream waits for a backfill now: see [two-copies](two-copies.md). |
| [two-copies](two-copies.md) | What does a resumed stream get after a server is lost? | The copy on a second server, or `incomplete` at once | In part. A result is now copied before it is delivered: see [copy-first](copy-first.md). |
| [copy-first](copy-first.md) | Can a delivered result still be lost? | No: it is copied first | In part. The twin is chosen by zone, room and speed: see [twins](twins.md). |
| [twins](twins.md) | Which server holds the second copy? | One in another zone that has room and is quick | In part: see [the-bytes-of-a-result](the-bytes-of-a-result.md) |
| [the-way-out](the-way-out.md) | What does a result cost from its search to its subscriber? | Less time and half the garbage if it stays bytes throughout, but still well over the roofline | In part: see [results-in-parts](results-in-parts.md) |
| [a-crowd-of-resumes](a-crowd-of-resumes.md) | Why do 50,000 resumes make others stale? | They cost 2 ms each, so they are paced | No. The rates are gone: see [handshakes-in-turns](handshakes-in-turns.md). |
| [handshakes-in-turns](handshakes-in-turns.md) | How does a crowd connect without making a sender late? | At full speed, newest first, in turns with open connections | Partly: see [a-lost-servers-streams](a-lost-servers-streams.md) |
| [browsers](browsers.md) | How does a plain `EventSource` outlast a fault? | It gets a stream that ends, never an error | Yes |
| [clients-that-stall](clients-that-stall.md) | What may a client that never reads cost? | Only its share of memory, until another needs it | Yes |
| [client](client.md) | When should the client leave a server? | When it has answered nothing for 200 ms | Yes |
| [map-failover](map-failover.md) | How does the map outlast its server? | It asks three other members | Yes |
| [best-effort](best-effort.md) | What should a rider get while a shard is absent? | The known vehicles, marked `incomplete`; nothing if its own shard is the one | Yes |
| [healing-cuts](healing-cuts.md) | When may a gateway say that a result does not exist? | After waiting from the majority's replies, or when the others have lost the rest too | Yes |
| [results-in-parts](results-in-parts.md) | What does a result cost outside the engine, and when does it leave? | One pass, packed once, sent in parts: 2.5 µs from 4.2. Single streams still cost 34. | Partly |
| [first-query](first-query.md) | What may a change with no version reach? | Only its id's first query. Each id has a packed row for an hour. | Yes |
| [ordered-changes](ordered-changes.md) | How does no redelivery revive a ride? | The id's row keeps the newest `as_of`, and a floor covers what is forgotten | Yes |
| [plain-end-and-a-held-start](plain-end-and-a-held-start.md) | Must a repeated plain end cancel a held start? | No: it would not have ended it in order either | Yes |
| [second-streams](second-streams.md) | When does a subscription open a second stream? | Not while bytes arrive, and only a few at a time | Yes |
| [judging-the-last-slice](judging-the-last-slice.md) | When is a large event late? | At its last slice | Yes |
| [room-for-events](room-for-events.md) | How do events fit the heap, whatever their names? | One room, granted by bytes before anything is made | Yes |
| [streams-without-a-version](streams-without-a-version.md) | Which query does a stream mean if it names no version? | Its id's first. A restored cluster refuses an older resume, and marks every query as started. | Yes |
| [names-in-urls](names-in-urls.md) | How does any name pass through a URL? | Strict UTF-8 in the path, or the number with `query_name` | Yes |
| [names-in-results](names-in-results.md) | Where does a result get its names? | At the gateway, from a cache over the shards. A flag from the regions spares numeric fleets every lookup. | Yes |
| [room-for-streams](room-for-streams.md) | Where do a lost server's subscribers go? | The cluster admits only as many new streams as would fit after a loss | Yes |
| [two-losses](two-losses.md) | Why did two lost servers cost over a tick? | The detector, a resume, elections and the client each still assumed one | Yes |
| [a-lost-servers-streams](a-lost-servers-streams.md) | How do 50,000 streams resume without making a position late? | Handshakes take turns of 2 ms. Cold code is the larger cost. | Partly |
| [five-replicas](five-replicas.md) | How can two lost servers cost no generation and no result? | Five replicas and three copies of each result, if `init` is told to | Yes |

## Faults, starts and memory

| Entry | Question | Answer | Still holds? |
| --- | --- | --- | --- |
| [heartbeats-and-clocks](heartbeats-and-clocks.md) | How is a death noticed within a tick, and a wrong clock outvoted? | Six neighbours, a lease, and bounds on every peer's clock | In part. The monotonic clock is checked too, and a zone is not waited for: see [slipping-clocks](slipping-clocks.md). |
| [slipping-clocks](slipping-clocks.md) | What if the monotonic clock stops or leaps, or a whole zone falls silent? | Seals and events wait for a round trip. A zone is lost at once. | Yes |
| [draining](draining.md) | How does a slow, full or stopping server cost no more than a dead one? | It compares its waits with the others', and announces what it gives up | In part: see [shares-by-time](shares-by-time.md) |
| [copies-in-spare-time](copies-in-spare-time.md) | How does copying replicas cost no tick? | One to a server at a time, on idle cores, by a deadline | Yes |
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
| [quick-start](quick-start.md) | Do a trained cache and compiler directives shorten a start? | Both do, but directives cost more for ever after | In part: see [waiting-for-the-compilers](waiting-for-the-compilers.md) |
| [waiting-for-the-compilers](waiting-for-the-compilers.md) | Why is a restart of all slow on full cores? | The quick compiler searched its own queue. A restarted server's threads now wait for the compilers, and a new one's do not. | Yes |
| [collector](collector.md) | Why were collections slow? | They were the first to touch their pages | In part: see [the-way-in](the-way-in.md) |
| [jvm-flags](jvm-flags.md) | Can small servers compile less? | Yes, with less inlining | In part. The compiler no longer has a low priority: see [warm-up](warm-up.md). |
| [dead-voter](dead-voter.md) | How does a restart stop needing a dead server's word? | Its seat is taken away where the majority stays as large, and given back before it has caught up | Yes |
| [hosting-generations](hosting-generations.md) | How does a server run groups that come and go? | Only a named process begins one, without proof; only the newest of a shard counts | In part: see [copies-in-spare-time](copies-in-spare-time.md) |
| [lease](lease.md) | How can a lost shard be replaced without an operator or a wrong result? | Leases of 30 ticks from the control log, and a new generation after them | Yes |
| [no-choice-between-histories](no-choice-between-histories.md) | How does a cluster go on from a doubtful past? | Under a new name, or not at all: a server that meets another history stops | Yes |
| [consensus-as-state-machines](consensus-as-state-machines.md) | How are proof and repair tested? | As state machines without threads or clocks, which the simulation runs | Yes |
| [a-settled-heap](a-settled-heap.md) | How is the heap kept from growing under load? | The collector adds its free room at the start, and a thread touches it ahead of both generations | Yes |
| [backlog-on-busy-cores](backlog-on-busy-cores.md) | Why is a resumed stream held up after a restart on few cores? | Each thread gets a tenth of a core, and a collection stops the server. A cheaper backlog showed no gain. | Partly |
| [refusing-cheaply](refusing-cheaply.md) | How does a full shard tell riders from a flood? | A Bloom filter that follows the query table | Yes |
| [what-a-first-load-compiles](what-a-first-load-compiles.md) | Would a wider warm-up of matching spare the first ticks? | Probably little: the search is a tenth of what one server then compiles. | No |
| [a-heap-full-of-both](a-heap-full-of-both.md) | Does a heap that is full of both queries and positions run out? | Not in runs with small heaps | Yes |
| [changing-replicas](changing-replicas.md) | How does a running cluster change its replicas, and should five be the default? | One entry, which travels with the members. No: five cost 18% of the room. | |
| [quick-elections](quick-elections.md) | How is a stalled leader replaced in time for its tick? | Followers that lack an overdue entry give it 80 ms; the new leader calls on the gateways to repeat | |
| [three-sites](three-sites.md) | How does one cluster span sites 30 to 70 ms apart? | Each site reads its own replicas and copies, appends are pipelined, and the deadline is a setting | Yes |
| [pacing-between-sites](pacing-between-sites.md) | Why were links between sites slow, with room to spare? | BBR forgets its rate in a lull, so a connection with no backlog gets a new one. The rig's relay was full too. | Yes |
| [the-peak](the-peak.md) | What does a query cost, and how do a million fit five servers? | A region gets one room, and bounds its guests' watches and probes itself. So a query is charged only where it is served. | |
| [the-cost-of-a-query](the-cost-of-a-query.md) | What of a query's cost at the peak is not matching? | Passes, objects and copies. Routine queries now have flat rows, and names are copied while they are in the cache. | Yes |
| [events-in-pieces](events-in-pieces.md) | Why does one slow region make a whole tick late? | Every feed waited for it, and then all were sent at once. Events now leave in pieces. | In part: see [the-last-moment](the-last-moment.md) |
| [the-last-moment](the-last-moment.md) | Why did overload make whole ticks late? | Gateways waited for a roll call. They now stop in time if they are in touch, and sooner under lasting overload. | Yes |
| [the-bytes-of-a-result](the-bytes-of-a-result.md) | What does a result cost in bytes, and which are waste? | 415 sent, against a least of 310. Repairs, lists and given-up records swelled the bad ticks. | Yes |
| [fixed-cost](fixed-cost.md) | What does a server cost with no load, and at its start? | A tenth of a core, and 18 core-seconds. A quarter fewer wake-ups saved almost nothing. Capped scouts and frames in pieces did pay. | |
| [an-idle-hour](an-idle-hour.md) | Why is an idle server still dear? | Half is its youth. Fewer heartbeats would save 7%, and other compiler flags only move the cost. | Yes |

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
| [standby](standby.md) | How does a new cluster take over with no tick owned twice? | It copies sealed ticks, and the old control log hands over at a limit beyond its lease | In part. Force is gone: see [no-force](no-force.md). |
| [one-reader](one-reader.md) | How do a standby and the archive read another cluster? | Through one reader, to which each brings its credentials and addresses | Yes |
| [archive-wording](archive-wording.md) | How does an archive tell an agent what it lacks? | Refusals keep typed parts, and are worded at the door | Yes |
| [kafka](kafka.md) | How does a fleet in Kafka get results under its own ids? | Connect plugins, hashed ids, and one topic of names and rides' marks | In part. The state topic and `carry.late.ms` are gone: see [kafka-without-state](kafka-without-state.md) and [kafka-arrears](kafka-arrears.md). |
| [a-hole-shows](a-hole-shows.md) | How does a subscriber see that positions have stopped? | Each shard tells every region its tick's count, which rides in the parts' labels | Yes |
| [an-order-that-founds-once](an-order-that-founds-once.md) | How can a job that restarts order a founding safely? | The order is a time in `config.json`, and only processes that were running then obey | Yes |
| [kafka-arrears](kafka-arrears.md) | What does the Kafka sink do with positions that have no outcome yet? | It keeps their offsets as bits, holds the commit back, and reads them again later | In part. The sink pauses no partition: see [kafka-sink-thread](kafka-sink-thread.md). |
| [no-force](no-force.md) | How does a deployment survive a lost site without losing acknowledged positions? | One cluster over three sites. Force is deleted, and its old entries only replay. | Yes |
| [archive-names](archive-names.md) | Where does the archive keep names? | In a fifth column of a tick's frame, whole within each file | Yes |
| [kafka-without-state](kafka-without-state.md) | How do the Kafka connectors do without a topic of their own? | Each record has one time, the source writes gap records, and the upgrade runs by itself | Yes |
| [kafka-sink-thread](kafka-sink-thread.md) | How does a Kafka sink keep going when Connect does not call it? | It pauses no partition, and has a thread and a producer of its own | Yes |
| [host-names](host-names.md) | How do servers and the client call a host that Java's URLs and TLS refuse? | Call its address, and check the name in the trust manager | Yes |
| [helm-chart](helm-chart.md) | How does it run on Kubernetes with no risk to its data? | A StatefulSet for each server, read from `config.json`, which restarts nothing by itself | |
| [archive-serves-cases](archive-serves-cases.md) | How does an agent get a ride's evidence without a shell? | One audited route of the archive, and a child process for each case | |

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
| [fuzzing-the-engine](fuzzing-the-engine.md) | How do the engine's mechanisms meet in a quick test? | The test compiles them with small thresholds, and compares with brute force | Yes |
| [fault-testing](fault-testing.md) | How are the promises checked on real processes? | Record what clients see, and check it afterwards | Yes |
| [promises-and-the-brief](promises-and-the-brief.md) | Where does the manual promise less than the brief, or disagree with itself? | Each of 38 places is fixed, corrected, or shown to be a limit | In part. Force and `carry.late.ms` are gone: see [no-force](no-force.md) and [kafka-without-state](kafka-without-state.md). |
| [loosened-tests](loosened-tests.md) | Is each changed test as strict as before? | Yes, or it was wrong, but for one that the system fails | Yes |
| [tests-under-pauses](tests-under-pauses.md) | Which tests fail when their process stands still? | Three did. Two are mended, and one seems to need many pauses in a row | Yes |
| [leads-in-the-core](leads-in-the-core.md) | Are a waiting swap, a short lease, an uncommitted joint list and a crash just after a founding bugs? | By reading and a few runs, no new ones | Yes |
| [leads-of-the-clients](leads-of-the-clients.md) | Which leads about clients and streams led to no change? | Each is listed with its reason | Yes |
| [simulator](simulator.md) | How are 2M vehicles driven on one core? | Along six forests of shortest paths | Yes |
| [hard-traffic](hard-traffic.md) | Did the benchmark flatter the product? | Yes: a fixed order, small ids and no flicker | Yes |
| [measuring](measuring.md) | How are `bench`'s figures made true? | By the cluster's clock, and samples chosen afterwards | Yes |
| [scorecard](scorecard.md) | How are builds compared on machines that change speed? | Only in turn, minutes apart | Yes |
| [country-traffic](country-traffic.md) | How does the simulator drive a country? | Each city that the graph holds gets a city's traffic, and the motorways their own | Yes |
| [test-lanes](test-lanes.md) | How do an hour's tests run in minutes, with none made late by another? | A JVM for each class, queued on lanes that have their own cores and loopback | Yes |
| [terms](terms.md) | Which words did the code coin, and what are they now? | One script gave classes, identifiers, comments and the manual the field's terms. Its tables translate older entries. | Yes |
| [cutting-the-manual](cutting-the-manual.md) | How does the manual lose a quarter of its words and keep its facts? | Each fact is said once, and internals go to their entries | Yes |
