# A rides topic that was made anew lost its starts and ends

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** After the topic was deleted and created, an end and a start were committed and had no effect.

**Cause.** Their low offsets were compared with those in the old topic's marks.

**Fix.** A redelivery is known by its offset and timestamp together. An unknown record with a later timestamp [ranks](kafka-revived-ride.md) above its partition's marks. A topic's id would not have done: old marks have none, and a mirror has another id for the same records.

**Cost.** None known.

**Test.** `RideHistoryTest.aTopicThatIsMadeAnewComesAfterTheOldOne`
