# Behind a proxy that speaks HTTP/1.0, a restart stopped shards of the archive for good

Status: fixed.

Found by an independent check by a model that wrote none of the product. Behind nginx with its defaults, one kill and one hiccup ended three of five shards. The archive went on printing "Archived through tick N".

**Cause.** `ShardStream` took a body's end between two ticks for a handover. With HTTP/1.0 a body ends with its connection, so a crash looks the same, and nginx then ends its own chunks in good order.

**Fix.** An end counts only if the cluster's description says that it has handed over before the next tick. Any other is a break. "Archived through" now names the tick of the shard that is furthest behind. The standby already took every end for a break.

**Cost.** One more request for each shard at a handover.

**Test.** `ShardStreamTest.believesAnEndOnlyOnceTheClusterSaysThatItHasHandedOver`.
