# A country in the simulator

## The problem

The simulator knew one city: one downtown, one rush hour, one place for a crowd. Its scenarios run on a graph of several cities, but put half of the riders round the middle one.
`bench` gave one share of results on time. The smallest city of a country has about 1% of the queries, so it could lose one result in 100 while the whole showed 99.99%.

## Options

| Question | Chosen | Not built |
| --- | --- | --- |
| How several cities get traffic | Today's traffic once for each city's own subgraph, and once for the motorways | One fleet on the whole graph. Every place that is found by rank from downtown (homes, outskirts, canyons, districts, the wrong place) would have needed a city. |
| How cities are known | From the density of junctions | A file beside the graph would serve only generated maps. Cutting long roads without junctions would leave a real country in one piece. |
| Which city a result belongs to | Where its rider is at the start | Its position in each tick would cost `bench` a look-up for each of 6M reports. |

The price of the first choice is that a city's vehicles and wrong fixes stay in it. Only the motorways' 2% cross between cities, and only their split windows span hundreds of kilometres.
Those of them that start inside a city count for that city throughout.

The areas' reports are mixed, 64 at a time. Joined end to end, each request would have held one city, and each city would have reported in its own part of the second.

## What we saw

- Seed 1 with 1.5M intersections has 13 cities, from 464,634 nodes down to 18,598, and 2,135 km of motorway. Its index is 2,392 MB.
- The same rule finds one city in a generated city of 500,000, and ten in Nanjing: 91,972 nodes, and nine towns of 610 to 8,738.
- The 18 earlier scenarios give the same positions and rides as e565b5a, by a digest of 260 ticks on two graphs with two seeds each.

## Wrong guesses

Motorway riders first got homes as a city's do, at a random node of a route. Streets have far more nodes to the kilometre, so in a country of 40,000 only 14% of their results were out of town.
They are spread by length instead, like the other vehicles.
