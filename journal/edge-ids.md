# Edge ids that outlast an extract

## The problem

An import numbered its edges from 0 in map order. Removing one way from Baltimore changed 32% of the ids. Every old id was still some edge's, so
a sender with the old graph was not refused: 20% of first places changed, all marked exact. The manual warned of it, which helped nobody.

## Options

| Option | Why not, or not alone |
| --- | --- |
| Senders state the graph's fingerprint | Certain, but only if required, which breaks every sender and the binary format. Every sender must also switch at the same moment. |
| OpenStreetMap's way id and the segment's place in it | Does not fit 31 bits, and splitting or reversing a way changes it though the road is the same. |
| Carry ids over from the earlier graph and count on from the highest | Certain, but only for those who pass the earlier graph. Importing into a new folder is the natural thing to do, and would stay wrong. |
| A hash of the two end nodes | Needs no history, but 31 bits collide: a million edges have about 250 colliding pairs. |
| **The hash, and the earlier graph where there is one** | Chosen |

Only the last was built; the figures here are arithmetic.

## Details that matter

- **A contested id goes to neither road.** With "first wins, second tries again", demolishing the winner hands its id to the loser, and building a
  rival can take an id from a road. When both try again, the id becomes unknown instead, which senders see.
- **What is left without history** is a road demolished and another built, between two extracts, with one hash. For 10,000 of each that is one id
  in 20 such updates, and it matters only if a sender still reports on the demolished road. `issued-ids.csv` removes even that. The earlier graph
  alone would not: it has forgotten the ids that it retired itself.
- **Ids start at 2^27**, so the counted ids of earlier imports are all refused, rather than nearly all.
- **Offsets count from the lower node id**, as mappers reverse ways. A kept edge keeps its old direction instead.
- **Two ways over the same two nodes are one edge.** They were two, of which snapping only ever chose one.

A mapper who adds a bend replaces one edge by two, and the old id is refused. We do not try to map it to the pieces.

## Looking them up

The gateway had a table for dense ids, and asked the graph for others one at a time. Every imported map has sparse ids, and that was 30% of the event loops' CPU.
These are nanoseconds an id, for batches of 2,000 among a million edges, with the caches disturbed, on a busy host.

| Design | Sparse | Dense | Heap |
| --- | --- | --- | --- |
| As it was | 74 to 90 | 9 | Up to 16 bytes an edge |
| The graph's table, touched in a first pass | 48 to 54 | 56 | None |
| **The same, with the hashing in a pass of its own** | 36 | Not measured; the code is the same | None |
| A second table on the heap, with the length in each slot | 24 | Not measured | 24 bytes an edge |

The last would save the city 0.02 core-seconds a tick more, for a second piece of logic and 240 MB with ten cities. Dense ids lose about 0.05.

## Node ids are not lasting either

We took OpenStreetMap's node ids for permanent, and our own error message told users to renumber them. After `osmium renumber`, with one unrelated node
removed from Monaco, 3,083 of 15,949 edge ids named another road. `--keep-ids-from` still left 2,364 wrong: it let a node move 50 m, and the next node
along a street is usually nearer than that.

So the hash is now of the two ends' coordinates, and offsets count from the southern end. An id names its stretch by construction. The same trial gives no
changed meaning either way; 15,949 ids stay without history and 15,945 with it. The four are on nodes that share one place, which only their ids tell apart.

The price is that a nudged node changes its edges' ids unless the earlier graph is given. With it, a node keeps its identity by id only if its old place is
now empty and its new place was. Renumbering moves ids between places that both graphs have, so it cannot pass that test. Negative ids are now read, and
nothing advises renumbering.
