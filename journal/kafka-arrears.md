# What the Kafka sink does with positions that have no outcome yet

> **Partly overturned.** The sink pauses no partition, and writes dead letters itself: see [kafka-sink-thread](kafka-sink-thread.md).
> The pause at 16 MB, and `expired` for a position in doubt, are overturned by [a bug's fix](bugs/kafka/kafka-arrears.md).

## A shard without a leader

**Problem.** An offset may be committed only once every outcome before it is final. But the other shards' positions must go on, so the waiting ones pile up, each with up to 1 kB of Connect's record.
Past 100,000 the sink called the oldest `unknown` and committed them, although the cluster could have told their outcomes seconds later. At 300,000 a second and five shards, that is under 2 s.

Only the last option was built. The others' sizes are estimates.

| Option | Memory for each | Against it |
| --- | --- | --- |
| Pause | none | One shard stops all |
| Keep them packed, without Connect's record | about 80 B | It still grows with the fault. A dead letter must have the user's own bytes, key and headers to be of use, and those would be gone. |
| Call them `late` at their tick's close | none | False if an attempt in doubt, or an earlier task, saved one |
| Read them again with a second consumer | ranges | It has neither the user's converter and transforms nor Connect's dead letters |
| Seek back, remembering ranges | ranges | Every range has all shards' records, which would be counted and refused twice |
| **Seek back, remembering a bit for each offset** | a bit for each record read | The task's one consumer leaves the present meanwhile |

A task lets go only of closed ticks, which can no longer be saved, and cancels their repeats. It goes back once the 100,000 that it kept have mostly had their outcomes, so it needs no other sign of the shard's return.
A trip begins just after a close and lasts a quarter of a tick, so a task with that much to spare reads what it held up before the next close. At 16 MB of bits it pauses.

Two traps were found by reasoning about Connect. It takes a seek's offset for committed, so a trip returns one record short. A seek waits for the fetch under way, 500 ms in a quiet topic, so a trip is timed from its first record.

**Price.** Reading again is a redelivery. A record that the converter refuses within such a stretch is a dead letter twice. One whose tick has left the log by then is `expired`, whatever an attempt in doubt did.
After a shard is lost for good the offsets stand for the 225 ticks until its ticks expire.

**Test.** `PipelineTest.noOffsetPassesALeaderlessShardsPositionsHoweverManyTheyAre` holds 130,000 positions, with a real broker and worker and a stand-in for the cluster. The old sink committed 32,574 offsets.

## The return after all servers were killed

**Problem.** One run saved steadily only from 4.7 s, against a goal of 3 s. The guesses were the cold servers and the client's pauses, which are at most 400 ms.

**Cause.** In a repeat, the logs showed a task that had skipped to the present and then read 1,000 records in 2.4 s. It had filled its room with 100,000 positions during the outage, and got room only as fast as the cold servers refused them.

**Fix.** Three seconds without any outcome are an outage. A task then stops reading at 10,000 positions, and the first outcome afterwards sets all closed ticks aside. The two were not measured apart.
Setting every batch aside at its close would be simpler. But a task would then never pause, and would owe the whole of a long outage.

These are single runs of `OutageBenchmark` with `-Ddevices=30000 -Dseconds=15 -Dservers=3`, everything on four cores of a busy machine. The last of each kind also has later changes to the servers.

| All servers | Sink | Some saved by | All by | Percent by tick |
| --- | --- | --- | --- | --- |
| Killed | Old | 3.3 s | 6.3 s | 0, 0, 0, 7, 51, 97, 100 |
| Killed | New | 1.1 s | 8.1 s | 0, 28, 69, 60, 89, 71, 81, 97, 100 |
| Killed | New | 0.4 s | 6.4 s | 40, 47, 11, 6, 29, 90, 100 |
| Frozen | New | 2.0 s | 6.0 s | 0, 0, 6, 0, 0, 65, 100 |
| Frozen | New | 1.7 s | 2.7 s | 0, 3, 100 |

The empty ticks after a restart are gone, but whole ticks come no sooner. The likely cause is three servers that warm up on the same four cores; no run on more cores has tested that.
In the first frozen run both tasks read nothing for a second after their skip, for a cause that is not known.

## Speed

With both changes, `SinkBenchmark` with `-Dtasks=1` saved 321,000 positions a second, at 4.2 µs of the worker's CPU each. That is one run, with the broker, worker and three servers on those four cores. The old sink was not run beside it.
