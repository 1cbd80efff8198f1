# A ride's later record was lost if it was in another partition

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** The rides topic got a third partition. Of 12 rides that were booked with a `time` and then cancelled without one, 11 ran on. Of 12 whose start was corrected under the same `time`, 2 kept the wrong rider.

**Cause.** Across partitions, one record's stated time was compared with the other's Kafka timestamp. A tie went to the higher partition.

**Fix.** Unless both state a time, their timestamps are compared. Partitions are read in any order, so a record may also be ranked below one that is known already. Timestamps break a tie between partitions too.
They cannot break every tie, since within a partition offsets must come before producers' clocks. So a record that restates the latest one's time in a topic that was made anew gets the next rank.

**Cost.** None known. Stored ranks stay as they are.

**Test.** `RideHistoryTest.acrossPartitionsTimestampsStandInForOffsets`, `alsoBetweenStartsOfOneTime` and `alsoInATopicThatIsMadeAnewUnlessTheRideHasEnded`
