# Running Raft groups

Measured with `GroupsLoad` in the benchmarks module: five processes, 12 shards, 14 MB/s, loopback, one ext4 disk, on a
32-core VM whose load average from other work was 17 to 60. One run each, so small differences mean nothing.

## Ratis, but not its transport

The problem: the whole log may cost about 1.5 cores, a replica must be stopped from voting until it is vouched for, and
Ratis's snapshot install is known to wedge replicas that fall behind the purged log.

Ratis's gRPC transport offers no place to refuse a vote, needs a second port and TLS set-up, and owns the code that
installs snapshots. Its pluggable RPC solves all three, so Raft travels over `Peers`. gRPC was not measured beside it:
the choice was made for control, not speed. Ratis keeps the log, the elections' rules and changes of membership.

Two readings of Ratis's source turned up these things that we work around. The second followed an acknowledgement of entries that were in no file.

| In Ratis 3.3.0 | Here |
| --- | --- |
| The plain appender sends no heartbeat while it waits for a slow fsync, and can miss a wake-up. | `Appender` |
| A repeated entry is acknowledged from memory, and the flush index stays too high until a queued truncation has run. A replica elected just then would count its own disk too. | `ReplicaGate` takes one write at a time, and nobody stands for election during one. Checking the flush index was the first attempt. |
| A loaded log counts as flushed, though a killed process or a failed fsync may have left it in the page cache only. | Opening syncs every file, and writes the open segment anew. |
| New segments and the renamed vote file are not followed by an fsync of their folder. | `ReplicaFolder`. It first trusted the folder's modification time, which some file systems keep in whole seconds. |
| An append drops every change of voters from its first index on, even if its entries are repeats and the log is kept. | Repeats are stripped first. |
| A new voter cannot vote until its first ordinary append. If the leader dies just then, no election can succeed. | `Replica.wakeFor` |
| A half-written last entry can fail the whole load. | `LogTail` |
| The open segment stays on the heap until it is full. An idle server grew by 4.6 kB a tick, for half a day. | `RatisInternals` closes it. Padding entries would bound the growth but speed it up. |

## A replica behind the purged log

The known cure is to remove the replica, add it again empty and promote it. That takes commits, so it cannot work when
the third replica is down, which is when the lagging one is needed. Instead the leader sends a checkpoint, and the
follower closes its Ratis server, replaces its files and opens a new one. No append can race with that. It keeps its
term and vote, and a log that lacks a committed entry holds nothing committed after it, so it breaks no promise.

At first the leader purged on its own schedule. With checkpoints 300 ms apart, it purged past each snapshot during the second
that Ratis takes to close, and the follower was sent one again and again. The purge now waits for a live follower.

With the snapshot taken out, `rebuildsAReplicaBehindThePurgedLog` fails: the group never has a working leader again.

A new replica is caught up by Ratis's own staging, not as a listener. Both feed it without a vote, but staging takes one
change of membership instead of two, and checks the catch-up itself.

## CPU

| Entries a second and shard | Other change | Age of the JVMs | Cores, summed |
| --- | --- | --- | --- |
| 80 | | 4 min | 3.9 |
| 33 | no Ratis metrics | 30 to 40 s | 2.4 without the compiler threads |
| 33 | and 1 MB preallocation instead of 4 KB | 30 to 40 s | 2.5 without the compiler threads |
| 33 | no Ratis metrics | 3 min | **1.9** |

The cost follows entries, not bytes. At 80 a second the profile showed 14% in fdatasync, 14% in the write that extends
the file, 17% in the network thread and 5% in Ratis's metrics; much of the rest is five threads waking each other for
every entry. The checksum was 2%. The wrong guess was that preallocation would make fdatasync cheaper: system time
stayed at 0.8 cores. The budget is still missed by 0.4 cores, and the lever left is fewer, larger entries.
Once a shard had about 10 a second, our 104 lines that turned those metrics off went again. That was not measured by itself.

### Fewer wake-ups

With 11 entries a second, heartbeats every 60 ms had become half of the messages, and each entry still woke a thread for each follower twice
and one on each follower once more. Now the failure detector notices a lost leader, so heartbeats come only after 150 ms without an entry. The appenders have
no threads, a follower takes an append that follows on from its log on the network thread, and a shard's followers hear of a commit with the next
append. The upkeep of all groups ran 50 times a second over every group and member; it runs on events and 5 times a second.

| 11 entries a second and shard, two runs each in turn, 45 to 60 s after the start | Wake-ups a second | Cores | Compiling |
| --- | --- | --- | --- |
| Before | 10,100, 10,400 | 1.07, 1.20 | 0.52, 0.54 |
| After | 6,300, 5,900 | 1.00, 1.01 | 0.28, 0.28 |

The wrong guess was that CPU would fall with the wake-ups: much of the work only moved to the network thread.

The goal was half. What remains is inside Ratis: five threads for each entry, an applier that polls ten times a second, a write of zeros
before each write, a checksum in plain Java, and an fsync for each group. None can be set or replaced. One log for all of a server's groups
would remove most of it, and means writing the log ourselves.

### A restart of all servers

Three servers with 1.2M vehicles and a full log, on a machine with a load average of 46, listened after 2.4 s, saved after 11 and were on time after 21.
In one server's first 16 s, compiling took 12.4 core-seconds, applying the log 8.3, and Ratis's two readings of it 3.9. Vouching and electing are
under a second by their timers. Replaying from our own reader while Ratis loads would save about 1.5 s, by that profile, and was not built. Only
keeping sealed ticks across a restart would remove the replay.

## Failover

Ratis's one timeout sets both how soon a leader is replaced and how soon a leader gives up, so a short one is fragile
under load. It is a backstop, and `Succession` starts elections itself. It first had three timers of its own for a leader's silence,
which needed those frequent heartbeats. It now acts on the failure detector's verdict alone.

Five cold processes on two saturated cores, where a commit took 300 ms, changed leader 13 times over 13 groups in the
25 s after their first elections, counting hand-overs. They kept committing.

Most hand-overs did not show above the usual gap of 40 to 130 ms between applied entries. One to a server that had
just restarted took 183 ms, and two stalls of about 360 ms while replicas were moving were not explained.

## Placement

Rendezvous hashing is uneven at 36 replicas, and a table in the control group would stop repairs whenever that group
does. The layout is instead replayed from the ids. In `PlacementTest`, from 5 to 40 servers, a new server moves at most
one server's share of replicas, and a lost one at most two more than that.

## Figures of 55da99f

All on one 32-core VM that other work kept busy, over loopback without TLS.

| | | Benchmark |
| --- | --- | --- |
| CPU of five processes that write 14 MB/s to 12 shards in 11 entries a second each, summed | 1.0 cores, and 0.3 for compiling | `consensus.GroupsLoad`, 45 to 60 s after its start |
| Commit time | p50 3 to 4 ms | The same |
| Longest gap in any shard after `kill -9`, and after `SIGSTOP` | 156 and 165 ms; 417 to 446 ms (3 trials) | The same, with `-Dentries=40 -Dbytes=2000000` |
| CPU of an idle failure detector | 9 ms a second, among 20 servers or 60 | `log.HeartbeatBenchmark` |
| Until all suspect a paused server | 370 to 420 ms | The same |
| Until all know that a process has ended | 35 to 55 ms | The same |

Ratis keeps a group's last two segments on the heap, about 4 MB.
