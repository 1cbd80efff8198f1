# The distance index

> Labels have since got [another order and layout](packed-labels.md).

## The problem

A tick needs millions of exact distances between points a few hundred metres apart, and some between points anywhere in
the city, because a vehicle may jump. The index must be exact on any valid graph, be shared by the servers of one
machine, and still fit when the map has five million intersections.

All figures come from a 32-core AMD EPYC virtual machine that was running other heavy work, with at most 8 cores for a
build. Lookup times are one thread's CPU time, the median of five rounds. Under other load the same code varied by up to
1.8 times, so compare figures within a table only. "City" is the generated 500,000-intersection city; Nanjing is a real
map of 146,839 nodes.

Memory sets the price. On this machine a load that depends on the one before took 171 ns in a 4 MB array and 544 ns in a
512 MB one. Independent loads took 5 and 20 ns each. So what counts is how many cache lines a lookup reads, and whether
it can ask for them together.

## What we built

1. **Chains.** Nodes with two roads are folded away. Nanjing keeps 29,466 junctions and the city 400,230. One 16-byte
   record takes an edge to its chain's two ends.
2. **A near table.** Junctions form tiles of 15, and tiles take one of 32 colours so that neighbours differ. A junction's
   1 KB row has one block a colour, for the nearest tile of that colour, with that tile's tag in the same cache line.
   An address needs no search and no directory.
3. **Hub labels** for everything else, pruned from a contraction hierarchy. They average 134 hubs in the city and 72 in
   Nanjing. Only the first 900 MB of labels are full; a later label stops at the first hubs that have full ones.

| Graph | File | Build | Open when cached |
| --- | --- | --- | --- |
| Town, 20,000 | | 1.7 to 2.0 s in a new JVM, 0.5 s in a warm one | |
| Nanjing | 64 MB | 2 s | 1.0 s |
| City | 922 MB | 18 s, also with a 512 MB heap | 1.9 to 2.3 s |
| Ten cities, 5,000,000 | 6,250 MB | 205 s with a 4 GB heap | 15 s |

Opening includes reading the CSV files and checksumming the whole index.

## What each part is worth

`LookupBenchmark GRAPH VARIANT` on the city, in ns a lookup, with a load average of 42 to 55. Near queries are in order
of place; in random order the shipped column reads 110, 98 and 28 for its first three rows.

| Workload | `SHIPPED` | `SCALAR` | `LABELS_ONLY` | `SHORT_LABELS` |
| --- | --- | --- | --- | --- |
| Near, one point to 24 | 74 | 80 | 554 | 65 |
| Near, 20 such queries in one call | 64 | 75 | 551 | 56 |
| Near, two paths of 60 | 21 | 28 | 251 | 18 |
| Far, two paths of 60 | 679 | 629 | 631 | 1,604 |
| Far, one point to a crowd of 1,000 | 293 | 305 | 318 | 240 |
| Far, unrelated pairs | 7,999 | 7,264 | 7,378 | 25,979 |

`SHORT_LABELS` has the same near table and code as `SHIPPED`, so the gap between them in the near rows is noise. With a
load average near 16 the shipped near rows read 46, 43 and 13 ns.

- **Labels cannot replace the table.** They are 7 to 12 times slower on near pairs. That variant still probes its empty
  table, which overstates it by some part of the scalar column.
- **Vectors help a little.** They gain 7 to 27% on near pairs here. With the data in cache they took 15 ns a pair, against
  21 to 36 ns for a scalar version in the same passes. Out of cache both mostly wait for memory.
- **Short labels cost only the unrelated pairs much.** They take 87 MB where full ones take 429 MB. A crowd shares its few
  full labels, so it loses nothing. On ten cities an earlier version took 322 ns for a crowd and 40 µs for an unrelated pair.

The share of pairs that the table cannot answer, by their distance:

| Metres | to 250 | to 500 | to 750 | to 1,000 | to 1,250 | to 1,500 |
| --- | --- | --- | --- | --- | --- | --- |
| City | 0% | 0.006% | 0.4% | 5.8% | 25% | 50% |
| Nanjing | 0.3% | 0.5% | 0.8% | 1.0% | 1.5% | 2.2% |

Trying the other junction's row before the labels halved the city's misses between 750 and 1,000 m. Searching 700
junctions for a row instead of 512 changed that band only from 5.0% to 4.9%.

## The order of contraction

A junction's importance is its depth times a weight, plus the shortcuts it adds for the arcs it removes, counted both as
arcs and as the chains they span.

| Depth weight | Other change | Hubs a label in the city |
| --- | --- | --- |
| 1 | | 175 |
| 0.3 | | 150 |
| 0.1 | | 156 |
| 0.3 | chains weighted 3 times | 152 |
| 0.3 | arcs weighted 3 times | 156 |
| **0.3** | **costs refreshed at once up to 40 neighbours, not 12** | **134** |

## Wrong guesses and roads not taken

- We expected far pairs to take 100 to 200 ns. A pair of points needs four labels of about 17 cache lines each, and on
  this machine an unrelated pair takes 5 to 8 µs. Only sharing a source or a run of ticks brings it under a microsecond.
- Far answers were first remembered by source *point*. Two distant paths then cost 3,088 ns a tick, since every tick
  was a new source. Remembering by junction made it 457 ns, and made the crowd case a fifth slower.
- A source's hubs were first spread over an array of all ranks. We replaced it by 4,096 slots and a hash table to save
  cache misses, and measured no clear gain (7.8 µs before, 7.7 after). It stayed because it takes no memory that grows
  with the graph.
- A pass that only touched the table's lines before reading them took a scalar batch from about 62 to 52 ns. Removing
  repeated lines from that pass gained nothing more. The vector version's read loops do the same job, and replaced it.
- Labels over nested dissection were not built. On a square grid the separators above a node add up to about three times
  the root of the node count, which by arithmetic is 4 GB for the city and over 100 GB for ten.
