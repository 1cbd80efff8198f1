# Kafka connectors without state

**Problem.** The connectors kept names and the order of rides in a topic beside the cluster. Six open wrong answers came from that topic, and two rounds of fixes had each added a special case. The cluster now has names, and orders a query's changes by `as_of`. What was left to decide is how each connector does without a memory.

Only the chosen options were built, unless a row says otherwise.

## A record's time

Every delivery of a record must have the same `as_of`. A stated `time` is used to the nanosecond. A record with none has Kafka's timestamp, and a producer often writes a start and its end in one millisecond.

| Tie-break | Against it |
| --- | --- |
| None | The end wins, so an id's next ride in that millisecond is lost |
| The offset's last six digits, as nanoseconds | Built first. Two records of a ride in one millisecond changed places if a multiple of a million lay between their offsets. |
| The whole offset, as nanoseconds | A partition's records never change places. Their times run ahead by a second for each billion records, or 3.5 s a year in a city's one partition. That matters only if a ride's records are in two partitions, or only some state a time, and they are that close together. Built second. It let an end [lose to its start](bugs/kafka/kafka-end-loses-a-tie-across-partitions.md) in another partition. |
| A rank for each ride and millisecond, in the sink's memory | Not built. A restart loses the ranks unless offsets are held back, and nothing says for how long: timestamps need not rise within a partition. |
| **The partition and offset go to the cluster, beside the time** | The id's row keeps each partition's last, at about 15 bytes. A ride has ended if any of those is an end. No time is altered. One partition's alone [was not enough](bugs/queries/tie-of-two-partitions-goes-by-arrival.md). |

No single number can order both cases, and two were tried before that was seen. Another wrong guess was that the time must stay within its millisecond, which has only a million nanoseconds. An end that leaves its ride running is a dead letter. The old sink ordered such records by offset alone, whatever their timestamps. That needs a memory, so it is gone.

"Over an hour ahead" is judged against Kafka's timestamp, so that it stays true at a later delivery. If that timestamp is itself so far ahead, only the cluster refuses the record, and a delivery an hour later can count. Brokers refuse such timestamps by default.

## Offsets that go back

A topic that is made again, restored or cut short by an unclean election uses lower offsets again. An end then [lost to its start](bugs/kafka/kafka-end-loses-when-offsets-go-back.md) of the same millisecond.
From its offset alone, the cluster cannot tell that end from a redelivered one that the id's next start has followed.

| Option | Against it |
| --- | --- |
| The topic's id in the partition's number | It misses a topic that is cut short, and a restored broker, which keep their id. Connect gives a record no id, so the sink would have to ask for it, and could give an old record the new one. |
| The leader's epoch beside the offset | Connect does not pass it on, and a restored broker uses its epochs again |
| Hold a losing end until the partition is read to its last record, and then send it with no offset | It needs the brokers, and transactions' markers hide the last record. It also ends a ride whose start Kafka has lost, if the end before is read again. |
| Any end that the cluster has not seen wins | An end that waited for room, or whose request was slow, would beat the start after it |
| **An end wins if it was read later and has not been seen** | The row also keeps the offsets of that time's earlier ends, and each change carries `read_at`. It needs no id. |

`read_at` is the cluster's time at a record's first attempt, made to rise. A start that waited since before the offsets went back was read before the end, so it loses too.

Two cases cannot be told apart by any rule. An end with the ride, millisecond, partition and offset of an earlier end is taken for that one. And a new start at a lower offset than an end of its millisecond is a tie, which the end wins, since it may be a copy of the start before that end.
A copy of an end and a start, at lower offsets, ends the ride and starts it again, under a new version. For that a start that wins a tie is let in below the feed's floor.

## A repeated start

A ride's last tick is its start's time plus `ride.max.hours`, and is part of the query. So a start that a producer repeats a second later would replace the query, and end its phone's token.
Rounding the last tick to the hour needs no request, but still replaces one repeat in 720 that comes after 5 s. So the sink first reads the query, and a repeat takes its last tick. That is a request for each start, 16 at once, as before. The order of changes does not depend on it.

The same read lets a start wait for another feed's end, as before. An id has one order in all feeds, so a start that is older than that end is now refused.

A start that is given up for lack of room is sent as an end at its own time, so that it stays refused.

## The source

Connect keeps an offset only with a record, and the state topic had noted the ticks that passed without one.

| Case | Options | Choice |
| --- | --- | --- |
| The cluster may have forgotten a ride | Invent `incomplete` records, as before, or say so once | One gap record at the end of those ticks. Its first tick travels in the offsets, so a restart does not shorten it. |
| No offset | A new source looks like one that died before its first record. Always call the past a gap, or first look for results in it. | The first was built, as it takes three lines. A script that counts the topic's keys then found one too many on a new cluster, as any consumer of 0.6.0 would. So the source looks first. |
| `only.changes` after a restart | Heartbeat records in a topic of their own, or skip to the present, or read again | Read again from the offset, and compare only the lists, since those ticks now read as late. Then write each ride once, with `resumed`. |

`Staleness`, which packed each result's status into the offsets, is gone with that.

A test with a real restore found that a ride which had started after the backup just vanished from the records. A restored cluster's feed did not say `partial` of the ticks before its first. It now does.

## The upgrade

The first plan was a command that copies the running rides' names, and sets the floor to the present. Reading showed two faults. Whoever forgets the command gets results under numbers. And every record written while the connectors were stopped lies below that floor, so its start is refused and its end is superseded.

So the rides sink does it by itself, while its feed has no floor and the old topic exists. It gives each running ride its names and the time of its own latest record, repeats the last hour's ends, and sets the floor an hour before the newest old record.
The source reads the old names if its offset is an old one, because the ticks from before the upgrade have none in the cluster.

This was run with the real plugin and three servers of 0.6.0, and a worker in exactly-once mode. Rides were running, ended, ended over HTTP, and started and ended during the stop. Afterwards the old topic was deleted and the sink's offsets were reset.
The right three rides ran, the two old ones with their versions. The watched ride had a record for every tick, and no record had a number for a name.

## What it costs

The plugin shrank from 5,176 lines to 4,190, and needs one library less.

`SinkBenchmark` ran alternately on 0.6.0 and this design, with `-Dservers=1 -Ddevices=100000 -Dtasks=1`, on four cores of a busy machine. The servers differ too, since the new one stores the names.

| | Positions/s | Worker's CPU for each |
| --- | --- | --- |
| 0.6.0 | 232,000, 244,000, 248,000 | 7.3, 7.2, 7.1 µs |
| Without state | 269,000, 276,000, 289,000 | 6.5, 6.5, 6.0 µs |

A ride's names take room in the cluster. Servers that had room for 8,800 queries took 8,552 such rides.

## The benchmark's command

The figure of 269,000 to 289,000 a second is for JSON with UUIDs and coordinates, with the broker, the worker and one server on four cores.

```sh
TAILWATCH_JAVA_OPTS=-Xmx4g mvn -q -Dquick -pl kafka-tests -am test -Dsurefire.failIfNoSpecifiedTests=false \
  -Dtest=SinkBenchmark -Dservers=1 -Ddevices=100000 -Dtasks=1
```
