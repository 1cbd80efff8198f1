# A lost generation's tick was given as whole with a fix that its shard had refused

Status: partly fixed. No position is wrong, but a name can be missing.

**Found by.** An independent check by a model that wrote none of the product, where two new fixes met.

**How it showed.** A fix was `late` for being older than one in an earlier tick, and a newer one then filled its tick. After the shard was lost, an export gave the refused one in place of the acknowledged one. A name that had come in an earlier tick was missing too.

**Cause.** A survivor replays its log for each tick that is read, and skipped the earlier ticks to save time. With names and [fix times](../../fix-times-in-the-log.md), those decide what a later tick saves. That had been harmless while such a tick was only a part.

**Fix.** A log with names or fix times is replayed from its checkpoint with every tick, as a restart would. Beyond 64 MB that would outlast the reader's wait, so later ticks stay parts.
Keeping one replayed machine for each lost shard would prove them all, but would take the live replicas' room just when new generations need it.

**What is left.** The replay stops at the tick's seal, so it lacks a name that a repeat brought after the close. A standby or an archive that had read the tick by then lacks it too.

**Cost.** A large shard with names or timed fixes has only its oldest ticks proved whole.

**Test.** `RemainsTest.aTickIsReplayedWithWhatTheEarlierOnesDecided`, and `andWithANameThatARepeatBroughtAfterTheClose`, which is expected to fail.
