# With a small window, an archive that is away for under 200 ticks loses some

Status: open.

Found by an independent check, by a model that wrote none of the product. With a window of 10, an archive that came back after 141 ticks had missed 16. It says so, and `incident` refuses those ticks.

**Cause.** The log keeps 2W + 104 ticks, and the manual's 200 was true only of the default window. The manual now gives the rule.

**Not tried.** Keeping 225 ticks at any window. The memory account, and how long a shard waits for a disk that cannot prove itself, both rest on that number.

**Test.** `SmallWindowRetentionTest`, which is expected to fail.
