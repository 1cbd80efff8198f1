# Why founding a team cost results

On servers of one core a run with doubled queries was [99.0% on time in teams](runs/bad-hours.md#a-fifth-of-the-city-on-five-servers-of-one-core), and 99.9998% as one team. Most of the loss came just after the second team was planned.
Its trace showed servers that stood still for 300 to 900 ms, and elections for their shards. The first team also moved paths while the shards were serving the second's.

## The cause

We guessed at the leads and the moves, and built a change for each before we read the collector's log. The long pauses were nearly all in the kernel: 0.56 s of one that took 613 ms.
A new team keeps 100 MB a second, and pauses copied that into [heap that nothing had touched](a-settled-heap.md). One team fills the same pages too, but slowly.

The runs are a fifth of the city on five servers of one core, on a busy virtual AMD EPYC. Each pair ran side by side with one seed. For these, the heap was touched by starting it small.

| Founding, and then twice the queries for 22 ticks | On time | In the surge | Saved | Pauses over 100 ms | Verdicts on leaders |
| --- | ---: | ---: | ---: | ---: | ---: |
| d8e8f431 | 99.33% | 98.7% to 99.1% | 99.992% | 46 | 19 |
| **The same, with the heap touched** | 100% | 100% | 100% | 5 | 1 |

## The options

| Option | Verdict |
| --- | --- |
| A new team's servers lead no shard until it keeps up | Built and dropped. The first team's latest result came at 322 ms with it and 336 without, and one server took both leads. |
| **The other teams make no move for balance meanwhile, unless they are overloaded** | Built, with two more ticks of lead, so that the new team has all four pauses to fetch in. The first team's latest result came at 336 ms, against 774. Those were separate runs, and the host was a third slower in the second, so the gain is unsure. |
| Rings in arrays so large that no pause copies them | Not built. Once the heap was touched, pauses took 20 to 100 ms. |
| Merging sooner | Not built. No run has lost a result for want of a merge, since teams that are short of time [divide the queries](covered-teams.md#duplicates-last). |

`TeamsTest` now doubles and triples a load at which teams only just form. In 15 trials with a tripled load, teams lost 94 ticks and one team 169. The simulation prices tasks and not paths, so that flatters teams.

## What stands in the way

- The split takes about 13 ticks, in which three or four servers do everything and nothing covers them. One stall of 770 ms then cost half a tick.
  On servers of one core, pauses of 0.7 and 1.5 s that met a split and a founding cost 0.46 and 3.1 ticks' worth. `FoundingStallTest`, expected to fail, loses a tick to a pause of 1.5 s.
- Teams still keep every path twice. A surge of vehicles, where this one was of queries, has not been run.
