# A tick that only some shards had dropped was exported as 200, and broken off

Status: fixed.

Found by an independent check by a model that wrote none of the product.

**How it showed.** With ticks of 200 ms, shard 0's leader was paused for a second. For a minute the three oldest ticks were then neither exported nor 404. An archive that started there took the broken connection for a failed server, and wrote nothing.

**Cause.** Each shard counts its own seals, so one that has skipped some keeps older ticks for 65 s. An export wrote its head once shard 0 had answered.

**Fix.** Before the head, an export reads its first tick from every other shard, one at a time, and keeps nothing. A shard that drops the tick just after that still breaks the export off, but the next try gets 404.

**Cost.** An export's first tick is read twice, and its head waits for every shard.

**Test.** `ExportApiTest.aTickThatOnlyALaterShardHasDroppedIsRefusedInWords`.
