# A dead voter stops mattering

## The problem

A replica that starts [needs the word](disk-trust.md) of both other voters. It needed it even from a server that had been dead for minutes, until a new replica had taken that one's place.
On three servers there is no other place. In a drill one server died and another restarted a minute later: no position was saved for 243 s, and results never came back without an operator.

In a group of two voters every entry is on both disks, so the survivor's word is enough.

## Options

The figures are single runs on four shared cores. Options without one were reasoned out, and not built.

| Question | Option | Outcome |
| --- | --- | --- |
| How | Both survivors promise, in the log, not to count the third | Taking it back must be committed by both too. That is a change of voters under another name. |
| | **Drop it from the voters** | The same drill costs 2 s of positions and of results. |
| Which | Every dead voter | Four control voters would become three, and an entry would be on two disks where it was on three. A power cut that one of those three does not survive would then stop a group that goes on today. |
| | **Only where the living are a bare majority of an odd number** | Three become two, and five with two dead become four. No majority gets smaller, so no cut can leave an entry on one disk. In any other set a restart needs no dead voter's word anyway. |
| When | One wait of 8 s | A restart 5 s after a death costs a generation: 41 s until saving, and 159 s until exact results. |
| | **2 s if its port is closed, else 8 s** | After a crash of the process that drill took 12 s and 13 s, most of it a slow start. After silence it still costs the generation. |
| Its return | As any new replica: delete its files, send the whole log, and let it vote when it has caught up | The group would have no voter to spare meanwhile. That is about half a minute for each of a city's shards, and one after another. |
| | Keep its files, and let it vote when it has caught up | With 200,000 vehicles and 15 s away, catching up took 3.3 s from when it was seen to be up. It grows with the log to replay. |
| | **Keep its files, and seat it at once** | In that run the leaders began to seat it within 22 ms. Nothing was rebuilt, and all 26 ticks were exact. |

Seating a third voter is free: any majority of the two is one of the three. Ratis has no call for it, so `RatisInternals.endStaging` takes its steps. It also ends the feeding of a new replica, which would hold up a drop or a return for as long as it lasts.

A server that returns is ready only when it has its seats and has caught up. Otherwise a rolling restart would stop the next one too soon.

Spare servers replace control voters after 8 s, and shards' replicas still after 25 s. The control group's state is small, and a shard's is dear to move for a server that may be back soon.

## What it costs

**One order of faults is worse than before.** C is cut off or paused for over 8 s, and A dies before C is seated again. B and C used to go on, since neither had restarted. Now B waits for A: a shard gets a new generation, and the control group of three servers stops.

No rule gives both. Let B and C go on without A, and let B's disk then be rolled back while C is cut off again. To A this looks like a dead C and a restart of B, so A would vouch for B and undo their entries.
A restart is far commoner than a long cut that is followed at once by a death. A process that has ended needs proof anyway, so dropping it loses nothing, which is why that wait is shorter.

Each restart that takes over 2 s costs every group of that server four small entries.

## Wrong guesses

- *A server that came up lately is one that returns.* For a leader that has just started, all did. A replacement was then seated at once and fed unpaced. It must have been seen dead.
- *A dropped voter only has to keep its files.* By Ratis's source, a leader that is asked for a vote by one tells it to shut down, which would cost a paused server a whole replay. `PeerRpc` clears that flag.

## Drills

Real clusters with 5,000 vehicles, two at a time on four cores. Seconds until every position was saved again, and until results were exact.

| Fault | Before | With leases and this |
| --- | --- | --- |
| Two of seven die | Never | 33, 151 |
| Of five, one is killed and another restarts 5 s later | 234, 234 | 12, 13 |
| The same, but the first falls silent | Not run | 41, 159 |
| Of three, one is killed and another restarts 60 s later | 243, never | 2, 2 |
| A power cut of five, and one never returns | 249, 250 | 40, 158 |

`DeadVoterTest` runs each rule on real replicas.
