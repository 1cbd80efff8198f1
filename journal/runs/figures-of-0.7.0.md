# The figures of 0.7.0

## The questions for separate machines

One machine has too few cores for any of these.

- What do the day and the peak lose on ten servers of 4 cores when a zone of three or four is lost?
- Do 50,000 TLS streams move to other servers within 10 s, without making positions late?
- Does the city hold over three sites when packets have 1,500 bytes, as they do between real sites?
- What are the release's figures on ten, twenty and forty servers, in turn with 16a7ad5a, and what is the largest load that 5, 10 and 20 hold?
- The first machines' hosts were far busier than any before. Is the release worse than 16a7ad5a by day on ten other machines too?

[One machine's figures](scorecard-of-0.7.0.md) have their own record.

## The machines

They are virtual AMD EPYCs with 4 GiB a core, [as before](where-the-time-goes.md#the-method), with server i in zone i mod 3. The release is 7824a65e. A row is one run, of 110 to 170 ticks after 60 to 70.

**Their hosts were far busier than in any earlier run.** Of the time that a machine wanted to run, the host took 12% at the median and up to 38%. Servers gave up their regions as slow 6 to 12 times in a run of the day, and 41 to 82 times on forty.
The senders were short of cores too, and in most runs kept some positions until too late. So these figures say what a bad cloud does, and not what the changes gained.

Every run was checked for order and gaps. Only one of the peak was compared with the oracle, and its 16 samples were equal. In three others a time limit ended that comparison.

## The day, in turn with the last release

Ten servers of 4 cores, in the order of the rows.

| Machines | Seed | Build | On time | Saved | p50, p99, ms | Cores: matching, all |
| --- | ---: | --- | ---: | ---: | --- | --- |
| First | 9401 | 0.7.0 | 99.22% | 99.92% | 844, 942 | 10.5, 19.4 |
| | | 16a7ad5a | 93.73% | 99.93% | 889, 999 | 11.5, 20.9 |
| | 9402 | 16a7ad5a | 99.80% | 99.99% | 774, 922 | 12.2, 21.0 |
| | | 0.7.0 | 97.15% | 99.99% | 852, 930 | 11.3, 20.7 |
| | 9403 | 0.7.0 | 94.86% | 99.93% | 827, 958 | 9.0, 17.6 |
| | | 16a7ad5a | 99.70% | 99.91% | 729, 918 | 10.1, 18.5 |
| Second | 9431 | 0.7.0 | 95.01% | 99.85% | 881, 979 | 10.4, 20.3 |
| | | 16a7ad5a | 91.73% | 99.69% | 922, 1,065 | 12.7, 22.3 |
| | 9432 | 16a7ad5a | 99.66% | 99.96% | 778, 946 | 10.6, 19.0 |
| | | 0.7.0 | 98.80% | 99.91% | 848, 934 | 10.7, 19.6 |

**On such hosts the release is no better than the last, and may be worse.** It lost three pairs of five. Its mean is 97.0% against 96.9%, and its median 97.2% against 99.7%. The second machines were about as busy as the first.
The losses followed the drains. In the run with seed 9403, [the slowest server could not give up its region](../bugs/failover/slowest-server-keeps-its-region.md).
On calmer hosts 9a48db1c had [99.98% and 99.99%](where-the-time-goes.md#the-day-on-ten), against 99.68%.

## A hot spot on forty servers of 2 cores

| Seed | Build | On time | Saved | Cores | Busiest over the mean: median, worst |
| ---: | --- | ---: | ---: | ---: | --- |
| 9421 | 0.7.0 | 97.27% | 99.93% | 24.2 | 1.98, 4.51 |
| | 16a7ad5a | 97.09% | 99.87% | 23.2 | 1.64, 2.56 |
| 9422 | 16a7ad5a | A time limit ended it before its report | | | |
| | 0.7.0 | 97.96% | 99.99% | 24.9 | 1.76, 3.13 |
| 9423 | 0.7.0 | 97.23% | 99.96% | 23.4 | 1.89, 4.10 |
| | 16a7ad5a | 95.91% | 99.65% | 24.0 | 1.70, 4.29 |

## The other loads

| Load | Servers | On time | Saved | p99, ms | Cores |
| --- | --- | ---: | ---: | ---: | ---: |
| The city, with one team | 5 × 4 | 93.46% | 99.97% | 995 | 7.5 |
| | 40 × 2 | 98.51% | 99.79% | 942 | 23.9 |
| The day's traffic, 4M | 5 × 4 | 96.34% | 99.99% | 987 | 11.1 |
| 7M | 10 × 4 | 98.18% | 99.91% | 942 | 20.8 |
| 8M | 20 × 4 | 98.97% | 99.98% | 922 | 34.0 |
| The peak, three runs | 10 × 4 | 82.67%, 96.23%, 86.33% | 99.53%, 99.89%, 99.68% | 1,106 to 1,417 | 15.8 to 17.5 |
| Ten cities, from the 20th tick | 20 × 4 | 86.09% | 98.78% | 995 | 35.5 |

No load was held at 99.9%, so these runs give no curve. Two earlier runs of ten cities, one of each build, gave no report. They had 13 GB of disk a server, and the release's filled it.

## A lost zone

The zone's servers were killed after 30 of 110 ticks, and stayed away.

| Load | Build | Hosts | Servers lost | On time | Saved |
| --- | --- | --- | ---: | ---: | ---: |
| The day | d8e8f431 | Calmer | 3 | 96.76% | 99.98% |
| | | | 4 | 90.43% | 99.62% |
| | 0.7.0 | Busy | 3 | 73.41% | 99.58% |
| The peak | 0.7.0 | Busy | 3 | 55.79% | 99.94% |

The goal is 99.9%. The loss itself cost the first run about two ticks, and the rest was for want of cores. With six servers left, the machines were 17% idle, and matching had a third of their time.
The log and the other threads had 17%, the tunnel and the kernel 16%, and sending 9%. Fifteen servers would leave ten, and were not run.

## 50,000 streams

Five servers of 4 cores had the city's vehicles and 60,000 queries, and one was killed. The release's streams were all open after 17 s on three drivers, and 26 s on the fourth. Other subscribers were 31% on time for 24 ticks, in which 97.9% of positions were saved.
[Two earlier runs](../a-lost-servers-streams.md) were alike.

## Three sites with packets of 1,500 bytes

The city on six servers, 30 ms apart with 0.1% loss. Two clusters ran side by side, with seed 9204, and a site was killed after 60 of 80 ticks.

| Build | Before the loss | The loss |
| --- | --- | --- |
| d8e8f431 | Three of the six ticks that it printed were wholly stale | It was all stale when a time limit ended the run |
| 6a2dd0f5, which [renews BBR](../pacing-between-sites.md) | 100% on time, 99.998% saved | 0.12 of a tick, and 0.29 more 16 ticks later |

So the collapse on one machine was not only the rig's. The stand-in team came after this run.
