# A repeated start revived an ended Kafka ride

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** A start with a `time` was written again after its end, which had the same second or no time. The ride ran again.

**Cause.** `RideMark.isBefore` chose among three orders for each pair, and was not transitive. Only the latest mark was kept, so a repeat looked new.

**Fix.** Every record gets a mark with one stored rank, and only ranks are compared. An end wins a tie. A repeat of a stated time, or a redelivery, keeps its rank.

The first design took a stated time as the rank itself. That loses an end dated in whole seconds that follows an undated start within that second. So a rank is also raised above the undated records before it in its partition.

**Cost.** A start with the same `time` as its id's end is `superseded`. The state topic gets a mark for every start and end.

0.5.0 marked only a ride's last record in a batch. An earlier one of such a batch is not known when it comes again, and is ranked as a new record.

**Test.** `RideHistoryTest`, which tries every order of three records, and `SinkSeedsTest`
