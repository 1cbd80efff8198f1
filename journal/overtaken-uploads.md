# Uploads that overtake each other, by the default paths

**Problem.** Phones upload every 1 to 5 s and arrive 0.2 to 5 s late, and 95% of their uploads should put a fix into a result. Where a phone begins an upload before its last has arrived, only the Java client
[reached that](fixes-as-they-come.md#uploads-that-overtake-each-other) by default. A request with no tick and the Kafka sink counted 83%, and moved vehicles back.

## Every rule without memory

A model of the simulator's phones: 1,500 of them for 400 s, a greatest age of 6 s, the default close delay, and 0.1 s from the backend to the cluster. *Back* is the share of uploads that are saved in a later tick than a newer one.
The age is that of a vehicle's place at a close.

| Tick | Overlapping: count | Back | Age, s | In turn: count | Age, s |
| --- | ---: | ---: | ---: | ---: | ---: |
| That of its arrival | 83.0% | 8.4% | 3.7 | 96.7% | 3.9 |
| The same, refusing what is older than the vehicle's last, which needs memory | 76.9% | 0 | 3.5 | | |
| Four after its own, but from its arrival's to two after that, so that nothing waits | 85.4% | 2.9% | 5.2 | 98.3% | 5.5 |
| 2 s after its own time, or that of its arrival if later | 90.6% | 1.8% | 4.4 | 100% | 4.7 |
| 3 s, likewise | 95.1% | 0.23% | 5.1 | 100% | 5.4 |
| 3.5 s | 97.0% | 0.06% | 5.6 | 100% | 5.9 |
| **4 s** | 98.6% | 0 | 6.0 | 100% | 6.3 |
| 4 s after its own time, whenever it arrives | 98.8% | 0 | 6.0 | 98.8% | 6.4 |

## A request with no tick cannot reach 95%

The contract gives such a request the tick that is running, and a vehicle has one position a tick. So at most one upload counts for each vehicle and tick in which any arrives, whatever the server remembers.
Those pairs are 83.0% of the uploads, and the server already saves one for each.

By hand: a phone that uploads every second has as many uploads as ticks. Their delays scatter them over six ticks, and leave three ticks in ten with none. So three uploads in ten find their tick taken.
Such phones are a fifth of the fleet and send 44% of the uploads, so they alone lose 13% of all.

The server could keep each vehicle's last time in the log, and refuse an older fix. No vehicle would go back, but only 76.9% would count. The contract also says that such a fix counts for its batch's tick, and has no reason to refuse it with. It was not built then, but [has been since](fix-times-in-the-log.md).

A plain sender gets the table's last row by naming the tick: that of the fix's time plus four, with `max_age_ms`, sent once it is at most two ticks ahead. Every repeat then names the same tick.

Three real servers on Monaco's roads agreed, in one run of a minute with 200 phones of each kind. With no tick 96.6% of uploads in turn counted, and 83.3% of overlapping ones. With that tick named, 99.3% of those did.

## The Kafka sink holds by default

`tailwatch.max.age.ms` now brings a hold of two thirds of itself, and at most 4 s. A position counts for the tick in which its hold ends, or for that of Kafka's timestamp if that is later.
Both come from the record, so every delivery names the same tick. A fix that is at most 5 s late gets at most the fifth tick after its own, and the next fix at least that one, so none goes back. One that is later still can.

| Option | Against it |
| --- | --- |
| The client's `TickChooser` in the task, with Kafka's timestamps for its clock: 96% at 3.9 s | Its choice depends on all of a device's earlier records. After a rebalance or a skipped backlog a record would get another tick, and be saved twice or be called late though it was saved. |
| A hold of 3 s | It passes 95% by too little, and still moves devices back |
| **A hold of 4 s** | Every place is 2.4 s older, also from phones that upload in turn, and than those that come by HTTP. `tailwatch.hold.ms=0` takes that back. |

The hold also gives a task about 4 s more to get through a pause, and `LogAppendTime` now adds only about 1%. `tailwatch.carry.late.ms` brought no hold, and [is now refused](bugs/kafka/kafka-carried-timely-positions.md).

**Through a real broker, worker and server, 2,185 of 2,208 overlapping uploads counted (99.0%),** and no path went back. Delivering the topic again changed no path. That is one run of `OvertakingPhonesTest`.

**A fault that this found.** A task skipped what Kafka had got before the oldest open tick, though with a hold such records can still be saved. It now looks further back by the hold.
