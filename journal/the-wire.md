# What the log and the links cost, and what holds up a message

At the peak with a zone lost, sending, the log and the kernel took nearly twice the cores that matching did. By day a server sent 21 to 29 MB and wrote 26 a tick, for 600,000 positions.
**The only large gap in the log was [copying replicas](copies-in-spare-time.md). What is left is five times its limit, and flat.** This follows [direct-writes](direct-writes.md).

## One position

Three servers of two cores with TLS and three shards, each with one of the day's ten shares: 555,000 positions a second in, and three replicas. One run of 40 s under async-profiler, at an age of 100 s, with no tunnel.
The limits are arithmetic: 12 ns for a cache miss, 0.15 ns to copy or encrypt a byte, 170 µs for a sync, and 40 µs for a wake-up. Sockets, TLS and the loops also carry paths and results, about a third of the bytes.

| Part | Thread | ms a second | In the kernel | ns a position | Limit | What it must do |
| --- | --- | ---: | ---: | ---: | ---: | --- |
| HTTP | Event loops | 29 | 1 | 53 | 10 | A request for 2,000 |
| Checking edges | Event loops | 17 | 0 | 31 | 12 | A miss |
| TLS | Event loops | 19 | 0 | 34 | 11 | 73 bytes, in and out |
| Sockets | Event loops | 33 | 33 | 60 | 11 | The same bytes |
| Polling, and Netty's loop | Event loops | 35 | 14 | 63 | 14 | 200 wake-ups, of 467 |
| Frames and heartbeats | Network | 22 | 3 | 40 | 5 | |
| Splitting | `log` | 18 | 1 | 32 | 5 | One pass |
| Numbering and packing | `log` | 36 | 1 | 65 | 18 | A miss and a sort |
| Timers and replies | `log` | 13 | 3 | 23 | 2 | |
| Raft | Five kinds | 50 | 9 | 89 | 7 | 33 entries, with two wake-ups each. They take about fifteen. |
| Three logs | Writers | 32 | 24 | 58 | 13 | 33 syncs and 19 bytes |
| Three stores | Appliers | 43 | 1 | 77 | 12 | Three passes in order |
| Three copies of each sealed tick | Appliers, `scratch-syncs` | 15 | 12 | 26 | 4 | 3 syncs and 15 bytes |
| The ledger and tending | `groups-*` | 8 | 3 | 15 | 1 | |
| Checkpoints | `groups-disk` | 0.3 | | 1 | | They hold no positions |
| **All** | | **370** | **105** | **667** | **125** | |

Serving paths took 68 ms more. The whole server sent 16.3 MB in 1,000 packets, took 24.4 MB in 2,000, wrote 21.2 MB and woke 1,960 times.
A server of the smaller rig below made 5,300 system calls a second: 2,700 `futex`, 480 polls, 590 receives, 490 sends, 240 other writes, 70 to files and 60 syncs.

On ten separate machines the tunnel and the kernel's own threads add 400 ms a second by day. Over five periods of the day and the peak, that is about 320 ms, and 4 for each megabyte sent. It includes the sampler's 30.

## Messages

Six servers of one core, with a counter in `FrameWriter`. A server's frames and kilobytes a second, requests and replies together, in one run each.

| Topic | The day, 185,000 positions: frames | kB | Bytes a position | The peak, 25,000 queries: frames | kB |
| --- | ---: | ---: | ---: | ---: | ---: |
| Saves | 122 | 1,880 | 10.2 | 98 | 350 |
| Raft | 78 | 2,040 | 11.0 | 79 | 350 |
| Paths | 12 | 1,170 | 6.3 | 13 | 550 |
| Probes | 91 | 150 | | 32 | 110 |
| Results' copies | 10 | 690 | | 24 | 3,070 |
| Results to gateways | 45 | 570 | | 120 | 2,620 |
| Heartbeats | 50 | 6 | | 50 | 7 |
| All, with the rest | 435 | 6,520 | | 438 | 7,060 |

At the peak the log is a tenth of the bytes, and results four fifths. By day a save that crosses the network takes 12 bytes, of which 8 are a random id.

| Option | By count | Verdict |
| --- | --- | --- |
| Sort a save by id, and send gaps | 11 bits of 98, for a sort | About even, even with the tunnel |
| Send a part of the id, and a checksum of the whole | 4 bytes of 12 | A new vehicle needs a second round trip, which a close does not allow |
| The client sends each shard's positions to its leader | The whole hop: a fifth of the day's bytes, and 3% of the cores | The largest. It is a new interface, and each client must follow elections. |
| Appends as changes from the last tick | 2 bytes of 5.5, twice | A follower would need the applied state to rebuild an entry, before it may store it |
| Rounds of 200 ms | Half of the saves' and Raft's frames: 1% to 2% of the cores | Every sender's pool must double |
| Sealed ticks in memory | Half of the bytes written | 4.5 GB that cannot be paged out |

None was built.

## Do large messages hold up small ones?

Each frame carried the time at which it was queued. These are the ninetieth percentiles, in ms, of frames under 32 kB, at the small peak with links of 400 Mbit/s.

| | Saves, on the urgent link | Heartbeats | Probes, on the bulk link | Requests for results | A server sent, MB/s |
| --- | ---: | ---: | ---: | ---: | ---: |
| No fault | 5 | 6 | 7 | 6 | 7 |
| In the ten seconds around a zone's loss | 28 | 25 | 20 | 49 | 22 |
| Half a minute later | 10 | 12 | 13 | 8 | |

With no fault both links wait alike, and little longer than the day's 4 ms on links with no limit, so it is mostly the wait for a core. After the loss, results' copies went from 3 to 18 MB/s, and both links waited in the machine's one queue.
A third connection, or frames in interleaved pieces, could win at most the difference between the links. So neither was built: bulk has to be paced where it is made. A replica's backlog now is, and it has left the urgent link.

## Dead peers

| A dead server | Dials a second | Cost to each other server |
| --- | ---: | --- |
| Is silent | 2.3 | 2 ms a second. A sixth of that is the new TLS engine. |
| Has a closed port | 19 | About 20 ms a second |

A port that has refused ten times is now dialled twice a second, and at once when its server calls, which a new process does first. With two of five idle servers killed, the others' event loops took **57, 49 and 49 ms a second, against 98, 84 and 81**.
Those are three periods of one run of each build, side by side. A silent server is dialled as before, since nobody calls when a cut heals.
