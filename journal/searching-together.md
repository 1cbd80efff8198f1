# A cheaper steady tick

> **Partly overturned.** Ticks are no longer amended: see [drafts](drafts.md).

## The problem

The engine took 0.34 core-seconds a tick alone and up to three times that in a cluster, and in one run of seven its plans took two
to three times as long. Figures are CPU milliseconds a tick from `MatchingBenchmark`, on five cores of a busy AMD EPYC virtual
machine. Variants ran all at once on those cores, on a town of 80,000 vehicles and 2,000 queries. That repeats within about 3%,
where runs made one after another differed by half.

## The slow runs were the compiler's

Counting the bytes that plans allocate found it: one run in 14 allocated 146 MB a tick, and the others 0.7. The compiler's log
showed two virtual calls in the sketches' loop. It had lost the class of the two vectors that were carried round that loop, and
boxed every vector in it from then on. The eight lanes are now written out, and no vector is carried round any loop. In 62
runs of that load since, none allocated more than the others.

There was a second, smaller split. In 9 of 15 identical runs, searches took 6.6 to 7.1 ms and in the others 5.6 to 6.0. All of the
difference was in the loop that reads the near table, and we did not find what the compiler did differently. With a bare loop
that fetches the rows first, four of five runs took 5.2 to 5.3, and the fifth, 5.8, was slower in every phase.

## What was tried

| Change | Town | Control | Kept |
| --- | ---: | ---: | --- |
| 32 queries through each round together, with pairs sorted by score and ids read only with the key | 10.4 | 12.1 | yes |
| 8 or 64 together | 10.9, 10.5 | 10.4 | no |
| Reading likely keys together too | 10.4 | 10.3 | no |
| Guard 12% or 18% | 10.8, 10.6 | 10.4 | no |
| First guess 0.5% or 4% above the last score, not 2% | 11.7, 10.6 | 10.4 | no |
| Carrying only the pairs at or under the k-th score | 10.5 | 10.4 | no |
| 512 distances to a batch, not 128 | 10.2 | 10.4 | yes |
| Short copies by a loop | 10.7 | 10.4 | no |
| Reading the near table without bounds checks | 10.5 | 10.3 | no |

An append in three branch-free passes took 7.0% of the city's profile, against 4.8%.

The first version of searching together was slower than the old code on the city, 410 against 300. It made one round, and left
the rest to the lone search. That found too few pairs due, took the rider for a stray and collected again. Later rounds are now made
together too, and a rider found to have no strays keeps its sleepers.

## The wrong guess

We took the engine to be bound by misses to memory, and planned narrower points. But a query costs nearly as much in the town, whose
paths take 40 MB, as in the city, and three fifths as much with 8,000 vehicles. So we did not build them. The profile is flat: distances 22%,
collecting 14%, drawing sketches 10%, fetching points 11%, appending 6%. What is left to gain is in reading fewer terms. A quarter of
them are tails that were read once before, and keeping every term to save those is untried.

On the city, old and new side by side over 40 ticks:

| Scenario | Before | After |
| --- | --- | --- |
| Steady, three seeds | 290, 285, 306 | 244, 250, 265 |
| Dirty | 369 | 325 |
| Parked ties | 306 | 265 |

Planning still falls on one tick in ten, and a cold start costs what it did: 6 s to load, half of it first touching the
memory, and 2.6 s to search.

## Amending a tick

Correcting pairs lazily, at a query's next search, would need every amendment kept until each query had seen it. So the amending
load visits every query that was searched in the tick, and tests its pairs against a set of bits. That visit is most of the cost
when few positions straggle. `stands` then compares two numbers, and needs no lock.

Three rules were broken on purpose, and the seeded tests caught each. They missed a fourth, that a bundle's box must take in an
amended point, which now has a test of its own.
