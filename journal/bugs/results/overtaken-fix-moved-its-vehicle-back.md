# An overtaken fix moved its vehicle back

Status: fixed. Found by the developers, in a model of phones.

**How it showed.** Of overlapping uploads that were sent with `max_age_ms` and no tick, a tenth of those that counted were older than their vehicle's place. Results were `exact`. The Kafka sink did the same without a hold, or beyond it.

**Cause.** A fix's time ended at the gateway, so only a sender could keep the order.

**Fix.** [The shard keeps the times](../../fix-times-in-the-log.md), and calls a fix `late` that would break their order. With a greatest age the sink sends every position with its time, also one on an edge.

**Cost.** See that entry. Fewer such uploads count, since those that went back no longer do.

**Tests.** `FixOrderTest`, `ReplicaTimesTest`, `ReshardedLogTest.theNewShardsJudgeAFixByTheOldOnesLastTickThoughItComesBeforeThat`, `FixOrderAcrossASwitchTest` and `PositionsIntakeTest.withAGreatestAgeAPositionOnAnEdgeTakesItsTimeToTheCluster`
