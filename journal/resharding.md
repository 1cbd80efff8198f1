# A cluster that has grown copies its log into a whole new set of shards

**Problem.** The count of shards was fixed at the founding. Five servers that became twenty still had five leaders, and each of five shards was a fifth of the fleet on one thread, one disk and one message to a region.
The manual said to choose the count for the final size, or to move to a new cluster.

## Options

| Option | Why not, or its cost |
| --- | --- |
| Found every cluster with many shards | Each costs syncs, and a call from every server in every round and tick |
| A standby and a switch | It works, but needs a second set of machines and an operator |
| Split one shard at a time | The first plan, never built. Five shards become eight by halving three, which leaves the fullest as it was. The parent must serve only a part of its table from some tick on, which reaches into keys, censuses and digests. The memory account assumes equal shards. Five splits are five cuts. |
| Have gateways write to both layouts | Two groups can disagree on which position came first, and on what is late |
| **A second layout that copies sealed ticks** | Chosen. Shards stay equal, `PathServer` is unchanged, and there is one cut. The log is held twice for about 450 ticks at W = 60. |

Within that:

| Question | Chosen, and why |
| --- | --- |
| Copy the past, or only follow? | Follow for three windows. A burst would need pacing and would race the expiry, to save three minutes that nobody waits for. |
| New generations of the same shards, or new numbers? | New numbers. A shard's newest generation is the one that counts for readiness and draining, and during the copy the old one must count too. Numbers are never used again, so the pause between attempts doubles. |
| Which generation is a new shard's first? | 1. A view that has not heard of a shard takes it for a founding one, and would lease its generation 0. |
| Who knows that a copy is whole? | A new shard seals a tick only once it has all of it, so its seal is the proof, and tells the next leader where to go on. |
| And if an old shard is lost after the cut is named? | The new ones wait 15 s and then seal without. A region with an older view could take that for whole, so copies count only in a view that has `SettleCopy(whole)`. That entry has a tick to arrive, and a region that has every shard waits for it. |
| May an old shard be renewed meanwhile? | No: that ends the attempt. The copy would be whole, but a region would carry paths that began at the renewal into shards that vouch for more. |
| Regions at the cut | They deal the paths that they hold to the new shards by hash, and ask for the usual step. The digests check that. The cut is put where no fetch is half done; if one is, or a shard is absent, the region reads from nothing. |
| Names | The copies carry them, so gateways keep their caches |
| Exports | They keep the founding division, which a server puts together from the shards that overlap it. So no archive, standby or file format changed. |

## What it costs

REAL

## What the simulation checked

SIM

## Limits

- An export has as many streams as the cluster had shards at its founding. A lost shard makes each stream that overlaps it away, and the other shards' positions in it are then only a part.
- A cluster that shrinks keeps its shards. The steps would serve, and the simulation takes them, but nothing asks for it.
- While a shard is away in the 30 ticks before the cut, it cannot be renewed. The cut ends that as soon as a renewal would.
- By reasoning, not tested: if two names with one number first arrive in the ticks on either side of the cut, both can be accepted. The last copy then fails, and is given up, so no exact result rests on it.
