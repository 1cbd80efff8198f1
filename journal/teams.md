# Teams: computing every result twice while there is time

> **Partly overturned.** A [covered team](covered-teams.md) waits for its server, and teams that are short of time drop duplicates before they merge. A new load [counts for more](shares-by-time.md#teams).

Each result had one server that could make it. So a pause of 1.3 to 1.6 s cost 0.2 to 0.5 of a tick, while most cores idled. On ten shared machines the country by day was 99.29% and 99.76% on time,
and the two clusters missed different ticks. Matching is a function of the sealed log, so spare servers can do it again. A *team* holds all paths under its own map, and a gateway takes the first exact result.

The runs are in [runs/teams.md](runs/teams.md). All are single runs on five servers of one core, beside other work. The full-size city was not run on five servers.

## The options

The first four were weighed with a prototype that had fixed teams, on six servers of one core.

| Option | Matching CPU | Verdict |
| --- | --- | --- |
| Teams that only split the queries | 1.07 times | After a fault the other half is cold, and the slowest region 4.6 times slower |
| A warm second holder of each region | 1.36 | Saves 25 ms, for seven times the moves |
| Searching again when a result is late | 1 | Reasoned only: it starts late, and cold |
| Fixed teams | 1.56 | 99.89% to 100% through stops and kills, against 95.2% and 98.9%. On full servers 85.0% against 96.9%. |
| **Teams that form and merge by measured time and memory** | 1.65, while they last | Built |

## What each part gains

| Part | Gain |
| --- | --- |
| A second team | Through the same 20 pauses, 0.11 ticks' worth lost against 1.95, and 99.88% on time against 97.83%. It costs 22% more CPU in all, and 39 ms at the median. The loss that is left was a shard leader's pause, before [quick elections](../docs/replication.md#losing-a-server). |
| Each team does its own share of the riders first | In the prototype, 95.5% against 85.0% on full servers. Shares go by the teams' sizes. A team with a quiet server has none, so the others shed nothing for it. |
| A merge that moves no path | Not measured alone. Ending one team would leave three servers with the work of five for 4 to 12 ticks, just when all are short of time. So each stretch of the curve is divided among the servers that already hold it, and the merged map starts two ticks later. |
| A lost server is awaited for 2.5 s, not 0.3, while another team keeps up | Not measured alone. Of six pauses of 1.2 to 2.1 s none caused a recovery. With one team, a pause of that length cost a recovery and two moves. |
| A gateway gives up only when every team has | Otherwise a team that sheds its spare half at three quarters of the tick ends events that the other is about to fill. `TeamsDeliveryTest` shows it. |
| A load under an unfetched map is served apart from the ticks' small reads | Reasoned only: a new team's million paths must not hold up the other's tick |

## The rule

Each region says what part of a tick its matching has lately taken. A team's sum, over the size of the smallest team, is the time that team would need. The least of the teams' figures counts,
since a team that is loading or has a slow server says too much. Memory is admitted as for one team, and the account says what part of everything a region could hold.

| The smallest team would need | Forms | Merges |
| --- | --- | --- |
| Of a tick | Up to 55%, or 35% for a third team, when ten more ticks have said so than not | Over 75%: after two ticks if no team has time, else after a minute |
| Of its room | Up to 50% | Over 80%, after two ticks |

After a merge for time or memory no team forms for a minute, and that doubles up to an hour until teams have lasted ten minutes. A cluster with no traffic is one team, since any load may come at once.

**Three servers stay one team.** They could be two and one. But that one would carry three times its load, its team would end with it, and the memory account allows a region of three only 62% of the paths. This was reasoned, not run.

**No team is the first for good.** The plan was to relabel a team when team 0 ends. Its reports and learnt speeds would have had to move with the label, so any team may end but the last.

## Wrong guesses

- **That a team of two needs the sum of five regions' time.** Five took 65% to 70% of a tick between them, and two took 45%. At the larger load it was 110% and 65%. Fewer regions probe each other less, and the compiler has finished by then.
  So the limit for forming was raised from 55% to 70%, since a quarter of the city had its second team only after 87 ticks.
- **That teams at the edge would get through a doubled load by doing their own shares first.** They did not: 93.7% on time, against 99.6% for one team. Adding 18,700 queries at once stalled the one-core servers for two ticks,
  one was then drained, and the merge came eight ticks into the surge, on four servers. Slack is worth more than the rule had allowed, so the limit went back to 55%. There a doubling cost 0.05 of a tick, and the teams stayed.
  On ten separate machines three teams lost 0.39 of a tick to a zone's loss, with a median of 473 ms on 14.8 cores. Release 0.6.0 lost 0.22, with 285 ms on 9.2. So a third team needs 35%, which was not run.
- **That mean load shows overload.** In the simulation, five of six overloaded clusters never merged: a few long steps ran over the tick while the other cores idled. A region that has been short of time for three ticks now counts as full.
- **That ten good ticks in a row would come.** Each move makes some ticks dear, so ticks now count for and against.
- The first run formed no team. Another part already gossiped under the subject `load`, and the rule read its brace as 123%.

## Asking only the holders

A gateway now asks only the regions of a tick's teams while it is searched, and all servers once one is absent or time is out. `RollCall` has the rules for giving up.
That saves nothing where every server has a region, which is the usual case. Two further steps were not built:

- **Asking one team first.** Forty gateways would make 520 requests a tick in place of 1,600. By count that is under 1% of their CPU, and every result would wait for one team's whole search.
- **Naming each region's backup holders in the map,** so that the roll call could go. Holders change within a tick when one is slow, and again with each repair, so the map would be wrong just when it is needed.

## What is left

- A team takes 2.5 times as long to search as all five did. With a shard's election before it, a one-core team at 60% of a tick ran out of time.
- A merge comes six to eight ticks after an overload begins: three until a region says so, two to be sure, and two to take effect. A surge beyond double costs more meanwhile than it would cost one team.
- Both teams read from the shards' leaders, so teams save no round trip between sites.
- A server is on its way to the second team for about ten ticks, and a fault then finds one small team.
