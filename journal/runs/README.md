# Records of runs

Each entry has what one build measured, and is not updated. [Performance](../../docs/performance.md) has the current figures, and [the journal's index](../README.md) has the design decisions.

| Entry | Question | Answer |
| --- | --- | --- |
| [city-of-0.8.0](city-of-0.8.0.md) | The city through a killed leader, after the first fixes of 0.8.0 | All on time and saved |
| [scorecard-of-0.7.0](scorecard-of-0.7.0.md) | What does the scorecard give on one machine in 0.7.0? | In one run each, the bad hour, the hot spot and a crash met their goals. The day, the peak, two losses at once, plain clients and idle servers missed. |
| [figures-of-0.7.0](figures-of-0.7.0.md) | What does the release hold on separate machines? | On very busy hosts, no large load at 99.9%, and the day no better than 0.6.0 |
| [promise-check-3](promise-check-3.md) | Does 0.3.0 keep its promises under sick disks, wrong clocks and lost zones? | Nothing was lost or wrong. One hung disk cost eight ticks. |
| [cost-of-leases-and-a-standby](cost-of-leases-and-a-standby.md) | What do leases, generations and a standby cost the everyday city? | Nothing that three runs can show; a standby is 210 ms behind, and two switches lost nothing |
| [bad-hours](bad-hours.md) | What do stalls, a crash and restarts cost the city? | With covered teams and a touched heap, nothing in the last run. Plain clients lose a stalled server's share |
| [baseline](baseline.md) | What did the first working version do? | The city on five servers, with a p99 of 147 ms |
| [one-machine](one-machine.md) | The city on one machine, commit by commit | CPU fell by a quarter, and then by a fifth |
| [five-servers](five-servers.md) | The city on five machines | Every run without faults |
| [scaling](scaling.md) | Why did the first runs on 40 servers collapse? | Packets, and an overload that fed itself |
| [interfaces](interfaces.md) | What does each interface cost, and what does a flood do? | A flood exhausts memory, not a queue |
| [figures-of-c7d8627](figures-of-c7d8627.md) | What did the manual say of speed then? | Figures under easier traffic |
| [fault-matrix](fault-matrix.md) | What did 18 faults cost on forty servers in 0.2.0? | One of them met its goals in full |
| [scorecard-of-0.3.0](scorecard-of-0.3.0.md) | What did each row of the scorecard give in 0.3.0? | Everyday latency fell by two fifths, and a slow disk costs next to nothing. Most other goals were missed. |
| [cost-of-0.4.0](cost-of-0.4.0.md) | What did the fixes of 0.4.0 cost the everyday city? | Nothing that three runs can show |
| [figures-of-the-parts](figures-of-the-parts.md) | What do matching, balance, streams and the baselines measure by themselves? | The tables behind the manual's figures |
| [a-country-on-five](a-country-on-five.md) | Do five servers of 4 cores hold a country? | By night, yes. By day nearly, and the search after the close is the limit |
| [cost-of-the-fixes-of-0.6.0](cost-of-the-fixes-of-0.6.0.md) | What do the fixes of 0.6.0 cost together? | 2 to 4% more CPU in the median, which is within the noise |
| [last-runs-of-0.6.0](last-runs-of-0.6.0.md) | What did the last runs of 0.6.0 show? | No loss or wrong answer; the fault test fails on delays |
| [check-of-names-and-rides](check-of-names-and-rides.md) | Do names, ordered rides and the first-query rule hold under faults? | No loss or wrong answer was found on real servers |
| [the-city-with-names](the-city-with-names.md) | What do names cost the city, and do numbers cost more than before? | A third to two thirds more CPU with names, and none with numbers |
| [teams](teams.md) | What do teams gain and cost on five small servers? | A seventeenth of the loss to pauses, for 22% more CPU |
| [the-day-on-ten](the-day-on-ten.md) | Do teams and quick elections pay on ten shared machines? | Not on these slow hosts: the day was too much for either build and worse on the new, and three small teams bought nothing |
| [where-the-time-goes](where-the-time-goes.md) | Where does a tick's time go on separate machines, and why are the last ones last? | Half of it in waiting for the slowest region: a growing heap, hosts whose speed swings, and at the peak one burst of events |
| [check-of-teams-and-resharding](check-of-teams-and-resharding.md) | Do the promises hold under faults while teams form, the log is resharded and replicas change? | No loss or wrong answer was found on real servers |
| [check-of-sites-and-direct-writes](check-of-sites-and-direct-writes.md) | Do the promises hold between sites, with direct writes and events in pieces, and do the older bugs stay mended? | No loss or wrong answer was found. One older case still fails. |
| [check-of-0.7.0](check-of-0.7.0.md) | Does the release keep every promise under faults, with Kafka, sites, a switch, a restore and 200,000 vehicles? | No loss or wrong result was found. A path that is read just after a switch lacks its newest positions. |
| [release-of-0.7.0](release-of-0.7.0.md) | Does the release pass all faults, new seeds and the older bugs' cases, open every release's files, and take over from 0.6.0? | Yes, after two fixes to the Kafka sink. Seed 31 fails on four cores, one known case fails, and 33 of 162 cases have no verdict. |
| [three-sites](three-sites.md) | Does the city run over three sites? | Yes, at 30 and 70 ms. Over simulated links with small packets, only since BBR is renewed. |
| [a-lost-zone-at-the-limit](a-lost-zone-at-the-limit.md) | What do the day and the peak lose with a zone, and where does the time go? | The cliff is gone, and seven servers still lack the cores for 99.9% |
