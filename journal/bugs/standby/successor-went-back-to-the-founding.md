# A successor could get the shards and replicas that its owner was founded with

Status: fixed.

**Found by.** A review by a model that wrote none of the product.

**How it showed.** A cluster that was founded with three shards and had resharded was restored with three. And `init --standby-of` gave three replicas to the successor of five, without a word, if the owner paused for 3 s.

**Cause.** A backup named the founding count of shards. `StandbyOf` took both counts from the folder after any failed call.

**Fix.** A file of queries names the shards of the lasting layout, and `init --standby-of` takes both counts from the status. If a cluster of five or more servers does not answer, it refuses unless `--replicas` is given.

**Cost.** None.

**Test.** `QueryCopyTest.aFileNamesTheShardsThatItsClusterHasNow`, and the test of five replicas in `MembersTest`.
