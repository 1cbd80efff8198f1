# Jumps, ties and lonely riders

> **Overturned.** Only the rule for parked ties is left: see [forest](forest.md).

Prediction leans on two things: a k-th score that changes slowly, and a key that holds most of each contender's score.
Each case here breaks one of them. Figures are CPU milliseconds a tick on the city from `MatchingBenchmark`, on a busy
machine, each beside a steady run made at the same time.

## A rider's wild point

One point 30 km away adds 30 km to every score, where the k-th score is about 9 km. A guard set above that lets in
everything for 700 m around. The prototype took eight times its steady cost with a tenth of `DIRTY`'s jumps.

We call such a tick a stray, and its anchor is the rider's nearest sound point. Three things follow.

- Margins are taken from the score less the strays' distances to their anchors.
- A path's stray term is at least that distance less the path's own distance to the anchor. That is a near lookup, and
  nearly exact for the paths that matter. The floor holds while the stray is in the window, and the query collects
  again when it leaves.
- Strays are looked for only when a query is cold, fails its guard badly, or had some before. Steady riders pay nothing.

`DIRTY` costs 972 against 719. Per query and tick it compares 37 sketches against 17, but finds 4.1 paths under the
guard against 3.9, and reads 4.06M distances in all against 3.88M.

A candidate's jump needed nothing. In the key, its sketch puts it to sleep. In the head or the tail it costs a far lookup.

We did not build a list of smooth paths. It would need an upper bound on every vehicle's step in every tick, which is
2M road distances where the whole engine reads 3.9M.

## Riders with no neighbour

`COUNTRYSIDE` did not finish its first tick in 70 s. I had expected loose landmarks to be the trouble, but at long range
they give 0.98 of the distance. The trouble is that the key is five sixths of the score. At 12 km, everything in a slab
2 km deep has a key under the k-th score, and wakes. Two thirds of the profile was the far index changing its source.

| Change | Total |
| --- | ---: |
| None | no tick finished |
| Bound the head and tail by landmarks and collect every tick; read far terms source by source; share equal queries | 1,511 |
| Also skip grid entries 32 at a time, by one sketch and their spread around it | 1,132 |
| Final code, against a steady 719 | 1,061 |

Those three changes went in together, so we cannot split their gain. Sharing matters here, since the scenario's 1,000
lonely queries are about 8 riders. The extra 340 ms is therefore about 40 ms a tick for each such rider, and a hundred
distinct ones would cost 4 core-seconds.

The horizon of zero is forced. A floor that counted next tick's term would assume a speed limit.

### A thousand lonely riders

That scenario hid the cost, as its queries shared 8 riders. A thousand riders cannot each be 20 km from a tenth neighbour:
they could be in groups of ten at most, and a hundred such discs would cover the city many times. So 8 stay, and 992 more
are spread over an empty fifth of the city, about 2.5 km from their tenth.

Three quarters of their time was in collections. A bundle bounded only the key, so every path in the slab had its ten end
points read, by every rider in every tick. Bundles now also have a box round the lanes of their end points, which grows by
one point a path each tick and serves all riders. Bundles of 512 are tried before those of 32. Strips are four times as tall,
so a bundle is about square, and its spread is taken from its middle. Side by side, the scenario fell from 517 to 346, against a
steady 290 and 250.

We considered an observed speed limit instead: check every path's step in every tick, and let floors last the epoch. It
would cost about 15 ms a tick whenever one rider is distant, and would not spare the pairs. What is left for a rider at 33 km is,
by our estimate, a few thousand far distances a tick, as landmarks cannot tell the vehicles along the edge of the traffic apart.

## Parked ties

Paths that have stood on one point for a whole window tie for every rider, so only the lowest 117 ids can ever appear.
The rest stay out of the grid until they move, or until one ahead of them does. This also serves riders who merely drive
past the crowd, which breaking ties by id in the floors would not: their floors are below the tied score, not equal to it.
`PARKED_TIES` costs 671 against 699.

The first test of this passed with the promotion of hidden paths switched off, because its crowd left too slowly. It now
leaves in waves. Five other rules were each broken on purpose, and the tests caught them all.

On a cluster one run read 16M distances a tick and gave up 146 results, while 20,510 paths a tick changed region. Crowds were
looked for only when the whole grid was built, so one that arrived in mid-epoch was shown in full. A test moves 1,000 parked
paths that way: one query read 59,940 distances, four times its cheap budget. Every grid of newcomers is now thinned too.
We did not see the cluster's run again, so this is the likely cause and not a proven one.

## What is still costly

A rider that jumps and stays has a window split between two places. Near an even split, every vehicle along the way
between them scores almost the same, and no bound can tell them apart. Starting `DIRTY` from tick 0 gives about 50 such
riders at once, since a wild first position fills a whole window:

| Ticks | 10–19 | 20–29 | 30–39 | 40–49 | 50–59 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before bundles | 2,182 | 3,229 | 8,225 | 3,552 | 1,986 |
| With bundles | 1,592 | 1,950 | 6,725 | 2,619 | 1,951 |

The worst tick's search took 22.6 s, which is about half a second a rider. One exact search from each of the two places
to every junction looked like the cure, but a profile showed that the time went elsewhere:
see [costly-queries.md](costly-queries.md).

The bundles' boxes took `TELEPORTS` from 4,060 to 1,891 over the 60 ticks from the jump, and its worst tick only from 45 s to
36 s. In a trace of one rider, the tick of the even split took 0.9 s
and 34,000 pairs, and most others 5 to 60 ms. Bounding the key tick by tick with landmarks before the anchors, and treating three
strays as distant, gained 5% on 40 riders and was dropped.
