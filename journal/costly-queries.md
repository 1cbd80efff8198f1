# One costly query among 50,000

> **Overturned.** Budgets and tiers are gone: see [forest](forest.md).

## The problem

A search could not be interrupted, and one for a rider that had jumped took half a second or more
([jumps.md](jumps.md)). It held up its slice, every probe in its batch, and through the barrier every region's next tick.
`TELEPORTS` makes 200 riders jump in one tick.

## The design

Only the chosen option was built, so the others lost on argument.

| Option | Verdict |
| --- | --- |
| A timer on each search | A pause or a busy core would make cheap queries look costly, and no test could repeat a run. |
| Predict the cost, and sort | The first costly tick comes with no warning. |
| Two classes, cheap and unlimited | A rider in the countryside would queue behind one that costs twenty times as much. |
| **Budgets of work that grow fourfold** | Needs no prediction, finishes the least costly first, and wastes at most a third of the last budget. |

A costly search at home is sent as a probe to the region itself. The driver then has one thing to wait for and one way
to give up, and never runs a long search on its own thread.

Queries that are given up are stored as `incomplete`. Left missing, they would look lost, and gateways would order a
backfill of the very work that did not fit. They are given up 0.2 of a tick before the cutoff, because their feeds'
other results still have to be written, and an epoch's plan has to fit before the next close.

Forgetting an abandoned watch would have been simplest, but each tier would then start cold. Two repairs are enough
instead: drop a half-made collection, and zero the tails of pairs that woke but were not read. With either one removed,
56 and 6 of the 57 abandonment trials fail.

## On a cluster

Five virtual machines of 4 cores (AMD EPYC), the full city, `tailwatch bench --scenario teleports --warmup 70`.

| Run | Ticks | Exact and on time | Late | Incomplete | Slowest receipt |
| --- | ---: | ---: | ---: | ---: | ---: |
| Budgets | 90 | 99.926% | 0 | 3,322 | 717 ms |
| The same, logging each query given up | 80 | 99.906% | 0 | 3,745 | 795 ms |
| With the cheaper search below | 80 | 99.950% | 0 | 1,985 | 741 ms |

All 3,745 belonged to the 200 riders that had jumped. The costly searches' CPU counts towards a region's load, and in
the first run the region map changed five times in 45 ticks. We did not run the cluster without budgets.

By accident we also made every vehicle jump, by starting another scenario on the same ids. Most queries were then costly
and incomplete. Within ten ticks of the jump leaving the window all 50,000 were on time again, and `COUNTRYSIDE` and `DIRTY`
each stayed 100% exact and on time for the 30 measured ticks.

## Making the search itself cheaper

We had blamed exact far distances. The profile put most of the time in collections instead, and a trace showed up to 14
of them in one search, each over a third of the city. Guesses rise by a share of the score that strays do not explain,
and with half of the window strays that share is nothing, so they rose by the fixed minimum.

Search CPU in ms a tick, for 4 riders that jumped at tick 90 among 500,000 vehicles and 1,000 queries, one run each on a
busy machine:

| Change | Ticks 110–119 | Worst of those | Ticks 120–129 |
| --- | ---: | ---: | ---: |
| None | 278 | 1,699 | 125 |
| With k found, guess their worst score; find strays before collecting; drop paths after each end term | 117 | 592 | 79 |
| Also step by at least 1/256 of the score | 109 | 509 | 63 |

What is left is one collection a tick over everything between the two places.
