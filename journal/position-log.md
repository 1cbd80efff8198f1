# The position log

> **Partly overturned.** Slots and relays are gone; the rules for seals and retention hold: see [rounds](rounds.md).

The city sends 2M positions a second in 1,000 batches. Each must be on two disks before its acknowledgement (p99 50 ms),
and the log's share of the CPU budget is about 1.5 cores for the whole cluster. Every batch touches every shard, so
sending batches on as they come would make 12,000 Raft entries a second, each with three fsyncs.

All figures are from `benchmarks.log.LogBenchmark`: 5 servers in one JVM, 12 shards, loopback, one disk, 1,000 batches of
2,000 a second, 18 s of warm-up and 12 s measured, one run a row. The machine (32 virtual AMD EPYC cores) was shared and
often overloaded, so each row gives its load average. The latency tails mostly measure the other load.

## Waiting for company once, not twice

| Coalescing | Load | Cores | Ack p50 / p99 ms | Close to last seal, p50 / worst ms |
| --- | --- | --- | --- | --- |
| Gateways every 8 ms, leaders every 22 ms, each on its own timer | 65 | 3.71 | 26 / 52 | 6 / 9 |
| Shared 30 ms slots, leaders gather for 4 ms | 41 | 2.99 | 28 / 53 | 5 / 7 |
| The same, under the profiler | 22 | 2.96 | 28 / 50 | 5 / 17 |
| Shared 25 ms slots | 42 | 3.28 | 38 / 136 | 15 / 56 |
| Shared 25 ms slots, TLS, ids in random order | 52 | 3.54 | 32 / 93 | 14 / 24 |
| **Shared 30 ms slots**, with a faster vehicle lookup in the table | 89 | 2.81 | 38 / 146 | 22 / 36 |
| The same again | 85 | 2.74 | 29 / 62 | 8 / 13 |
| The same again, with collector pauses of 0.6 s | 106 | 4.29 | 155 / 2,538 | 56 / 2,465 |
| The same with 5 shards | 140 | 2.52 | 37 / 279 | 13 / 155 |

Every run accepted all 24M positions, except the one with the pauses, which accepted 90%. No run had a quiet machine, so
a p99 of 50 ms is not yet shown.

With two independent timers the waits add up, so each can have only part of the 50 ms. But servers already share a
clock. If every gateway sends at the same moments, a leader has nearly everything a few milliseconds later, and the one
wait of 30 ms thins out both the messages and the entries. The network threads fell from 0.69 to 0.39 cores. A straggler
costs one more entry, at least 14 ms after the last, and never a whole slot.

Three cases skip the wait:

- An item with the way to itself goes at once. With 20 lone positions a second the acknowledgement took 5.3 and 6.3 ms
  at the median (two runs, load 43 and 69).
- That rule would misfire on 40 servers, where each gateway sees one batch in 40 ms and always seems alone. So a leader's
  reply says whether it is crowded, and gateways that hear so keep to the slots.
- A batch whose tick closes within 50 ms is never held, so coalescing does not make a position late.

On 40 servers a batch still becomes 39 messages. A gateway gets fewer batches than there are slots, so no wait within
the budget can merge them. That case has not been measured here.

## Where the CPU goes

The budget of 1.5 cores is **not met**. By thread, in the 2.81-core run:

| Threads | Cores | Mostly |
| --- | --- | --- |
| Applying entries | 0.63 | cache misses in the table's vehicle lookup, 6M a second over three replicas |
| Ratis's log writers | 0.60 | `fdatasync` (58% of their samples) and preallocation (11%) |
| Ratis's other threads and replica upkeep | 0.62 | handing work from thread to thread |
| Network | 0.35 | system calls; Raft's traffic is included |
| Splitting, packing, forwarding, proposing | 0.28 | |
| Collector and compiler | 0.33 | |

With almost no load the same cluster took 1.03 cores, so waking threads is dear on this machine. The first guess was
that bytes would dominate. They do not: packing costs about 20 ns a position, and most of the rest is paid per entry
or per wake-up. With 5 shards instead of 12, Ratis's log writers took 0.33 cores. One fsync for all of a server's
shards is untried.

Trying the slot after the previous vehicle's before hashing cut a replica's cost for the simulator's traffic from 82 to
49 ns a position, and made no difference with shuffled batches (132 and 128 ns). It is not in the table, whose lookup has
since been changed to overlap its misses.

## Bytes

A batch is packed once, at the gateway, into three bit-packed columns, and stays so until a replica applies it. The
simulator's city takes 7.2 bytes a position, headers included, against 16 in `positions.bin`. A reply for a batch whose
positions all fare alike is three bytes.

## Decisions made by reasoning

- **Every entry carries its seal.** Separate seal entries would be enough only if a failed seal always took later
  batches with it. With the seal in each header, no loss or reordering lets a batch in after a close that was due.
- **Positions for a sealed tick never reach Raft.** The leader reads their outcomes from its table, since a sealed tick
  cannot change. The retries after an outage then cost no disk.
- **Retention follows from the entries alone.** A shard keeps 75 ticks before the published one and the 2W − 1 that their
  paths need. It also keeps the 2W ticks before where it stood 65 seconds' worth of seals ago. An outage is one seal
  however long it lasts, so outcomes outlive it by a minute.
- **A checkpoint is a mark and the retention as of now.** Entries after the mark hold parts of ticks that were later
  dropped. A replica that replayed them under the retention of their time could serve a tick with positions missing. So
  a restored replica expires those ticks from its first moment. `ShardMachineTest` restores over and over and compares
  every reply, and reads made in mid-replay.
- **Positions far in the future travel in the checkpoint.** The manual clock takes any tick, and one stray would otherwise
  pin the mark for ever.
- **A short disk or heap on any replica refuses the shard's positions**, but not its seals, so old ticks leave and make
  room. The line is 256 MB free, or a tenth of a small disk, and 65% of the heap.
- **429 only if every shard refused.** Once one part of a request may be saved, the refused parts are `unavailable`.
- **Readers ask the leader**, and try another replica when it is down or 150 ms overdue with the seal. Calls are never
  withdrawn, as all replicas give the same bytes.
- **Reading one vehicle commits an empty entry first.** A deposed leader may not know it, and would miss acknowledged
  positions.

## One relay for each leader

On 40 servers a batch was acknowledged in 34 ms at the median, of which 18 were waits of our own: half of a 20 ms slot, 4 ms
for the hop to the relay, and 4 ms at the leader for the other two relays. Sharing the *leaders* among the relays, instead
of the gateways, sends each leader one message a slot, so it has nobody to wait for. By count, 15 ms slots then take
5,700 requests a second where 20 ms took 7,000. The price is a third more entries, and three messages for each batch
instead of one, which matters more as batches become more frequent.

`bench --servers 10 --vehicles 500000`, rush hour, 40 ticks, 2 GB heaps, one run a row, on 8 cores of a busy machine:

| | Ack p50 / p99 ms | Appends a second for each follower |
| --- | --- | --- |
| Relays by gateway, 20 ms | 25 / 42 | 66 |
| Relays by leader, 15 ms | 15 / 31 | 212 |
| The same with the two faults below mended, on 8 servers (four runs) | 16 to 19 / 31 to 53 | 84 |

The faults: a batch that reached its relay before the slot began went out with the slot before. And entries under 4 KB
were taken for seals, whose commit followers are told at once. One more run of 10 servers had 25 / 108, during a burst
of compilation on a machine with a load average of 76.

On five servers leaders count the gateways in instead of waiting 4 ms. I expected that to save a quarter of the entries. It
saved a few in a hundred, and shortened the wait, which then paid for a longer slot. The city on five processes, rush hour,
50 ticks after 60, 4 GB heaps, all on 8 cores of a busy machine; one run a row, in this order:

| | Process CPU, ms a tick | Wake-ups a second | Ack p50 / p99 ms | Pauses in 35 s, and their sum |
| --- | --- | --- | --- | --- |
| 30 ms slots | 2,199 | 26,000 | 23 / 46 | 17, 379 ms |
| The first release; it refused 0.03% as late | 2,445 | 30,300 | 28 / 141 | 96, 2,044 ms |
| **35 ms slots** | 2,075 | 23,200 | 26 / 52 | 23, 508 ms |

The release differs in its matching and path reads too, but those threads cost the same in all three, to within 2%.

## Copies and lookups

A server of five allocated 210 MB/s, and two thirds of it was batches being copied or unpacked. They are now views of the
message that brought them, and are unpacked into arrays that each thread keeps. That left 120 MB/s, of which HTTP bodies
and Raft's messages are the largest parts. The stored bytes are the same, and a test holds them to the first release's.

Finding each vehicle's slot was 6.6% of all CPU. Trying the next *slot* first gained nothing: a twelve-hundredth of the
fleet changes every tick, so the slots lose their order, and each miss then waited alone. `UsualOrder` remembers the order
of a recent *tick* instead, for 17 bytes a vehicle. Batches in any other order fall back to the hash.

## What an entry costs

About 34 wake-ups over its three replicas. That is now the largest cost of a
small server. These were weighed and not built:

- **Preallocating segments.** A 5 KB write and sync took 0.16 ms of CPU into written space, against 0.20 when extending
  the file. But a power cut could then tear an entry in the middle, which `LogTail` cannot tell from damage.
- **Feeding the third replica lazily** would save a third of the followers' work, but every commit would depend on one follower.
- **Sending appends without the appender's thread** would save 4 of the 34.
- **Smaller or larger segments.** Rolling one took 1 ms and deleting one 2 ms, so they are not in the tail.
