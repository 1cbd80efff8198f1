# Pacing between sites

On the rig, with packets of 1,500 bytes, the city at 30 ms had [fallen from 72% on time to 9% and 28%](runs/three-sites.md). There were two causes: the rig's relay was full, and BBR slowed links that had room.
Both are fixed, and the city is [100% on time at 30 and at 70 ms](runs/three-sites.md#the-city-on-one-machine-with-eight-relays). R is the round trip.

## The suspects

| Suspect | Finding | Verdict |
| --- | --- | --- |
| The relay is full | Plain sockets filled its one core at about 50 MB/s, and messages then took 8 s. Half of the city took half of the core. A write to the device also runs the receiver's TCP. | **The regression.** Eight relays now share the device's queues, and `pinned.py` prints their load. |
| Teams multiply the bytes | The city sends 72 to 83 MB/s between sites, with two or three teams | They filled the relay. A real network must have room for them. |
| TCP's rate | See below | **What was left:** 99.5% on time, and up to eight ticks for a lost site |
| The timeout of 20 ms | One server of half the city had 43 timeouts in 800,000 packets, and 2 were found needless. With only small messages and 0.5% lost, it repeats twice as many packets as one of 200 ms. | Kept. A lone reply that is lost [costs 93 ms with it, and 271 without](three-sites.md#what-a-message-costs). |
| False verdicts on leaders | Each election moved traffic to a connection that BBR had slowed | They made it worse. Nothing was changed. |

## BBR forgets

`ss -ti`, four times a second, showed connections with up to 1.3 MB unsent on links with no limit. One that carries 1.2 MB/s went so:

| Seconds | 0 | 0.3 | 0.5 | 0.8 | 1.1 | 1.3 | 1.6 | 2.2 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| BBR's estimate, MB/s | 0.1 | 0.2 | 0.4 | 1.2 | 2.1 | 2.6 | 3.2 | 4.4 |
| Unsent, kB | 686 | 737 | 682 | 1,077 | 631 | 567 | 425 | 487 |

The estimate is the most that the last ten round trips delivered. Samples from a sender with nothing to send do not lower it, but the first other one does, however small. It then gains a quarter in eight round trips.
A tick's traffic is bursts and lulls, and a fault moves it all to connections that had only heartbeats.

| Option | Verdict |
| --- | --- |
| Reno or Cubic | About 2 MB/s a connection at 30 ms, by Mathis's bound. Cubic is not allowed here. |
| Sixteen Reno connections side by side | [p99 149 ms at 30, and 230 at 70](three-sites.md#what-stands-in-the-way). Frames would need cutting up and putting in order. |
| Padding, to keep the estimate up | It would send the peak rate all the time (reasoned) |
| A least pacing rate | A socket can set only the most |
| **A new BBR, whenever the connection has sent all and the last is 200 ms old** | Built, as `Pacing` |

Setting `TCP_CONGESTION` to Reno and back keeps the window, and returns BBR to its start. There it paces at 2.9 windows a round trip, and never lowers that. It also never reaches its ten-second probe.
Links under 5 ms are left alone. A longer one gets BBR wherever the system allows it, whatever the default.

These are plain sockets with the city's bytes and 0.1% lost: 1.5 MB/s of saves and appends with lulls, and 1.75 MB of results a tick on a second connection. Each row is one run of 25 s on six pairs, beside other work. The least possible is R/2, and 1.5 R after a loss.

| R, ms | BBR | Saves: p50, ms | p99 | Most | The last part of the results: p50 | p99 | Most |
| ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 30 | As it is | 25 | 404 | 689 | 52 | 265 | 892 |
| 30 | New each second | 18 | 65 | 115 | 20 | 55 | 65 |
| 30 | **New each 200 ms** | 18 | 60 | 121 | 20 | 55 | 71 |
| 70 | As it is | 42 | 142 | 357 | 89 | 765 | 1,136 |
| 70 | New each second | 40 | 140 | 185 | 45 | 123 | 181 |
| 70 | **New each 200 ms** | 40 | 135 | 240 | 47 | 142 | 151 |

The two periods are alike here. The shorter leaves less time for an estimate to collapse, after which the backlog would prevent a renewal.

## What it costs on a narrow link

A new BBR does not know the link's limit. The same 24 Mbit/s went through a bottleneck with a queue of 20 ms, at 30 ms. The first rule, to renew whenever nothing is unsent, repeated a sixth of all packets.
So a connection is renewed only if it has repeated under 2% since the last time.

| Link, Mbit/s | BBR | Packets repeated | Saves: p99, ms | Results: p99, ms |
| ---: | --- | ---: | ---: | ---: |
| 300 | As it is | 0.1% | 961 | 512 |
| 300 | **Renewed under 2%** | 0.1% | 61 | 80 |
| 100 | As it is | 0.2% | 542 | 303 |
| 100 | Renewed always | 0.9% | 187 | 451 |
| 100 | **Renewed under 2%** | 0.4% | 69 | 91 |
| 50 | As it is | 3.2% | 634 | 417 |
| 50 | Renewed always | 17.7% | 235 | 521 |
| 50 | **Renewed under 2%** | 3.6% | 767 | 358 |
| 20 | As it is | 3.4% | 10,238 | 9,425 |
| 20 | Renewed always | 4.5% | 10,331 | 7,987 |

With under three times the mean rate, then, it gains nothing. What it does to other traffic on a shared link was not measured.

## A lost site

Most of its cost was BBR's too: see [the runs](runs/three-sites.md#the-city-on-one-machine-with-eight-relays). With that fixed, half of the city on slow cores still lost 2.4 ticks in one run, in three ways. Neither fix was measured alone.

| Ticks | Why | What was done |
| ---: | --- | --- |
| 0.9 | The results were ready at 800 ms, and written at 1,070. The subscriber's gateway seems to have died amid an event, whose pieces excuse it until 400 ms of silence. | They excuse it only until a keep-alive is missed, at 250 ms |
| 1.0 | The elections fell on the close, and the seals ended at 470 ms. The team that was left needed until 830. | Nothing |
| 0.5 | The rest of a team that had lost half of its servers kept its share while it loaded. The other team stopped at 670 ms, with only its own. | For four ticks, that one goes on with the other's share until that has been found |

## What stands in the way

- **An election still takes 7 R,** counted from the code: a survey, the vote, the new leader's first entry, two for the gateways' repeats, the seal and its news. The vote also waits for four syncs in a row.
  From the loss to the last new leader took 530 ms at 30 ms, and 820 at 70. One R of the repeats could go, if the leader took their arrival for the answer.
- At 70 ms a lost site had 2% to 4% of one tick's positions refused. That was not traced.
- It relies on how Linux restarts BBR, and was tried only on 7.3 and simulated links. `PacingTest` checks the rule, but no test has a long link.
