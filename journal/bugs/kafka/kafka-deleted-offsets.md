# Deleting a worker's offsets made the Kafka source write every result again

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** After a standalone worker's file was deleted, all 26 earlier ticks came again.

**Cause.** The first start stores its place, in case of a crash before Connect keeps an offset. Only a reset through Connect's API voided that.

**Fix.** The source voids it once it has read an offset back from Connect.

**Cost.** One read of the offsets and one state entry for each start.

**Test.** `ResultsOutletTest.withNoOffsetItGoesBackToItsFirstStartOnlyIfConnectNeverHadOne`
