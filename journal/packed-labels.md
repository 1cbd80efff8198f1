# Shorter labels in fewer lines

This revises the labels of [the distance index](distance-index.md). The aim was to halve far distances. **They fell by about a fifth for the same calls**, and the forest then came to make fewer.

Times are CPU ms a tick in a profile of `TapeBenchmark`: a fifth of the country by day, on one thread of a very busy AMD EPYC, with the two builds side by side. Equal runs differ by a tenth.

## The problem

By day `roads.distance` was 27% of a real server. On the tape the forest's far distances took 334 ms of 1,300.

| In a tick | Count | ms |
| --- | ---: | ---: |
| Labels of targets and of sources, at 11 cache lines each | 260,000 and 42,000 | 145 |
| Windows, at 20 runs on one edge each | 171,000 | 95 |
| Points looked up | 5.1M | 94 |

An independent line takes 10 to 15 ns here, so labels were at three or four times their limit. The rest was arithmetic: 81 hubs a label, each with a lookup by rank and a vector.

## Options

We sampled 1,572 tiles of 15 junctions among the searches' targets. A tile's labels had 130 hubs between them. The sources shared 62 of those, a bound let 12 through, and 6 decided a distance. A search needed 3.3 of a tile's junctions.

| Option | Verdict |
| --- | --- |
| One label for a tile, with a vector for each hub | Not built. By those counts it reads 6.7 lines a junction, and a packed label 6. |
| Cuts in place of hubs, as in HC2L | Not built. A city's cuts have hundreds of junctions. A rider split between two cities still needs its own city's, and the other's distances come free in the same vector. |
| A small label for each level of a tree of cells | Not built. A leaping rider's sources lie at three or four levels from one target, which by estimate leaves 77 hubs of 134. |
| **A better order, and an int for each hub** | Built |

## Each change

| Change | Before | After |
| --- | ---: | ---: |
| The top sixteenth in the order that covers most shortest ways: hubs a label, for 125,000 intersections | 95 | 77 |
| Packing those, with the order: lines a label | 12.9 | 5.6 |
| Both: ms for labels | 145 | 115 |
| A window is measured once for each edge in 16 ticks, with the rider's vectors kept in registers: ms | 87 | 55 |
| Ranks go by place within bands of importance | 112 | 114 |
| Prediction's far pairs: one memory for all threads, and only the corners that the near table lacks | 29 | 23 |

The ranks by place showed no gain. They stay because the top's rounds no longer follow its importance, and the bands are where labels stop being full.
The city's file fell from 947 MB to 730, and the country's from 2,392 to 2,072.

The order hardly depends on its settings. Four times the sample gave 76.7 hubs, and a top four times as large 75.3. Not dividing a node's ways by the labels that it joins gave 79.7.

## What failed

- **Contracting the top in the new order** had not ended after six minutes for 5M intersections, since that order does not keep shortcuts few. The order's own labels already hold the upward arcs.
  With those, and a top of at most 65,536, the hierarchy takes 91 s and the labels 73 s on four busy cores.
- One flag made all labels wide if any walk up the hierarchy was long. A country's was, which tripled its labels. Each label now has its own flag.
- We expected fetching to fall with the lines, by half. It fell from 41 ms to 29.
