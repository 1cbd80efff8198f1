# One way to give up work

> **Partly overturned.** Stolen time drains nothing, and a region leaves only for servers that have the time: see [shares-by-time](shares-by-time.md).

A crash cost almost nothing, but a server that was half alive stopped everybody. On 40 machines of 2 cores, a shard's leader with a disk of 20 operations a second made
every result stale for as long as it lasted. A hung disk on the control leader silenced every stream. An orderly stop cost one or two ticks, which was more than a crash.
Three mechanisms each moved some work for one reason: a set of spared servers, retiring, and the watch on free space.

## Who decides

| Option | Verdict |
| --- | --- |
| The control leader judges all servers, and commits its verdict | It can be the sick one, and a commit waits for its disk. |
| Each group's followers judge their leader | That moves leads only, and a slow follower would accuse a healthy leader. |
| A slow server says that it has no majority, so all treat it as down | The least code. But it refuses positions that it could save, and cannot be timed while it is out. |
| Commit without the leader's disk, when both followers have the entry | No election at all. It means setting Ratis's flush index by reflection, and does nothing for links, cores or a stop. |
| **Each server judges itself against what the others report, and announces what it gives up** | Built. Only the server can time its own disk, and heartbeats need no disk. |

The announcement is a `Drain`. The groups, the map's planner, the result store and the gateway each read it and move their own part, so none of them knows why.

## What counts as slow

A first trial moved the lead when a proposal had waited 120 ms. That took the slow disk from 9.9 lost ticks to 0.9, but it also moved nine leads off healthy servers, seven
of them in the cold start. So the rule compares. Disk, link and cores are each measured as a wait, and averaged over 400 ms. A server is slow when its mean is 64 ms and four
times what the others report.

- **A mean, and not the share of time spent waiting.** A share saturates, so a hung disk among busy ones would never stand out.
- **The others report their worst of the last 4 to 8 s, rounded up.** When all disks stall together, their news is always a step behind one's own figure.
- **A link must stay slow for a round trip more.** If all links are slow, so is the news of that.
- **The bar is set by the few worst of the others, and not by their median.** A third of a large cluster leads shards, and under load just those are slower.
- **Cores are the process's CPU time against what its workers want.** Its own overload, compiling and collecting count as time that it got, so a hot spot is no sickness. A probe task
  would not do, since the scheduler favours a thread that has slept. Sampling which workers are busy would not either: an idle server's short tasks would look starved.

## Taking the lead from one that cannot give it

Ratis hands a lead over only to a follower that has the whole log, which takes seconds over a saturated link. So after 150 ms the followers treat a draining leader as down for half
a second. They refuse its entries meanwhile. Otherwise an entry can arrive between the choice of a successor and the vote, and the election fails.

Ratis's public call to stand declines after a term without a leader, so each failed election cost its timer's 1 to 1.5 s. We now call its private one. That exposed a
livelock, which two tests of rolled-back disks found: a candidate stood every 350 ms in terms that a voter's fence refused without a word, and each attempt reset the timer
that would have told it the term. A candidate now first takes the highest term that it has heard of.

## Measured

The everyday city on 40 separate machines of 2 cores, one run of each. Cells are ticks' worth of results lost. The hosts were busy: the median result took 516 ms with no fault.

| Fault, for 12 s | Before | First build | Goal |
| --- | ---: | ---: | ---: |
| A shard's leader has a disk of 20 operations a second | 10 | 0.12 | 0.5 |
| The control leader has | Not run; a hung one stopped all | 0.37 | 0.5 |
| A shard's leader has 20 Mbit/s | 3.8 | 1.33 | 0.5 |
| It has 150 ms of delay | 0.07 | 1.29 | 0.1 |
| It gets SIGTERM, and starts again | 1 to 2 | 0.32 | 0 |

The slow disk was named 0.3 s after it was capped, the delay after 0.7 s, and the narrow link after 1.3 s. The loss at SIGTERM was in the ticks of the region's moves, and none at the handover.

Five servers and their load generator on four shared cores, with more matching than fits, had a third of their results stale for two minutes. None gave anything up, in the cold start or after it.

## What was wrong with the first build

- **A delay was made worse.** The region was taken as after a crash, and that cost a whole tick, where the delay alone cost next to nothing. It now gets a planned move while it keeps up.
- **The server on the narrow link gave up its region and took it back eight times in 5 s.** It asked whether enough others were up to spare it, and over its link they kept seeming down. It now
  takes a region back only after 3 s of that.
- **Two healthy servers were called slow, four times in six minutes**: three times for a disk, and once for the link. A disk stall harms nobody unless its server leads, so a follower's must now last 1.5 s.
- **A cold start on a busy machine called one disk slow.** In its first 10 s a server now needs eight times the wait.
- **A server that had just been slow raised the bar for the next.** In the simulation a hung control leader of three then kept its lead for 5 s. Servers that are known to be sick no longer count, and one
  that is well again ends its wait if nobody else in a group would lead.

## What is left

A link that narrows at a close loses that tick. The leader is already serving it to every region, and a slow round trip is known only once it has ended.

Two slow disks in one shard slow it, whoever leads. They cost five ticks of twelve on five small servers, so their replicas now move at once. The next run, on other servers, lost eight: the election took 2.3 s,
as it needs a slow disk's vote, and one replica was sent to the second sick server, which held up another for 11 s. A whole group now adds none on a sick server.
Two more runs then lost five and four.

## Healthy servers that drained

On shared machines, servers gave up work as slow 10 to 31 times a run, some before any load came. One machine did not show that. None drained without cause in a [bad hour](runs/bad-hours.md), nor when all five kept stalling
for up to 330 ms, idle or loaded. Reading the rules found two ways, and `SlownessTest` has both. They are not what drained most: see the end of this entry.

| A healthy server drained when | Now |
| --- | --- |
| It stalled once, for under 350 ms, just as its workers began. One sample then said that it got almost none of its cores. | Four samples in a row must be slow. That delays a true verdict by 150 ms at most. |
| Its site was over 64 ms from two near ones | The shortest round trip of its first seconds is its distance, up to 150 ms, and only what comes on top counts. A link that is slow from the start passes for a long one. |

The first build took a round trip across a suspend, which is negative, for the distance. That server then stayed drained for good, and three seeds of sixty found it.

A changed seed showed a third way. When all links became slow together, one server's first slow round trip had been slow only one way, so it did not wait long enough for the others' news. It now waits twice that round trip: 0 of 40 seeds drain, against 1.

Comparing a server only with its own zone was the other way to allow for distance, but a zone may have one server.

### On ten separate machines

Three runs on slow shared hosts, before any of these changes, had 28 announcements of a drain. Nineteen were `slow_region`, some of them before any load came, when only stolen time can cause that.
The log does not name the rule that fired, so this is inferred. Stolen time is a share of all of a machine's time, so on equal hosts the busier server loses more: one that is warming up, or one of a smaller team.

Stolen time now counts only once a search of that server has lately ended a quarter of a tick after its close. That should end the drains with no load, and was not run on real machines.

**What is left.** Under load the rule compared servers of all teams, and two seconds are still enough. In the day's measured ticks two regions drained. The ten ticks after them lost 0.50 and 0.80 of a tick,
and the ten before 0.07 and 0.14. Whether the drain or the slow host cost that is not known. A server's stolen time must now also be twice its teammates', which has not run on real machines.
