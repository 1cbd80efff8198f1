# With hundreds of open ticks, a healthy server closes replicas

Status: open.

Found by an independent check, by a model that wrote none of the product. It took ticks of 100 ms, a close delay of 60 s, 40 shards and a heap of 384 MB. It came with [the replicas' room](bug-log-larger-than-the-heap.md).

**Cause.** The room counts 2.3 kB for each open tick of each shard, and admission does not.

**Fix.** None has been tried. The two should count alike.

**Test.** None yet.
