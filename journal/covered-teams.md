# Covered teams: moving nothing, and duplicates last

With [teams](teams.md) the city was 99.48% to 99.985% on time in [a bad hour](runs/bad-hours.md). Restarts cost up to 0.35 of a tick, and a merge came six to eight ticks into an overload.
Reading the rules showed that a fault in one team disturbed the other, just when every result depended on that one. A team is *covered* while another finds every result.

| What happened | Why it cost results |
| --- | --- |
| A server of the team of two stopped or died, and its mate took all paths | One server has no time for them, and the shards had to serve a million |
| The team of three then gave one up, to even the teams | It was moving a third of its paths, with nobody to cover it |
| Both teams then seemed short of time, and merged | No team formed again for a minute or more, so later faults met one team |
| The other team's queries stopped at 750 ms | That was so even if their team had stalled, and 83 ms were left |
| They went on until 750 ms in an overload | The pause was then too short to plan the team's own share |

## A restart moves nothing

| Option | Verdict |
| --- | --- |
| Move the region, as one team does | It was so. A restart took two moves, and the server stood idle until its warm-up had ended. |
| Wait for every lost server | A dead machine would leave the cluster without cover for a minute, where a team of three is whole again in seconds |
| **Wait for a server that said it would stop, or if the rest would be too few** | Built, as `TeamWaits`. A wait lasts a minute at most. |

The server leaves after 3 s. When it returns it loads its old region, and compiles on real work that no result waits for. It leads nothing and is not ready until its team has found all of three ticks in a row.
So whoever restarts servers in turn stops the next one under cover. That took 24 s on servers of 4 cores, and 40 s on servers of one.

## Duplicates last

| Option | Verdict |
| --- | --- |
| Merge sooner | The least is about four ticks: one to see it, one to tell, two to take effect. Every late seal or move would look the same, and cost the cover for a minute. After a few overloaded ticks half of the merged map's queries are cold. |
| Shares by place, so that each server's share is its region under the merged map | Path upkeep could then go last too, and a merge would find no query cold. It needs a third map in the control log, redrawn with each of the others. Reasoned only. |
| **Each region tells when it has its team's share, and the others drop duplicates by that** | Built, as `SpareWork` |

A region searches for the other team's riders until the searches' limit if that team lacks them. If it has them, the work only keeps queries warm. It then ends at 750 ms, or at once if the region's own share took over
half of the tick and its last pause was too short. Probes carry their tier, so they go last on every server. Path upkeep is still done twice.

Teams that only split the queries cost little more than one, so they no longer merge for being busy, until that has lasted a minute. They merge in haste only if half of the regions lack time for their own share.
On forty machines three teams rode out a hot spot's worst surge with no loss, merged for its one overloaded region, and then lost results in 13 smaller surges.
The same goes for the teams that a lost zone leaves.

## What it gains

[The runs](runs/bad-hours.md#with-covered-teams) have the figures. The two changes were not measured apart.

## Wrong guesses

- **That a wait should end when the covering team misses two ticks.** Those are mostly late seals, which every team has. The recovery then made later ticks late too, and on one-core servers it began the old chain of moves. A wait now ends when that team is overloaded, loses a server, or has lacked its own share for five ticks.
- **That half a tick for a team's share leaves no time for duplicates.** They mostly fill the time in which probes travel: events left at 410 ms, and the teams ended at 395 to 470. Ten servers of 2 cores need 545 ms for their share, so they
  dropped their duplicates for nothing and then did not stand in for a paused server. The last pause now counts too, and a quiet server is stood in for even with cold queries.
- **That a stop finds cover at once.** One came a moment after a collection had stalled the other team. A stopping server now waits six ticks for cover before its region moves.

The simulation showed two more faults of the rule. A moment with no standing query undid a split that was half done. And a server that heard of a merge before it wanted one did not rest, so as the next leader it would have split at once.

## What stands in the way

- **A tick that is loaded after 600 ms.** Three ticks were 96% of the loss in the runs on five servers. In two, every surviving leader sealed 190 to 640 ms late, so no team could help. We suspect the one disk that all five share, or untouched heap, but have shown neither. [Later runs](runs/bad-hours.md#with-the-heap-touched) had no such tick.
- **Teams at their limit cover little.** A stall and an election take 200 ms, and ten servers of 2 cores have 250 to spare.
- **A crash among teams that only split the queries** finds the other's queries cold. Merging the survivors as the recovery would load no path. It was not built.
- **A stop while a team is being founded** has no cover. Its move met that team's first load, and cost 0.8 of a tick on one-core servers. It now waits its six ticks too, which was not run.
- **A team's first ticks.** On one-core servers a run with doubled queries was 99.0% on time in teams and 99.9998% as one team. The cause was [untouched heap](founding-a-team.md), which is mended.
- **One team** has none of this: see [its bug](bugs/failover/rolling-restart-costs-ticks.md).
- **A plain HTTP client** waits for the one server that it talks to.
