# Fixes as they come

**Problem.** In a trial with simulated phones, 45% of fixes counted at the default close delay, since each had to arrive within half a second of its own tick's end. A delay of 5.2 s took 97%, and made every result that much later.
The goal was that 95% of uploads put a fix into a result at the default delay, from phones that upload every 1 to 5 s and arrive 0.2 to 5 s late.

## Which tick a fix gets

A vehicle has one position a tick, so two uploads that arrive in one tick collide. A model of 500 phones came first, with log-uniform delays, which fit the trial's shares. *In turn* means that a phone begins no upload before its last has arrived.

| Tick | Count, in turn | Count, overlapping | Of those, move the vehicle back | Mean age of the place at a close, in turn |
| --- | ---: | ---: | ---: | ---: |
| Its own | 49% | 49% | 0 | 6.0 s |
| The running one | 92% | 83% | a tenth | 4.0 s |
| The earliest that is open and free, up to the running one | 97% | 80% | 0 | 3.5 s |
| **The same, up to the next** | 100% | 83% | 0 | 3.5 s |
| Up to two ahead | 100% | 83% | 0 | 3.5 s |

A server does the second row, since it keeps no times and its reply names one tick. The Java client does the fourth, until a vehicle's fixes overtake each other. For 300 ms of each tick the one before is still open, and using it makes results fresher, not older.

The simulator's phones wait for their next fix after an upload has arrived, which spaces uploads a little more than that model did. The running tick then takes 96.7%.

With overlapping uploads one in six is overtaken by a newer one, and these rules lose it. [Leaving ticks free](#uploads-that-overtake-each-other) saves most.

A request with no tick cannot be repeated after a lost reply. So the client never sends one: it learns the cluster's time from the status, and names its tick in every attempt.

## Uploads that overtake each other

An overtaken fix can count only in a tick before its successor's, so the successor must wait. That is a jitter buffer, and it is paid for in age. The same model, with 100 overlapping phones:

| Tick | Count | Mean age of the place at a close |
| --- | ---: | ---: |
| The earliest that is open and free | 83% | 3.2 s |
| Three after its own, or the earliest after that | 95.7% | 5.1 s |
| Four after its own, likewise | 99.1% | 6.0 s |
| A lag for each vehicle, which rises with each loss and falls with each success | 95.9% | 4.4 s |
| The same, but never more than two ticks ahead, so that nothing waits in the client | 90% | 4.2 s |
| Leave ticks free only for the fixes that a gap lacks, until 3.5 s after they were made | 94.6% | 3.7 s |
| **The same, for 4.5 s** | 98.3% | 4.0 s |

`TickChooser` does the last, but must learn each vehicle's period, and how late its overtaken fixes come. A vehicle that has had none waits for nothing. With the simulator's phones it counts **96.2% at 3.9 s**, and 100% at 3.5 s where they upload in turn.
Through three real servers on Monaco's roads, 95.7% of 102,452 uploads counted, and 16 results equalled the oracle. That was one run of 45 ticks after 20.

A request with no tick still counted 83% of such uploads, and could move a vehicle back, until [the log kept times](fix-times-in-the-log.md).

## Kafka

Every delivery of a record must name the same tick, and the sink has no memory.

| Option | Against it |
| --- | --- |
| The tick that is running when the task reads it, as `carry.late.ms` did | A redelivery saves it again, behind newer places |
| Try each tick from its own on, and move on only when one is `late` | Safe with no memory, but up to six requests a fix. A task that is steadily a tick behind loses every second fix, as an earlier bug showed. Not built. |
| **The tick of Kafka's timestamp** | The task must be within the close delay, and the topic needs `LogAppendTime` |
| The tick of its own time plus `tailwatch.hold.ms` | Safe with no memory, keeps the order, and needs no `LogAppendTime`. But every place is that much older, also from phones that upload in turn, so it is a setting. |

That default counted what the running tick counts, so [the hold has since joined it](overtaken-uploads.md). `carry.late.ms` was refused, and then made the setting's old name. That [moved timely positions again](bugs/kafka/kafka-carried-timely-positions.md), so it now takes the oldest tick that was open at Kafka's timestamp.

## What the list gains

Nanjing's roads, 20,000 vehicles on `short-routes`, 800 followed riders and 800 others, after five minutes. One run each, good to about ±3 points.

| Positions | Count | Same tick, top 10 | Trail, top 10 | Listed longest | Follower stayed | A stranger stayed |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| True | | 76.5% | 99.3% | 99.0% | 99.1% | 22.5% |
| `STRICT` | 48.7% | 73.0% | 76.9% | 85.4% | 62.5% | 9.0% |
| `NO_TICK` | 96.7% | 71.5% | 83.4% | 89.6% | 75.9% | 14.8% |
| `LATEST_FIXES` | 100.0% | 71.3% | 83.3% | 89.1% | 76.8% | 14.6% |
| `NO_TICK overlap` | 82.9% | 72.3% | 84.5% | 89.4% | 75.8% | 15.0% |
| `LATEST_FIXES overlap`, before it left ticks free | 83.2% | 72.1% | 84.5% | 89.1% | 76.1% | 14.9% |
| `LATEST_FIXES overlap` | 96.5% | 71.3% | 84.5% | 89.6% | 76.6% | 15.1% |
| `HELD overlap`, as with `tailwatch.hold.ms=4000` | 99.2% | 71.6% | 83.5% | 89.6% | 76.6% | 15.4% |

```sh
"$(./tailwatch --java-home)/bin/java" --add-modules=jdk.incubator.vector -Xmx3g -cp 'benchmarks/target/classes:cli/target/lib/*' \
  io.tailwatch.benchmarks.meaning.TailBenchmark nanjing SHORT_ROUTES 20000 1600 1 LATEST_FIXES overlap
```

The graph is OpenStreetMap's, from the GitHub repository `yzengal/RoadNetwork-China-City`. With true positions, strangers stay as often as in the trial's separate simulation (22% to 25%), where the older traffic gave 2% to 5%.

The wrong guess was that the client's better ticks would show in the list. They do not, and nor do the overtaken fixes: those make the saved paths more complete, for 0.7 s of age. What phones still cost against true positions must be their errors and gaps, which were not run apart. The default measure gains nothing from `max_age_ms`.

## The map's alarm

Three silent ticks are normal for such phones, and eleven can be. A fixed 12 s would make a fleet of trackers wait four times as long for its alarm. A threshold from each rider's own gaps is wrong at the first long one.
So the page takes 12 s if the status shows batches with `max_age_ms`, or fewer fixes than 0.6 a vehicle and tick. An incident's file has no such figures. It has the whole ride, so there a vehicle gets 12 s if most of its positions skipped a tick.

## Whose query is whose

The map adds a query to show any vehicle, and a `watch` token may change no other's. An owner in each query would have changed the control log, its checkpoints and backups.
Letting it change the whole feed `map` would let one agent end another's query, or take an id that the backend is about to use. So the query's name begins with a hash of the token's name, and the gateway checks only that and the feed.

## What JSON costs

These were the first figures. [Later ones](small-json-requests.md) replace them.

The goal was the country by night within 1.5 times the CPU of binary batches, as JSON with names, coordinates and bearings, 10 to 500 fixes a request.
These runs are a sixteenth of that load on one city: 90,000 vehicles and 30,000 queries, on three servers of one core, with 15 ticks after 75. Each is one run on a busy machine, with plain senders that share no requests.

| Requests | CPU a tick, ms | Against binary | On time | Saved |
| --- | ---: | ---: | ---: | ---: |
| Binary, 2,000 positions | 1,178 | 1 | 100% | 100% |
| The same with names | 1,169 | 0.99 | 100% | 100% |
| JSON, 500 | 1,258 | 1.07 | 100% | 100% |
| JSON, 100 | 1,456 | 1.24 | 100% | 100% |
| JSON, 10 | The run had not ended after twice its time, and was stopped | | | |

```sh
benchmarks/pinned.py --servers 3 --cores 1 --load-cores 1 --graph quarter --warmup 75 --ticks 15 -- --scenario country-night \
  --vehicles 90000 --queries 30000 --seed 6 --reports coordinates --batch 100 --names --connections 150
```

**Small servers flatter these ratios,** since matching is only a seventh of their CPU and much of the rest is fixed. JSON added 2 µs a fix at 500 a request, and 7 µs at 100. The full load has not been run.

**Ten a request is missed.** An earlier run, with 120,000 vehicles and two cores for the load, saved nothing after its warm-up: its sender takes the oldest request first, and never caught up. Whether it or the servers were the limit was not found.
The two rows above put a request at about 0.5 ms on these young servers, so 4,100 a second would take two of their three cores. Faster parsing cannot mend that. The Java client joins small batches, and other senders must too.

After only 35 ticks of warm-up, and before the two changes below, 500 a request took 1.74 times the CPU of binary (2,264 ms against 1,301), and 100 took 1.9 times under a profiler. So the changes' gain on a cluster is not known apart from the compiler's.

| Change | Of the 242 samples that read bodies of 100 | Gain by itself |
| --- | ---: | --- |
| What a field's name means is kept between requests. Each request had put every name through a dozen patterns. | 36 | `BodyBenchmark`, 10 a body: 2,620 to 1,458 ns a fix. At 100 it is lost in the noise. |
| A number beside a name is compared as a number, not through `BigDecimal` | 34 | Not timed |

Snapping had 63 of those samples.
