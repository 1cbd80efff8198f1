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
| [prediction](prediction.md) | How can a query look only at the few paths that may enter its top k? | Plan once an epoch, and let a pair sleep until the floor from its sketch comes due | In part. The turn is now spread: see [spread-turn](spread-turn.md). |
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
| [shortlists](shortlists.md) | Can costly riders be ranked before the close? | Yes, for a few places, and a short list proves the result after it. Probes cannot. | Yes |
| [spread-turn](spread-turn.md) | How is the dear tick of each cycle avoided? | Two keys serve at once for five pauses, and planting takes the other three | Yes |
| [misled-crowds](misled-crowds.md) | What if a district's phones all report one spot? | Riders that leap with a crowd stay in prediction | Yes |
| [tick-roofline](tick-roofline.md) | How far is matching from its limit, and why? | About five times on a quiet machine, spread over many kinds of cache miss | Yes |

## Regions and the tick

| Entry | Question | Answer | Still holds? |
| --- | --- | --- | --- |
| [regions-and-runs](regions-and-runs.md) | How do regions get their paths, and finish a query together? | Everything is pulled from the sealed log, and the rider's region merges | In part. Lost results are no longer computed again, and a joiner no longer rehearses: see [two-copies](two-copies.md) and [forty-regions](forty-regions.md). |
| [handoff](handoff.md) | How does a path change owner with no position lost or doubled? | A region says what it holds, and the reply is a function of that and the log | In part. The store that it describes was replaced: see [store](store.md). Keys and handovers: see [planned-moves](planned-moves.md). |
| [partitioning](partitioning.md) | Should regions be cut by cost, by count or by hash? | By cost, for twice the headroom on 5 servers and five times on 40 | In part. Maps are timed and priced otherwise: see [planned-moves](planned-moves.md). |
| [tick-driver](tick-driver.md) | How is a tick driven, and what may overload cost? | One state machine, which does the cheapest queries first | In part. Backfills, drafts and slices are gone: see [the-present](the-present.md) and [drafts](drafts.md). |
| [the-present](the-present.md) | Why did a cluster that fell behind stay behind? | It served the past. Regions now go straight to the newest tick. | Yes |
| [forty-regions](forty-regions.md) | Where does a tick's time go on forty servers? | Regions wait for their own cores, not for each other | In part. Keys and joining have changed: see [planned-moves](planned-moves.md). |
| [planned-moves](planned-moves.md) | How do paths change owner with no result late? | Keys end four ticks early, and regions fetch and warm in the pauses | Yes |
| [sharing-a-spot](sharing-a-spot.md) | Should a spot that is too much for one server be cut, or held by several? | Cut. Sharing saves only cheap probes, and pays upkeep many times. | Yes |
| [drafts](drafts.md) | Is it worth matching a tick before it closes? | It saved 50 ms, and cost a tenth more CPU and twice the stale results | No. Drafts were deleted, as the last section says. |

## Saving positions

| Entry | Question | Answer | Still holds? |
| --- | --- | --- | --- |
| [consensus](consensus.md) | How is Raft run? | Ratis, over our own transport, with elections started by our failure detector | Yes |
| [disk-trust](disk-trust.md) | How can an emptied or rolled-back disk not undo what was saved? | A replica does not vote until others have said how far the log went | Yes |
| [store](store.md) | Where do 225 ticks of positions live? | In mapped columns, off the heap | Yes |
| [position-log](position-log.md) | How do 1,000 batches a second become few Raft entries? | Slots and relays | In part. Slots and relays are gone; the rules for seals and retention hold: see [rounds](rounds.md). |
| [rounds](rounds.md) | Can one mechanism replace six for batching? | Rounds that adapt to their senders | In part. Rounds are now fixed, and relays are gone: see [saving-through-faults](saving-through-faults.md). |
| [saving-through-faults](saving-through-faults.md) | Why did one shard's fault refuse most positions? | Readiness, relays and replies each tied all shards together | Yes |
| [the-cost-of-the-log](the-cost-of-the-log.md) | What does the log cost, running and restarting? | It follows entries, so there are fewer shards. Replaying early was dropped. | In part. Replicas do replay early, in another way: see [power-cut](power-cut.md). |
| [the-cost-of-a-position](the-cost-of-a-position.md) | How near is saving to its roofline? | Cache misses and the network's bytes set it; the goal is missed | Yes |
| [near-the-roofline](near-the-roofline.md) | What lies between all but matching and its limit? | Mostly waking threads. Pauses, coordinates and small requests got cheaper. | Yes |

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
| [the-way-out](the-way-out.md) | What does a result cost from its search to its subscriber? | Less time and half the garbage if it stays bytes throughout, but still well over the roofline | Yes |
| [a-crowd-of-resumes](a-crowd-of-resumes.md) | Why do 50,000 resumes make others stale? | They cost 2 ms each, so they are paced | No. The rates are gone: see [handshakes-in-turns](handshakes-in-turns.md). |
| [handshakes-in-turns](handshakes-in-turns.md) | How does a crowd connect without making a sender late? | At full speed, newest first, in turns with open connections | Yes |
| [browsers](browsers.md) | How does a plain `EventSource` outlast a fault? | It gets a stream that ends, never an error | Yes |
| [clients-that-stall](clients-that-stall.md) | What may a client that never reads cost? | Only its share of memory, until another needs it | Yes |
| [client](client.md) | When should the client leave a server? | When it has answered nothing for 200 ms | Yes |
| [map-failover](map-failover.md) | How does the map outlast its server? | It asks three other members | Yes |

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
| [recovery](recovery.md) | What was slow after a fault? | A new leader's keys, and backfills | In part. Backfills are gone: see [the-present](the-present.md). |
| [cold-start](cold-start.md) | Why were 50 ticks stale after a start at full load? | The client fed its own delay, and regions searched late ticks | In part. Drafts and backfills are gone: see [the-present](the-present.md). |
| [warm-up](warm-up.md) | Which of six mechanisms make a start quick? | One warm-up, and no low priority for the compiler | In part. The ahead-of-time cache does win, and is now used: see [quick-start](quick-start.md). |
| [power-cut](power-cut.md) | What limits the return from a power cut? | The compiler | In part. The ahead-of-time cache does win, and is now used: see [quick-start](quick-start.md). |
| [memory-account](memory-account.md) | How is load refused before it kills a server? | One account divides the heap between vehicles and queries | In part. What queries keep is now bounded: see [query-memory](query-memory.md). |
| [query-memory](query-memory.md) | Why did a crowd kill servers that showed room? | Queries kept more than they were charged, so all now share one budget | Yes |
| [quick-start](quick-start.md) | Do a trained cache and compiler directives shorten a start? | Both do, but directives cost more for ever after | Yes |
| [collector](collector.md) | Why were collections slow? | They were the first to touch their pages | Yes |
| [jvm-flags](jvm-flags.md) | Can small servers compile less? | Yes, with less inlining | In part. The compiler no longer has a low priority: see [warm-up](warm-up.md). |

## Running a cluster

| Entry | Question | Answer | Still holds? |
| --- | --- | --- | --- |
| [moving](moving.md) | How does a cluster change its map or release with no gap? | Clients send to both for two windows | Yes |
| [archive](archive.md) | How are days of positions kept, and an incident's results got back? | Each vehicle's change of speed, deflated; then a running score for every vehicle | Yes |
| [secrets](secrets.md) | How are tokens and certificates replaced with no restart? | Servers follow their files, and commands check before each step | Yes |
| [query-tokens](query-tokens.md) | What can a rider's phone be given? | A signed token for one query | In part. The audit log now has a share for each token: see [secrets](secrets.md). |

## Maps and files

| Entry | Question | Answer | Still holds? |
| --- | --- | --- | --- |
| [edge-ids](edge-ids.md) | How does an edge id outlast a new extract? | It is a hash of the road's two ends | Yes |
| [snapping](snapping.md) | How often does noise put a follower on the wrong road? | Too often, without a bearing or whole tracks | Yes |
| [index-file](index-file.md) | Which file may a server map? | Only a checked copy in its own cache | Yes |
| [misread-files](misread-files.md) | How is a well-formed file in the wrong units noticed? | By a sign for each mistake; speed alone is not enough | Yes |
| [starts](starts.md) | Why does a small replay take seconds? | Each JVM loads and compiles the same classes | In part. A trained cache has replaced the archive of classes: see [quick-start](quick-start.md). |
| [replay](replay.md) | Why is a large replay slow? | Small Raft entries and collector pauses | Yes |

## Testing and measuring

| Entry | Question | Answer | Still holds? |
| --- | --- | --- | --- |
| [simulation](simulation.md) | How are rare races found? | A whole cluster runs in one thread from one seed | Yes |
| [fault-testing](fault-testing.md) | How are the promises checked on real processes? | Record what clients see, and check it afterwards | Yes |
| [promise-check-3](promise-check-3.md) | Does 0.3.0 keep its promises under sick disks, wrong clocks and lost zones? | Nothing was lost or wrong. One hung disk cost eight ticks. | A record |
| [simulator](simulator.md) | How are 2M vehicles driven on one core? | Along six forests of shortest paths | Yes |
| [hard-traffic](hard-traffic.md) | Did the benchmark flatter the product? | Yes: a fixed order, small ids and no flicker | Yes |
| [measuring](measuring.md) | How are `bench`'s figures made true? | By the cluster's clock, and samples chosen afterwards | Yes |
| [scorecard](scorecard.md) | How are builds compared on machines that change speed? | Only in turn, minutes apart | Yes |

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
