# Landmarks for each town

## The problem

The forest was tuned on one city. In a country of 13, a split rider let 217 loose paths through where the city's let 20. The eight landmarks lie at the country's edges, and the ways from them enter a city by one or two motorways.
Inside it they are one or two readings, repeated.

## Options

| Option | Verdict |
| --- | --- |
| Eight more readings, of local landmarks | Not built. It doubles every row, box and sketch. |
| A table of distances between the cities' gates | Not built. Every kernel would need a second case. |
| **Other functions in the same eight places** | Any function that changes along an edge by at most its length is a reading. So only the index's contents change. |

In each town, a reading that enters close to an earlier one becomes the distance from the farthest node, plus the greatest constant that fits under the old reading. A lower envelope then joins the towns, and is the whole proof.

## What it gave

The mean error of a floor in the country of 1.5M nodes, by the true distance:

| Readings | To 1.5 km | To 10 km | To 40 km | Beyond |
| --- | ---: | ---: | ---: | ---: |
| The country's | 170 m | 670 m | 2.1 km | 10 km |
| **Each town's** | 100 m | 300 m | 740 m | 24 km |
| One city, for comparison | 90 m | 280 m | 590 m | |

`PartitionBenchmark`, the country by day with 1.5M vehicles on five regions, one run each: lookups fell from 38M a tick to 13M, the forest from 2,780 CPU ms to 1,440, and all matching from 4,460 to 2,370.
The index takes about 6 s longer to build.

## What failed

- I first took a town to be whatever short chains hold together. In Nanjing that doubled the error at 40 km, probably as its parts lie too close to have constants of their own.
- Keeping each new reading that helped at all still made Nanjing's far floors worse. The new set is taken only if it raises floors within towns by 2.5%, so Nanjing keeps its old one.
- Replacing more readings gained nothing in town, and took the error between towns to 35 km.

Floors between towns are weaker, which [gates](ledgers.md) later made up for. Riders on the motorways were 4% of the searching. No real country's map has been tried.
