# A store that is mostly not on the heap

> Followers do not work out keys any more, but [copy them](keys-on-every-replica.md).

## The problem

Servers ran out of heap with most of their cores idle, and the log was five sixths of it. A replica kept 225 ticks at 4 bytes
and 370 bytes of tables for each vehicle, and every replica also kept keys. With ids in a new random order each tick,
looking them up was 15% of all the CPU of five servers. The whole product may have 1.5 kB a vehicle that cannot be paged out, and
matching needs about 800 of that. So a replica may have about 150.

## Where sealed ticks live

`StoreBenchmark` and `LosingStores`, the city with 63-bit ids, thread CPU time. The machine was shared, with a load of 30 to 40 on 32
threads, and equal runs differ by up to a third.

| Design | Heap a vehicle and replica | CPU a position | To take over, a vehicle |
| --- | --- | --- | --- |
| Columns on the heap, as released | 1,270 + 200 for keys | 66 ns, + 25 for keys | keys were ready |
| Rows of ten ticks, packed on the heap | 527 for positions alone | 6 ns more, to pack | 0.3 to 0.7 µs a window |
| Followers keep entries undecoded | none on followers | none on followers | 3.3 to 3.9 µs, and then keys |
| **Columns in mapped files** | 98, + 92 for keys on the leader | 24 ns, + 33 and 28 on the leader | 0.9 µs for keys, 1.7 µs a window |

With three replicas and serving, the released store took 298 ns a position and this one takes 152. On everyday traffic with 40 regions it is 370 against 137,
from runs at different times. The released store's figures count its keys three times, as its followers worked them out too.

- **Packing** gives 2.3 bytes a position, three times the budget. Each row of ten pays for its first point and its index, so the 1.3
  bytes of a whole window on the wire are out of reach. It would read windows quickest.
- **Undecoded followers** cost nothing until one must serve. When one of three servers is lost, that is 667,000 vehicles and
  2.4 core-seconds before the first key, on four cores that must also take over its matching. For a shard of ten cities it is 6, on one thread.
- **Mapped files** need no new format on disk, since nothing in them lasts. Writing a column costs 1 to 4 ns a position.

Writes go through the channel, because a full disk under a mapping is a signal and not an exception. Files are used again, since
on virtual machines the first touch of a page can cost 2.8 ms a MB. They stop growing at half of the disk's reserve: otherwise a folder
from the first release, on a nearly full disk, would fill it during replay, fail its Raft log, and start over for ever.

A column stores only the positions that exist, found by counting bits. That costs a few nanoseconds a read. In return rare reporters,
ids that have rotated and far-apart ticks cost a bit and a half a slot, and the files are never larger than the log by much.

An open tick is a list and not a column. That spares a cache miss a position, is the order that drafts need anyway, and takes memory only for
what has come.

## Numbers for ids

A 63-bit id is two thirds of a position's 12 bytes, and on five servers the work that goes with bytes (writing, checksums, TLS, copies) was an estimated
14% of all CPU.

| In the log | Bytes a position | Leader | Each replica | All three |
| --- | --- | --- | --- | --- |
| Ids | 11.9 | | 31 ns | 93 ns |
| **Numbers, given afresh every 16 ticks** | 6.6 | 33 ns | 16 ns | 81 ns |

The bytes are counted from the widths, and the times leave out packing. So the gain is the bytes, and a replay without lookups; the
CPU of storing hardly changes. Where few of a batch's vehicles report twice in a span, the batch grows by up to 2 bytes a position.

These were weighed and not built:

- **The leader's slots as numbers**, declared in the log. A declaration could overwrite another, so an entry written just before a change of leader
  and back could store a position under the wrong vehicle. Numbers that are only ever added stay right whatever is committed in between.
- **One dictionary for ever**, in the checkpoint. It saves the last 5%, but adds 1 to 13 MB to a checkpoint of a few hundred bytes, and needs a rule for reusing numbers.

## Keys only where they are read

Followers used to work out keys in case they had to take over, which was a sixth of the store's CPU. Now a new leader starts from nothing, on
all its cores. With the city on three servers of two threads and one killed, on the loaded machine, each survivor spent 0.9 core-seconds on
keys and windows, 1.6 on matching and 1.1 compiling, and two ticks were stale against a goal of one. Keys kept ready would save about a tenth of that work,
for 56 ns a position always. Sending the leader's keys to its followers once an epoch would be far cheaper, and is untried.

On 40 machines with 13 shards, losing a shard's leader just before a close made one tick incomplete in each of two trials. Saving was slow to return too,
which keys do not explain, but they are part of it: taking over such a shard took 150 ms of CPU after a warm-up, and 400 in code that had never run.
Warming up on mapped columns instead of the heap's made no clear difference.

## Replay

After a restart all of a server's replicas replay at once, in code that has never run. With 400,000 vehicles and 100 ticks, a server's replicas
took 7.6 to 11.5 core-seconds, at least 190 ns a position: twelve threads shared the counters of profiled code and starved the one compiler thread.
`ReplayWarmUp` runs that code first, alone. They then took 3.1 to 3.5, and 1.1 s on the clock instead of 2.6 (one restart of three servers each).

A restart is still not exact within 10 s. Keeping the columns across it would leave seconds of log to replay instead of minutes, but they would then
need syncs, checksums, the ids of their slots and a format.

## Wrong guesses

- **That a `ByteBuffer` view is as quick as an array.** Code that saw both heap and mapped buffers sealed in 13 to 16 ns a position and served in 17 to 32. Over
  arrays, with mapped parts copied in bulk, it takes 6 and 11 to 18.
- **That serving would get much cheaper.** A path costs about what it did. Sending a column's codes as they are doubled a reply, to 4.5 bytes a
  path, and saved the region 16 bytes a path and 3 ns. Windows are slower to read from small mapped pages than from the heap's huge ones.
- **That every arrival in an amendment is a new trip.** One that was silent for W − 1 ticks has left the draft and comes back on its old trip. `HandoffTest` caught it.
- **That ORing the points gives their width.** It gives all ones, and adding one for "no position" then cost a fifth byte.

## Figures of 55da99f

2M vehicles with 63-bit ids in random order, and a full log. Thread CPU time of one run a column, on 32 virtual AMD EPYC cores that other work
kept busy; equal runs differ by up to a third. Raft, messages and the packing of entries are not included.

| | Steady, 5 regions, 12 shards | Everyday, 40 regions, 40 shards |
| --- | --- | --- |
| Numbering a position, on the leader | 33 ns | 28 ns |
| Storing, sealing and writing it, on each replica | 24 ns | 18 ns |
| Serving it, and loading it at the region | 20 ns | 19 ns |
| Keys and changes of owner, for each path and tick | 28 ns | 37 ns |
| **All of that, with three replicas** | **152 ns** | **137 ns** |
| Heap of all three, for each vehicle | 386 bytes | 365 bytes |
| Mapped bytes of each, for each vehicle | 1,003 | 886 |
| A new leader's keys, for each path | 0.9 µs | 0.8 µs |
| A lost region's paths, for each window | 1.7 µs | 2.6 µs |

## Trusting a scratch file

With a hole punched in one, as after a failed writeback, a path came back empty with 200 and an export called a tick whole. The kernel can
swap a page's contents at any moment, so checking once, or now and then, leaves a gap.

| Option | Verdict |
| --- | --- |
| Sync each file | Reports a failed writeback, but not later damage, and costs a sync a tick. Not built. |
| A CRC of the whole column after each read | A region's read of a few windows touches 60 columns of 750 KB. Not built. |
| A check byte with each position | A fifth more disk, and one stale position in 256 passes. Not built. |
| **A sum in every 128 bytes, checked by the read that uses them** | 7% more disk, and no further cache miss. |

`StoreBenchmark plain . EVERYDAY 450000 40 3`, four variants at once on five cores of a busy host, one run each:

| The sum | A tick, ns a vehicle | An epoch's turn | A new leader's keys | A lost region's window |
| --- | --- | --- | --- | --- |
| None | 17.3 | 62 | 883 | 7,100 |
| Over a `MemorySegment` | 18.5 | 95 | 1,173 | 13,800 |
| **Over a `ByteBuffer`** | 17.6 | 75 | 967 | 11,000 |
| With the Vector API | 17.7 | 64 | 992 | 7,300 |

We expected the segment's loop to be nearly free. Vectors are, but a small `replay` runs without their module, so they would need a scalar twin.

A tick that could not be written used to stay on the heap, outside the memory account. Now either failure stops the replica, and the
existing repair reopens it from its log. That replaced the scratch's own watch on the disk.

## Costs in 0.2.0

Nanoseconds of thread CPU time on five cores of a busy AMD EPYC host, one run, with everyday traffic and 40 regions. Raft and messages are not included.

| For each | ns |
| --- | --- |
| Position, numbered by the leader | 24 |
| Position, stored, sealed and written by each replica | 21 |
| Position, served and loaded by its region | 20 |
| Path, at an epoch's turn | 75 |
| Path, keyed by a new leader | 970 |
| Window of a lost region | 11,000 |

```sh
mvn -q -DskipTests package
java --add-modules=jdk.incubator.vector -Xmx2g -XX:+UseTransparentHugePages -cp 'benchmarks/target/classes:cli/target/lib/*' \
  io.tailwatch.benchmarks.store.StoreBenchmark city . EVERYDAY 450000 40 3
```
