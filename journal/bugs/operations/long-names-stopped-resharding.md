# A cluster whose vehicles had long names could not reshard

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** With 4,700 names of 1,009 bytes in one new shard, every attempt was abandoned after a minute, and the log did not say why.

**Cause.** `Filler` cut its batches at 8,192 positions, which then did not fit in an entry.

**Fix.** It uses `Splitter`, which cuts clients' and standbys' batches by bytes too. A copy that keeps failing gets a line in the log.

**Cost.** None.

**Test.** `ReshardedLogTest.aTickOfTheLongestNamesIsCopiedToo`. The log's fake groups now refuse an entry that real ones would.
