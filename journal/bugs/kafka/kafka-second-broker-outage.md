# After a second outage of the broker, a fast Kafka task passes over open ticks

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** A task was eight times as fast as its 3,000 timely devices. The broker stood still for 25 s, ran for 7 s, and stood still for 25 s. The task logged that it was too slow, and three open ticks got 1 position of 9,000, in two runs of two. With 12 s between the outages, one run lost none. No acknowledged position is lost.

**Cause,** by reading. The producer delivers all that it buffered at once. Those records are read for the first time, so `Shipments` counts them as late by the task's fault, though no task could have saved them. `Backlog` then goes to the end. [The fix for a second outage](kafka-second-outage-lost-open-ticks.md) missed it.

**No fix was tried.** The likely one does not count a record whose tick had closed before `Ends` saw it written.

**A lead that was not examined.** In one run before that fix, a leap began within the offsets that the one before had passed over. `Arrears.pass` may have taken such a record for new, by `offset < expected`.

**How it ended.** That fix was made: such a record counts neither for nor against the task's pace. The lead was not examined.

**Test.** `BrokerOutagesTest`
