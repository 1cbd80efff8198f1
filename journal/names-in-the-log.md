# Vehicles' names in the position log

A vehicle's number is 62 bits of its name's hash. The log must give the name back, and must never let two names pass as one vehicle. The first name to have a position accepted *holds* the number until its last position expires, and other names are refused meanwhile.

The hard part is replay. A shard's checkpoint has no positions. It marks the log, and a restarted replica replays from the mark with the retention of the checkpoint, which is later. So it does not see the position that made an earlier entry refuse a name. It would accept that name, and differ from the others.

## Who decides a clash

| Option | Why not, or why |
| --- | --- |
| The leader alone, which logs only the winner | It needs every entry in flight, also those of an earlier leader. A leader can lose and regain its lead unnoticed between deciding and proposing. |
| Replicas, within each span of 16 ticks | Two names that race across a span's end would both be accepted |
| Replicas, against the entries since the leader's view | The mark must then go back to that view, whose own verdicts rest on earlier ones, without bound |
| The checkpoint has every name, and the log each name once | No burst in the log. But every checkpoint of a city's shard would be 20 MB, and reading a lost generation keeps one checkpoint for each tick. |
| **Replicas decide, and the checkpoint lists the refusals** | Which names hold depends only on the positions that are kept, so a replay rebuilds them. Only the refusals need remembering. |

Only the last was built. A refusal is kept as its number, its name and the last entry that refused it, so a flood of one clash takes one row. A replay refuses that name through that entry. That can include an entry that once accepted it, but the rival has held the number since, so those positions have expired.

Strays, which lie far ahead of the manual clock, travel in the checkpoint. Their names go there once a vehicle, and not once a position: five open ticks of 1 kB names would have passed the limit on open ticks forty times over.

## What is logged

A name is logged once a span, like [a vehicle's id](store.md). The first name that a span's log gives a vehicle is its *span name*, whatever became of that position, and later positions refer to it with one bit or none. My first thought was to refer to the name that holds the number. But a replay cannot know the verdicts of the expired ticks at the start of its first span.

The plan was to forward a 64-bit fingerprint, and the name only if the leader lacked it. A gateway cannot know that, so every span's first tick would take a second round trip, and the batches near its close would be late. So the name goes to the leader with every position, and the leader compares the bytes. That costs 37 bytes a position between servers, and needs no fingerprint.

An export gives a name with a vehicle's first position in each run of 16 ticks. The replica works that out from the columns, so a gateway keeps nothing for a connection, and a reader forgets at each run's end.

A position that is sent by number alone binds nothing, and shows under whichever name holds its number. Showing a name only from its first tick was dropped, since a replica that has replayed cannot know that tick.

## What they cost

`bench --vehicles 200000 --queries 2000 --scenario everyday --warmup 64 --ticks 48`, with and without `--names`, on 50,000 intersections. Three servers and `bench` shared three cores of a busy Xeon. The three builds ran in turn, three times each. About 185,000 positions came a tick. Every measured result was exact and on time, and 16 of each run equalled the oracle.

| Milliseconds | 0.6.0 | Numbers | Names |
| --- | --- | --- | --- |
| All servers' CPU a tick | 923, 959, 900 | 921, 860, 918 | 1,123, 1,125, 1,132 |
| Of that, the compilers | 244, 281, 243 | 263, 231, 260 | 337, 318, 370 |
| Applying and replicating | 110, 109, 104 | 112, 107, 108 | 151, 149, 155 |
| Forwarding and leading | 60, 61, 60 | 61, 57, 59 | 98, 97, 101 |
| Hashing at the gateways | | | 59, 57, 60 |
| Close to receipt, p50 | 103, 108, 92 | 96, 86, 92 | 133, 136, 139 |
| The same, p99 | 163, 186, 143 | 251, 125, 203 | 338, 231, 225 |
| A server's log at the end, in MB | 108, 108, 108 | 112, 109, 109 | 160, 163, 160 |

Apart from the compilers, names add about 0.7 µs a position. In two named runs `bench` fell behind in the warm-up.

| Change | Gain by itself |
| --- | --- |
| A replica stored one position at a time, and waited for three cache misses in each. Now one loop with no branch finds the usual positions, which are stored together. | Names added 68 ms to applying, and then 35 to 47 |
| [Hashing straight from the body](names-coming-in.md) | 85 and 99 ms, and then 59 |

A table of 400,000 UUIDs takes 67 bytes of heap a name, and counts 72. It logs 2.3 bytes more a position, but all in a span's first tick, which takes 37 more. In that tick the acknowledgements' p99 was 8 to 17 ms longer than in the others, and with numbers no longer. Its results took from 8 ms less to 83 more, and with numbers 4 to 36 more. If that matters in a city, pack a UUID into 16 bytes first.

## What is left

- A new generation knows nothing of the old one's names, so a number can pass to another name at a renewal. No path crosses a renewal, and a cached name holds only within its generation.
- A standby with a longer window can still hold a name that its owner has let go. It then refuses the rival's copies, gives those ticks up, and is not whole until the name has expired there too.

## Two faults that were the harnesses'

Twenty servers once collapsed on eight cores, and `bench` then listed about 600 queries that were due results and got none. `bench` stopped adding queries when its positions ended, though it was by then 13 ticks behind. It still expected their results. A relay that holds up one addition gave the same lines, and `BenchCommandTest` has it. Freezing the server did not, since the positions then waited too.

The checker's [`WRONG_QUERIES`](runs/last-runs-of-0.6.0.md) can come from a run that ends before a change is settled. It took a query whose `DELETE` had timed out to stand for ever. A planted history gave that breach; the run's own history was not read again.
