# Simulating 2M vehicles

## The problem

The load generator shares a machine with the servers, so a tick of 2M vehicles had to cost well under half a
core-second. Vehicles also had to drive real routes: random walkers stay put, so they would seldom change region and
would keep the same neighbours, and both would flatter the engine. Figures are for the 500,000-node city, one run each,
on an AMD EPYC that had other work.

## Routes without storing any

A route search for each trip was not built: 2M searches do not fit in a few seconds of set-up. Instead there are six
shortest-path forests, each from its own random hubs. Going in, a vehicle follows parent edges. Going out, it picks each
child in proportion to the nodes below it, which is the shortest route to an evenly drawn destination. At the
destination it changes forest.

That chain's long-run distribution is known: an edge holds vehicles in proportion to the nodes below it times the time
it takes. Sampling from it replaces a warm-up. Downtown's share of vehicles was 2.45% at tick 0 and 2.44% at tick 89,
and the 99th percentile of vehicles on an edge stayed at 23 through 400 ticks.

The first version was not steady, though. The test that compares tick 1 with tick 199 found mean speeds of 9.55 and
8.92 m/s. I had worked out the share of standing vehicles from side-street speeds alone, and rounded some of their
remaining waits down to nothing.

## Order in memory

| Vehicles are driven in | Set-up | CPU a tick |
| --- | ---: | ---: |
| random order | 2.8 s | 258 ms |
| map order, with the reports shuffled afterwards | 1.8 s | 189 ms |

Reporting in map order would save the shuffle, but would give the servers a cache locality that real senders do not.

## Rush hour

The aim was 50 times the riders per vehicle downtown, against the outer half of the city. I expected 40% of the riders
on 2% of the nodes to give that. It gave 45, since the riders themselves raise downtown's share of vehicles to 2.4%.
Drawing homes from the cube of a uniform number instead of its square gave 55.

The crowd drives rather than jumps, which limits the shift: in 145 s at about 28 m/s its centre moves 3.0 km, and the
share of riders downtown falls from 39% to 24%.

## Snapping

A packed tree of boxes over the edges, which are already in curve order, does 350,000 positions a second on the city,
310,000 to 350,000 on Nanjing and 560,000 to 600,000 on Monaco. That met the aim of 200,000, so no grid was built. A grid
would also need a special case for edges that junk coordinates stretch across the globe.

## The PBF library hides a cut-off file

`BlockInputStream.process` takes any end of input for the end of the file, so half a download could import as half a
city. `PbfFile` compares the end of the last whole block with the file's size. A cut exactly between two blocks cannot be
detected, because the format has no trailer.

## What traffic and the oracle cost

For 500,000 intersections and 2M vehicles, on an AMD EPYC that had other work, by timing the calls above:

| Step | Time |
| --- | ---: |
| `new Traffic` | 1.5 to 2 s |
| `Traffic.next` | 0.19 core-seconds |
| `Oracle.add`, one tick | 0.37 core-seconds and 16 MB |
| `Oracle.answer` | 6 to 7.5 s on one thread |

## The scenarios

These are the parameters in 0.7.0. Ticks count from the first. In `steady`, half of the riders live in the inner quarter of the city. A country's largest city is 25 times its smallest.

| Scenario | Feature |
| --- | --- |
| `rush-hour` | 40% of riders are downtown, and drive to one suburb from tick 90 to about 240. |
| `moving-hot-spot` | Rides last 1 to 3 minutes, and 40% start in one district, which changes in tick 90 and every 150 after. |
| `event-crowd` | A fifth of the riders circle among 30 junctions. Their queries start in ticks 90 to 99. |
| `parked-ties` | One vehicle in 400 and one rider in 50 stand on one point. |
| `dirty` | One position in 100 is on a street nearby and one in 1,000 anywhere. Reports have gaps of up to 120 s. |
| `sparse-reports` | Each vehicle reports every 2 to 5 s. |
| `tails` | Followers wander 20 to 45 s behind, wait at lights and take side streets. |
| `short-routes` | `tails`, and everyone takes the shortest way across town. |
| `teleports`, `mass-jump` | In tick 90 one rider in 250, or in 10, moves to anywhere in the city. |
| `countryside`, `lonely` | One rider in 50, or 25, is far out on a country road, or else in two emptied outskirts. |
| `stale-fixes` | Rides last 2 to 14 minutes. 40% of them, and all other trips, start with 1 to 70 reports of a cached place. So 5% of windows are *split*. |
| `wild-points` | One device in 19 sends 1% of its points anywhere. As many put 15% on the next street, lose 40%, or report every 2 to 61 s. |
| `flicker` | One rider in 31 and one other vehicle in 97 jump among up to six fixed places, or share an id with a device elsewhere. Every fix downtown is 20 to 80 m off. |
| `query-churn` | Each tick, one rider in 50 gets a query with any k, for up to 20 ticks. |
| `fleet-churn` | One device in 20 takes a new id every two minutes, and one in 47 shares a car. Every 150 ticks a district falls silent for 20 or 70. |
| `everyday` | `lonely` and the last five. Steady from about tick 130. |
| `wrong-place` | `everyday`, and for 60 to 120 ticks from about tick 85 most devices of a central district report one far spot: 1% to 2% of vehicles and about 5% of riders. With an even seed they go round it. |
| `country-day` | `everyday` everywhere. Each city has a peak of 145 ticks, and they begin in turn from tick 30 to 270: a fifth of its riders drive from downtown to one suburb, and twice as many brief queries start. One of the three largest has a `wrong-place`, which `--wrong-place` sets. |
| `country-night` | Rides last 2 to 14 minutes, and each device keeps a period of 1 to 5 s. A quarter of the riders share a car, and half have a driver whose phone reports too. Crowds round one venue for every 50,000 nodes grow from 5% of the riders to 10%. A fifth of the `--queries` start in one tick from 80 to 100. No fix is wrong. |
