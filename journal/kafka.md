# Kafka in and out

> The topic of names and marks, and the carrying of positions, are overturned by [kafka-without-state](kafka-without-state.md).
> What a task holds in an outage, and its giving up of positions as `unknown`, are overturned by [kafka-arrears](kafka-arrears.md). How it skips, orders rides and resumes is overturned by [skipped-records](bugs/kafka/kafka-skipped-records.md), [revived-ride](bugs/kafka/kafka-revived-ride.md) and [false-changes](bugs/kafka/kafka-false-changes.md).

**Problem.** Joining a fleet's Kafka topics to Tailwatch took 114 lines of glue. Ids were UUIDs, times were milliseconds, and after an outage the consumer stayed late for another 30 s.
Kafka Connect already does offsets, scaling, converters and dead letters, so the answer is three connectors on the Java client. The options below were reasoned out, and only the chosen ones were built.

## How results get the user's own ids

A match can be any vehicle of the fleet, so the source needs every device's name, and not only the riders'.

| Option | Against it |
| --- | --- |
| Pack the text into the id | 63 bits hold no UUID. It is kept for plain numbers, such as IMEIs, which then cost nothing. |
| Give out numbers from a table | Every task must agree on it before it saves a position, and to lose it mixes up vehicles |
| Keep names in the servers | A new stored format, and bytes on the per-tick path, for one kind of client |
| The source reads the positions topic | All of the fleet's records again, with the sink's converter and transforms |
| Leave the join to the user | That is the glue |
| **A hash, and a topic of names** | The connectors need a Kafka client's settings of their own, as Connect lends none |

The way in is stateless, so losing the topic costs only names until the sinks restart. A sink writes a name before it sends the position, and the source reads to the topic's end before it writes a tick. So no name is missing.
Hashes have 62 bits, not 63, so that none can equal a small number.

## Redelivered rides

The cluster forgets a query 120 ticks after its end, so it cannot tell an old start from a new one. `from_tick` can protect a later ride from an old end, but nothing there stops an old start. So each ride's latest record is marked in the same topic.

The first plan wrote the mark after the change. But a task acts only on the last of a ride's records in a batch, so a replaced task that woke between another's change and its mark could have undone it. The mark now comes first, a change names the version
from before the topic was read, and a record that equals the mark is simply made again. Each entry is its own key, so compaction cannot keep a woken task's old mark in place of a newer one. A ride has a longest life, which is what lets marks expire.

## The present first

Reading a backlog only to refuse it takes as long as reading it: at a third of a task's capacity, half of the outage again. So the task seeks by timestamp, and counts what it passed. Those records make no dead letters, which is the price;
a setting reads them all. During an outage of Tailwatch a task holds 100,000 unsettled positions and then pauses, so its memory is bounded and its offsets stay behind them.

Connect treats a seek as a committed offset for any partition that `preCommit` leaves out, so the task names them all.

## Carrying a late position

Sent at once, the first late position would take the tick from a newer or a timely one, since the first stored wins. So it is held until 300 ms before the close. It is off by default: the result says `exact` of places that are wrong.

## Where the source resumes

Connect keeps an offset only with a record. With no ride, or no change, the offset grows old, and a restart would write `incomplete` for ticks that had been fine. A new source that crashed before its first offset would skip ticks.
Heartbeat records mend only the first, and need a topic that passes through the user's converter. So the source notes in the state topic that it had nothing to write from one offset to a tick, and believes the note only if that offset is the committed one.

Writing only changes is off by default, because a dead source then looks like a quiet ride.

## A first look at speed

The first `SinkBenchmark` drained 4 million JSON records of 500,000 UUIDs into one server with no queries, on a graph of two edges. The broker, worker and server shared four cores of a busy machine. Each figure is one run, timed by commits that are
a second apart, so it may be 15% off.

| Tasks | Converter | Place | Positions/s |
| --- | --- | --- | --- |
| 1 | JSON | Edge | 356,000 |
| 1 | JSON | Coordinates | 369,000 |
| 1 | Bytes | Edge | 367,000 |
| 2 | JSON | Edge | 402,000 |

Neither the converter nor the form matters, and a second task adds little. So the limit is elsewhere, perhaps the shared cores.

In the test that kills the worker, a restarted task had passed 50,000 old records and was saving again 0.3 to 0.5 s after its first refusal, in two runs.

The first version skipped by Kafka's timestamps alone. A busy producer whose clock is a few seconds behind would then have lost timely positions, so the last record's own time must be old too.

## Speed

`SinkBenchmark` drains a topic of UUIDs and coordinates in a city of 10,000 intersections, through Connect's JSON converter, and counts what the servers have saved.
These are single runs with `-Dservers=1 -Ddevices=100000`. The broker, worker and server shared three cores of a busy machine, so they show the cost, and not the growth.

| Tasks | Positions/s | Worker's CPU for each |
| --- | --- | --- |
| 1 | 232,000 | 4.9 µs |
| 2 | 316,000 | 5.6 µs |
| 4 | 170,000 | 7.1 µs |

On 14 cores, with its defaults, it gave 481,000 positions a second for one task, 756,000 for two and 854,000 for four. Those were taken before the change in [kafka-arrears](kafka-arrears.md), which has a figure from after it.

A first draft kept 240 ticks open. Each takes from the servers' room for vehicles, which fell below the fleet's size, and the sink waited for room.

## The return from an outage

`OutageBenchmark` runs a live fleet through two tasks, with a close delay of 2 s and dead letters, and reads the log afterwards. Each time is from the outage's end to the close of the first tick that has some positions, and of the first from which every tick has all.
So they are upper bounds. These are single runs with `-Ddevices=30000 -Dseconds=15 -Dservers=3`, everything on the same three cores.

| Outage | Some | All | |
| --- | --- | --- | --- |
| Connector paused | 0.5 s | 1.5 s | |
| The same for 150 s, 4.5 million records | 0.9 s | 11.9 s | Five servers, and a compiler on the same cores |
| Worker frozen | 0.9 s | 3.9 s | |
| Worker killed, from its task's start | 1.3 s | 3.3 s | An earlier run had 2.7 and 9.7 s |
| All servers frozen | 1.8 s | 3.8 s | |
| All servers killed, from the first one's readiness | 0.7 s | 14.7 s | Three empty ticks followed the first, so it saved steadily only from 4.7 s. An earlier run lost nothing. The cause is not known; the servers were cold. |
| Broker killed, from its start | 2.6 s | 4.6 s | |
| One of two workers killed, from its death | no gap | 6.4 s | The example's session timeout is 6 s. |
| A shard lost, from the start of its successor's first tick | 3.0 s | 3.0 s | Five servers. That first tick was whole. |

The 0.3 s above had hidden three faults, since that test has three live devices.

1. **The sink could stay late for good.** It skipped to two ticks before the oldest open one, for devices whose clocks are ahead. A dead letter costs more than a saved position, so it never got through those two ticks, and skipped again: nothing was saved in 20 s.
   It now skips to the oldest open tick, less the lead of the last record's own time over its timestamp. A task that is still mostly late a tick later skips to the end.
   Skipping to the end at once would make a short pause cost ticks that can be saved. The price is the last skipped positions of a device whose clock is further ahead than that record's.
2. **Dead letters came before the present.** After the servers froze, each task refused its 100,000 held positions in a row: 8.8 s to the first saved one. They now wait in a queue, which holds their offsets back, and get a quarter of the time: 1.8 s.
3. **A lost shard's positions held the task's room.** They get no outcome until their ticks expire, so the task would have stayed paused for minutes after the shard had a successor. This was found by reading, and only the fix was measured.
   Once the successor's first tick is the oldest open one, they stop counting.
4. **Until then the task paused for all shards,** since a batch has positions of each, and held its room until the last had an outcome. The client now tells outcomes as they come, and the rest of a batch waits aside.
   With 10,000 devices, one task and two of five servers killed, the share saved before the successor rose from 16% to 59%. Each is one run, and neither noted whether one shard of the five was lost or two.
   Beyond 100,000 positions aside, the oldest become `unknown`. Keeping all would take up to 1 kB each for a whole lease. A batch for each shard would multiply the requests, and a short time limit would still hold the room for that long.

Some of an overloaded task's positions are saved, and which ones is chance. A cold start on these three cores was such an overload for over 20 s.
