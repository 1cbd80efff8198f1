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
