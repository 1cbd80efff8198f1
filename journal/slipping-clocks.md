# Clocks that slip, and zones that fall silent

[Heartbeats](heartbeats-and-clocks.md) kept the majority's time as an offset from the monotonic clock, and took several silent servers for overloaded. Both rested on a guess that
proved wrong.

## The monotonic clock is not to be trusted

It stops while a machine is suspended, and it can drift or leap on a virtual one. With one of three servers down, a suspend of 3 s gave `exact` results 2 s past their deadline, and a gain of
1 s closed ticks 0.9 s early. With all three up, a suspend still let one late result through, since the lease ran on the stopped clock.

| Option | Verdict |
| --- | --- |
| `CLOCK_BOOTTIME`, which counts a suspend | It needs native calls, and does nothing for a frozen virtual machine, a drift or a leap. |
| Give up the majority at any sign of a slip | A mere step of the wall clock would then refuse requests. |
| Call every event late while in doubt | The same step would make results stale. |
| **Hold seals and events until round trips have set the time again** | Built. It takes about 50 ms, and a tick has that to spare. |

The signs are that the wall clock, or a peer's monotonic clock, has moved 50 ms against this server's. A beat that waited in a socket shows a suspend at once, without a round trip.

A leap ahead shows in neither until a peer has answered, and looks like a silence. At first any 250 ms without a beat put the time in doubt. On 40 machines a whole tick was then late when a zone
returned, though its results had been computed in time, and this hold is the likely cause. A leap cannot make a late result seem timely. So a silence now holds only seals, and one answer ends it.

**Two servers cannot tell who slipped.** One that gained a second and one that slept for a second see the same. If their wall clocks disagree too, both stand aside. Following the later time would be right
for a suspend and would close ticks early for a gain.

The lease had protected more than we knew. With suspends added, the simulation and the fault test found three more faults:

- A request that had waited in a socket brought back a query that was deleted meanwhile.
- A query was ended at a tick that had passed.
- Timely positions were refused as `early`. Judging them by the later of the two clocks then accepted early ones, so they wait too.

## Overload does not follow the zones

Several suspects waited 1.5 s, since heaping their work on the rest could silence those too. A zone's servers always fall silent together. So when most of one zone is silent and hardly any other server is,
all of them are lost after the usual 350 ms, whatever patience they had asked for. They are lost together, so that their regions move once.

Lowering the patience for everybody was rejected: [it is what keeps an overloaded cluster together](heartbeats-and-clocks.md#overload-is-not-death).

On 40 machines a zone of 14 was lost 0.5 s after it was cut off, where it had taken about 2 s. Whole stale ticks fell from four to three. Electing a control leader and drawing the map took 0.7 s more, and the heirs then
had 780,000 paths to load. A voter's first drawing took 94 ms of CPU on a quick machine and later ones 10, so each voter now draws one recovery beforehand.
