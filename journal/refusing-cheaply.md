# Refusing a vehicle cheaply

A full shard still admits riders, so it asks of every vehicle that it refuses whether it is one. That searched a tree of all queries, on the log's loop. With [ten cities on twelve servers](ten-cities.md), admission took 14% of the CPU time.

| Option | Verdict |
| --- | --- |
| Ration the lookups | A flood could keep a rider out |
| Remember who was refused | Memory that grows with the flood, and a refused vehicle may become a rider |
| A set of riders, made anew for each table | A pass over all queries at every change |
| **A Bloom filter before the tree** | Built. About 8 bytes a query, and only on a server that has had to ask. |

Tables share their nodes, so the filter follows them by visiting the leaves that differ. It only gains riders, and is made anew when it is overfull. The tree still decides for whatever passes, so every answer is as before.

Thread CPU with 500,000 queries and random ids, old and new in turn, in seven rounds after a first, on a busy machine:

| | Before | After |
| --- | --- | --- |
| Asking for a vehicle that is no rider | 560 to 1,160 ns | 24 to 37 ns |
| Listing a feed, for each query. It compares only the ends of its range. | 72 to 119 ns | 59 to 96 ns |

The first filling took 115 ms with cold code, and the log's loop waits for it. A cluster at its limit was not profiled again.
