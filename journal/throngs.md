# A dense kernel for throngs

This builds what [misled-crowds](misled-crowds.md) left out. On several regions it costs far more: see [moving-throngs](moving-throngs.md).

## The problem

With an odd seed, half of the phones at a `wrong-place` spot jitter at random. All of those score alike, so no floor from means parts them. The cost is riders times vehicles, so quarter cities had shown a sixteenth of it.
We recorded a city's whole crowd in a small town: 22,000 vehicles and 2,500 riders on the spot, among 150,000 vehicles on 37,000 intersections. A tick took 12 core-seconds once the spot filled the window.
The country by day has the same event.

## The design

A crowd has many paths but few edges. So the `Throng` lays its members out tick by tick, each as a stretch of an edge and an offset. A rider measures the ends of the stretches, and a member's term is then one lookup and two sums.
Its `Tally` keeps a running sum for every member. Distant stretches get the readings' floors, so a sum is a floor, and exact on the spot. The few members at or under the k-th score become ordinary pairs.

A tally takes about 0.1 ms a tick, 1 to 2 ms to start, and 4 bytes a member. So a rider gets one only when it has paid as much without: 500 pairs, or 3 ms too much in the forest. Only paths that are two dozen to an edge become members.
The kernel is plain loops, which the compiler makes into vector code.

Two smaller changes help when a crowd breaks up. Pairs that have passed the guard go back to sleep at once, and a guess rises faster after a dear collection. We did not time them alone.

## Result

Core-seconds for one region, on a very busy AMD EPYC. All three seeds were used for tuning. Every answer that both builds gave was equal.

| Seed | Tick | Before | After |
| --- | --- | ---: | ---: |
| 77, which jitters over sparse roads | 133, as the spot fills the window | 12.2 | 1.9 |
| 11, which jitters over dense ones | 134, the worst | 16.7 | 6.7 |
| 11 | 139 to 142 | 5.0 | 1.0 |
| 2, which goes round a circle | Mean of 122 to 163 | 0.79 | 0.78 |

Only the last row was run side by side. The machine was about half as slow again during seed 11's first run.

## What failed

- **Floors from each tick's readings**, 32 members to a vector. Floors that are a few percent low let a thousand members through, and each cost a window. It was slower than the forest.
- Tallies for every rider with 1,000 sleepers made the circle a third dearer. So did giving one to each rider whose sleepers were members already: 0.80 against 0.59.
- A tally for each new rider on a member's edge, to spare it a first search of the forest. New queries took twice as long on the circle, and no less elsewhere.
- We first allowed throngs only within 600 m. Seed 77's spot is 190 m in radius, and its k-th match is 460 to 700 m away by road.

## What is left

- Riders whose phones stand still all tie in one tick, and start their tallies together.
- When a crowd breaks up, each rider compares every member's sketch again, which takes about 2 core-seconds once.
- A region has one throng, so a rider pays for the members at another spot too.
- The warm-up has no throng, so a server's first one meets code that is not yet compiled.
