# Losing a third of the servers

With 13 of 40 servers cut off for 12 s, c06c42b lost 15 ticks' worth of results and 40% of positions. Replicas ignored where servers stand. A shard loses its
majority with a chance of about a quarter, so of 13 shards some nearly always did, and every result needs every shard.

## One rule

A server with no zone is a zone by itself. So placement, the control voters, the twin of a result and the memory account each have one rule, "lose any one zone",
and a cluster without zones is not a special case.

| Question | Options | Choice |
| --- | --- | --- |
| Where is a zone kept? | Each server's own option; `config.json`; the control group's list of members | The list of members. Every leader must compute the same placement, and a running cluster must be able to change it. `config.json` only founds it. |
| How many replicas may a zone have? | Always one; or the replicas divided by the zones that are up, rounded up | The second. With one zone down for 25 s its replicas are rebuilt in the other two, so one more server may fail. Under the first, a long outage leaves every shard one fault from stopping. |
| Which comes first, zones or even load? | | Zones. A small zone then holds more replicas for each server, and `problems` says when one zone is too large. |
| What is admitted? | What fits now; or what fits without the largest zone | The second, at the price of a third of the capacity. Under the first, losing a zone would run the rest out of memory. |

These were settled by argument, and only the chosen ones were built.

## Placement alone was not enough

Each row is one run on 40 × 2 separate machines with the everyday city, in ticks' worth of results.

| Build | What it added | Cut off | The return | Power lost |
| --- | --- | --- | --- | --- |
| c06c42b | | 15 in a cut of 12 s, and no end until it heals | | |
| 6e69c171 | Placement | 6.5, and 1.5 when replicas were rebuilt | 1.8 | 5 |
| ee2da575 | [A silent zone is lost at once](slipping-clocks.md), and all survivors inherit | 6.2 | 4.4 | not run |

[The scorecard's runs](runs/scorecard-of-0.3.0.md) have the final figures.

Positions were saved from the first of these on. What was left was the regions: 26 servers must load a third of all paths, and search every moved query afresh, with
a third fewer cores.

The return was a surprise. Servers that came back still had reads for a tick 40 s old. Each shard then made that epoch's keys from nothing, in the
lane that serves the present. Shards now refuse such reads.

## Wrong guesses

- We took `set-zones` for a change of data alone. But links were keyed by the whole member, so a new zone dropped every connection, and five servers lost a whole tick.
- In a new cluster of 40, all 13 leaders are in the first zone, since placement replays the servers in order of id. We left that. A result needs every shard, so one election stops
  it as surely as thirteen, and the other two zones then lose no leader at all.
