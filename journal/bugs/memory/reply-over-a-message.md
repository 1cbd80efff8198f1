# A region could need more from one shard than a message holds, and probes were not charged

Status: fixed.

Found by a model that read the code and wrote none of it. It was not shown on real servers.

**Cause.** A shard's paths come in one reply of at most 1 GiB, and a larger one would have been asked for again without end. The account knew only of heaps. It also left out the rider's path that each probe carries.

**Fix.** No region is admitted, or takes, more paths than surely fit in one reply from each shard. A query is charged 4 bytes for each tick of the window.

**Cost.** A region holds at most 1.9 million paths for each shard at W = 60, and 33,000 at W = 3600. With 12 shards that binds only heaps of about 20 GB or more.

**Tests.** `MemoryAccountTest.noRegionNeedsMoreFromAShardThanOneMessageHolds`. `theRidersOfAllAdmittedQueriesFitBesideAFullLog` covers the probes.
