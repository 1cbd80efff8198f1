# One cluster over three sites

Three sites worked at 10 ms apart, nearly at 30, and not at 70. A tick waited for seven to ten round trips in a row, and its deadline was fixed.
**The city now holds.** On the rig it first did worse than before: see [the runs](runs/three-sites.md), and [pacing](pacing-between-sites.md) for why.
`benchmarks/wan.cpp` delays and loses real packets, so TCP meets what it would between cities. R is the round trip.

## What a message costs

The plan counted half an R for each hop. Plain sockets on that rig showed three more costs.

| Finding | Measured | What was done |
| --- | --- | --- |
| A message's last packet is repeated only after 200 ms | 100 bytes there and back at 30 ms, with 2% lost: p97 271 ms | `TCP_RTO_MIN_US` of 20 ms on every link: 93 ms |
| Loss-based TCP cannot carry a tick | 500 kB at 30 ms, with 0.1% lost: Reno 467 ms, BBR 77. Cubic was not allowed here. | Long links use BBR, where it is allowed |
| BBR spreads a burst over about a round trip, since its rate is that of earlier bursts | 10 kB took 75 ms, and 500 kB 77 | Bulk was taken off the critical path. What crosses should cross once. |

An empty frame after each message would expose a lost tail on older kernels too. It was not built: behind a paced burst it joins the last packet, and a route's `rto_min` does the same.

## The round trips

| Step | Before | Now | How |
| --- | ---: | ---: | --- |
| The last positions reach the leader | 0 to 0.5 | 0.5 | The watermark leaves at the close. See the wrong guesses. |
| The seal commits | 1 to 2 | 1 | Appends to a distant follower are pipelined. The follower joins those that come during a write, so a slow disk syncs no more often. |
| A region has the tick | 0.5, with bulk | 0.5, one packet | It reads the replica at its own site, which needs only the news of the commit |
| Probes | 1 or 2, with bulk | The same, or 0 in a team of one site | Teams already follow zones |
| A second site has the results | 1, with bulk | 1, with bulk | Each part goes to both other sites, and the first answer counts |
| A gateway has them | 0.5 to 1.5, with bulk | 0 | It reads the copy at its own site |
| All | 4 to 7.5, and four of bulk | 3 with a team at one site, else 4 to 5 | |

A site's two copies also know of each other. So a lost site starts no repair, which would have sent 30 MB a second down the link that new results need.

It costs a third copy of each result, and every replica serves: each keys for itself, and keeps 76 bytes more a vehicle, which the memory account charges. None of it applies under 5 ms.

## Distance

A zone's *distance* is about the shortest of the first thousand round trips to it. Load cannot lengthen that, and a link that slows later is sick and not far. A server's own distance was one number for all
its neighbours, which changed when its near ones were lost. These now add to it: the silence that makes a peer quiet (1.5 R), a seal's wait for a gateway (2.5 R), an overdue save (2 R), and an overdue copy (1 R).
Elections already added twice the last round trip. The 350 ms that make a suspect are unchanged.

## A longer deadline

`--deadline-ms` may be up to two ticks. A region still holds one tick at a time, so the slack adds no capacity: it lets one late tick push the next back.

| Option | Verdict |
| --- | --- |
| Give all slack to delivery | The waits are before and amid the searches |
| Let searches run on, and end the pause at the next close as before | An overloaded region then never plans, and every later tick is dearer (reasoned) |
| **Two thirds to the searches, and a pause keeps a sixth of a tick** | Built. An overloaded region has the usual rhythm, only later. |

Searches end before two ticks have passed, so "the newest closed tick" is still the next one, and none is skipped that could be on time.

## A second replica for a slow read

On forty machines with three teams, the ticks that were still lost had one leader that sealed within 160 ms and served at 550 to 850. So a region asks a follower too, once a read is 100 ms old and has taken twice as long as most shards'.
When all are slow, none is asked. A follower that lacks the epoch's keys declines, since making them would take it longer than the wait.

## Wrong guesses

- **That the watermark could leave 20 ms before the close, as in one data centre.** What a gateway takes after it then loses the race with a distant seal. One batch did, in 40 ticks: 0.012% of all positions.
- **That the very shortest round trip is the distance.** In one seed a suspend shortened one, and its server called itself sick for good. The four shortest batches of twenty are now ignored.
- **That a round trip is what a hop costs.** At 70 ms the seal still takes 2 R, and the copy 1.6.

## Not built

**A follower that commits by itself** would save half an R, but only outside the leader's site, which still waits a whole one. It is sound if all of these hold: the voters are three and settled, the leader has committed an entry of its term,
it says that it has synced the entry, and the follower then syncs it in that term. Those are the facts on which the leader itself would commit. Ratis has no hook for the leader's sync.

## What stands in the way

The changes were chosen at small loads, where bytes cost nothing. [Pacing](pacing-between-sites.md) has since dealt with what follows.

**One BBR connection that is never idle.** Every ten seconds it sends four packets a round trip for 200 ms, and it then drains its backlog only slowly. With 200 kB every 100 ms and 0.1% lost, a message's delay was, in ms:

| Connections | 30 ms: p50 | p99 | 70 ms: p50 | p97 | p99 |
| --- | ---: | ---: | ---: | ---: | ---: |
| One, BBR | 49 | 104 | 111 | 417 | 672 |
| Four in turn, BBR | 47 | 125 | 107 | 180 | 200 |
| Sixteen side by side, Reno | 51 | 149 | 91 | 221 | 230 |

That is one run of three flows each. Saves, appends and heartbeats share one such connection, and a seal waits for 24 of them. Four in turn would need watermarks and appends to be put back in order.
