# After a second outage, a fast Kafka task passed over every open tick

Status: fixed. [Outages of the broker](kafka-second-broker-outage.md) were fixed later. Found by an independent check by a model that wrote none of the product.

**How it showed.** A task was eight times as fast as its 3,000 timely devices. It was paused for 30 s, ran for 12 s, and was paused for 7 s. It then logged that it was too slow, and the four open ticks got 1 position of 12,000.

**Cause.** It came with [the fix for a task that stayed late](kafka-slow-task-stayed-late.md), which weighed all late positions since the last leap against the saved. Those included the first outage's arrears, which are late however fast the task is.

**Fix.** Only positions that are read for the first time, and were not passed over, count. By reading, those that were sent in time into an outage of the cluster had the same effect. So a batch also does not count if it left before its close and its outcome took 3 s or more.

**Cost.** None was measured. A task whose cluster needs over 3 s for every answer goes to the end only if it reads too few.

**Test.** `ShipmentsTest.neitherArrearsNorAnOutageMakeATaskLookSlow`

**How it ended.** What was left is [an entry of its own](kafka-second-broker-outage.md), and is fixed.
