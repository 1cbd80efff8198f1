# A replica that reopened on blocks over 4 KiB could not write, and was rebuilt though it was sound

Status: fixed.

**Found by.** A review by a model that wrote none of the product, on `mkfs.ext4 -b 16384`.

**How it showed.** A follower whose open segment ended on a multiple of 4,096 bytes restarted with "Channel position (4096) is not a multiple of the block size (16384)", and its replica was discarded. That is about one reopening in 4,096.

**Cause.** The [direct writer](../../direct-writes.md) tried `O_DIRECT` by rewriting the last partial block. With no partial block it wrote nothing, and took that for success.

**Fix.** The direct writer is deleted, and Ratis writes its own segments again. Checking the block size would have mended this case, but the writer stood in for the code that makes entries durable, and the whole process had never gained from it.

**Cost.** The log's writers take about 18 ms more CPU a second at 3M vehicles, by the earlier profile. It was not measured again.

**Test.** None is left to write for deleted code. `PageCacheTest` returns with the dropping of closed segments from the cache.
