# A shard takes a tick only under a lease, and a lost one gets a new generation

**Problem.** A shard without a quorum of proven replicas refused its vehicles' positions until an operator came, or until all that it held had expired. Two dead servers of seven stopped exact results for ever.
One death and a restart, or a power cut after which one server stayed away, cost about four minutes. The code that went on without proof was also where confirmed data was lost.

## Options

| Option | Why not, or its cost |
| --- | --- |
| Wait until the doubtful positions have expired, as before | 234 to 250 s in the drills, and nothing for a shard that has no quorum |
| Start a fresh group at the current tick | Unsafe. The old one may return with an old view and acknowledge a position, while regions read the new one. The simulation's planted bug shows it in the first seed. |
| Fence the old group by time | It trusts clocks, and a suspended machine has none that can be trusted |
| A lease of 10 ticks past the fixed tick, counted from the renewal | Saving would stop 8 s into any outage of the control group |
| **A lease of 30 ticks, which stops being extended 2 s into the silence** | Chosen. It runs out during the wait that a restart needs anyway, so the longer lease costs the renewal nothing. |

The fixed tick never falls, so no view shows a later end than the one at `Suspend`, and the successor begins after that. Seals need the lease too. Without it a returned generation seals its successor's ticks as empty.
Regions rarely see that, since they wait for a view that has fixed the tick. An export waits for no view, so the simulation now has a client that exports, and that catches the bug in the first seed.

## What it costs

In the simulation, with five servers and a window of 60. One run each.

| Fault | Ticks with positions refused | Ticks without exact results |
| --- | ---: | ---: |
| A shard is away for 10 s | 10 | 10 |
| For 28 s | 28 | 28 |
| For 31 s: it returns just after its renewal | 31 | 149 |
| For 40 s, or 120 s | 34 | 153 |
| The control group is away for 25 s | 0 | 23 |
| For 40 s | 10 | 39 |

- **An absence of 30 to 150 s costs more exact results than waiting would**, at worst five times as many, since a path is read from one generation. Those results still rank every vehicle by what is known of it. Positions are refused for 34 s at most.
- Before, saving went on through any outage of the control group. It now stops after 30 ticks.
- A vehicle's path is 503 while its window reaches into a generation that is away.
- A tick pays one check for each batch at its leader, of 20 to 28 ns, and no message or entry. A silence of over 2 s costs two control entries.

On real servers, with 5,000 vehicles, all on four shared cores. One run each, counted from the last fault. No operator came.

| Drill | Positions refused, s | No exact result, s | Before |
| --- | ---: | ---: | --- |
| Two of seven die | 34 | 153 | For ever |
| One of five dies, and another restarts at the same moment | 38 | 157 | Not run |
| The same, 5 s later: the dead voter has lost its seat, so nothing is renewed | 5 | 5 | 234 s |
| The same after 60 s, of three | 3 | 4 | For ever |
| Five are killed, and four start again 2 s later | 44 | 162 | 250 s |

## What failed, and wrong guesses

- **Suspending before the first tick is fixed after an outage.** The lease had then run out already, so a power cut's renewal came sooner, and after a long one results were exact at once. But earlier releases saved without a lease.
  On the first start after an upgrade, the new generation could have begun at ticks that the old one had acknowledged. A lease is now suspended only once the fixed tick is current.
- **The lease alone is no measure of patience.** With ticks of 100 ms it lasts 3 s, less than a restart. So a renewal also waits 25 s, counted from the last sign of a replay.
- A new generation's machine was to be told its first tick. It need not be: nobody who knows the generation asks it for an earlier one.
- **A leader whose view stands still has no lease, but is not renewed**, since its shard has a leader. Such a server now drains after 10 s.
- The bytes in flight were counted by shard, so an old generation's stuck entries would have starved its successor. They are counted by group.
- Holding every shard's ticks back for an absent one is gone, since an archive reads each shard by itself.

## What the simulation found

Its model of groups now waits for proof after a restart, drops dead voters and hosts generations. Over 5,000 ordinary seeds and about 600 disasters ran as the work went on. None lost a position or gave a wrong result.

- When two servers fell silent together, a stream waited 2 s for a result that both might hold. The others had answered before they found the two lost, and were never asked again. Now they are.
- A generation whose founders restart before they hear of it never begins. It is succeeded in turn, which costs another 33 s. That is left so, since its own lease must run out first.
- With a window of 1, a renewal still costs one result, while regions drop the old generation's paths.
- Seeds 103516 and 103971 of the last release were faults of the simulator. The end of one of two overlapping faults of a clock let another clock go wrong, and a run ended within a drained server's wait of 160 s. Both pass on that release with those two mends alone.
