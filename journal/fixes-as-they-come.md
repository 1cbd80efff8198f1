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

A server does the second row, since it keeps no times and its reply names one tick. The Java client does the fourth. For 300 ms of each tick the one before is still open, and using it makes results fresher, not older.

The simulator's phones wait for their next fix after an upload has arrived, which spaces uploads a little more than that model did. The running tick then takes 96.7%.

**The goal is missed for overlapping uploads.** One in six is overtaken by a newer one. It could count only by moving its vehicle back, or if every result waited for it. It holds nothing that the list needs: the last two rows of the table below are as good as the others.

A request with no tick cannot be repeated after a lost reply. So the client never sends one: it learns the cluster's time from the status, and names its tick in every attempt.

## Kafka

Every delivery of a record must name the same tick, and the sink has no memory.

| Option | Against it |
| --- | --- |
| The tick that is running when the task reads it, as `carry.late.ms` did | A redelivery saves it again, behind newer places |
| Try each tick from its own on, and move on only when one is `late` | Safe with no memory, but up to six requests a fix. A task that is steadily a tick behind loses every second fix, as an earlier bug showed. Not built. |
| **The tick of Kafka's timestamp** | The task must be within the close delay, and the topic needs `LogAppendTime` |

It counts what the running tick counts. `carry.late.ms` was refused, and is now the setting's old name.

## What the list gains

Nanjing's roads, 20,000 vehicles on `short-routes`, 800 followed riders and 800 others, after five minutes. One run each, good to about ±3 points.

| Positions | Count | Same tick, top 10 | Trail, top 10 | Listed longest | Follower stayed | A stranger stayed |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| True | | 76.5% | 99.3% | 99.0% | 99.1% | 22.5% |
| `STRICT` | 48.7% | 73.0% | 76.9% | 85.4% | 62.5% | 9.0% |
| `NO_TICK` | 96.7% | 71.5% | 83.4% | 89.6% | 75.9% | 14.8% |
| `LATEST_FIXES` | 100.0% | 71.3% | 83.3% | 89.1% | 76.8% | 14.6% |
| `NO_TICK overlap` | 82.9% | 72.3% | 84.5% | 89.4% | 75.8% | 15.0% |
| `LATEST_FIXES overlap` | 83.2% | 72.1% | 84.5% | 89.1% | 76.1% | 14.9% |

```sh
"$(./tailwatch --java-home)/bin/java" --add-modules=jdk.incubator.vector -Xmx3g -cp 'benchmarks/target/classes:cli/target/lib/*' \
  io.tailwatch.benchmarks.meaning.TailBenchmark nanjing SHORT_ROUTES 20000 1600 1 LATEST_FIXES overlap
```

The graph is OpenStreetMap's, from the GitHub repository `yzengal/RoadNetwork-China-City`. With true positions, strangers stay as often as in the trial's separate simulation (22% to 25%), where the older traffic gave 2% to 5%.

The wrong guess was that the client's better ticks would show in the list. They do not. What phones still cost against true positions must be their errors and gaps, which were not run apart. The default measure gains nothing from `max_age_ms`.

## The map's alarm

Three silent ticks are normal for such phones, and eleven can be. A fixed 12 s would make a fleet of trackers wait four times as long for its alarm. A threshold from each rider's own gaps is wrong at the first long one.
So the page takes 12 s if the status shows batches with `max_age_ms`, or fewer fixes than 0.6 a vehicle and tick. An incident's file has no such figures, and still marks 3 ticks.

## Whose query is whose

The map adds a query to show any vehicle, and a `watch` token may change no other's. An owner in each query would have changed the control log, its checkpoints and backups.
Letting it change the whole feed `map` would let one agent end another's query, or take an id that the backend is about to use. So the query's name begins with a hash of the token's name, and the gateway checks only that and the feed.
