# A lost generation's tick was given as whole with a fix that its shard had refused

Status: partly fixed. No position is wrong, but a reader that has passed a tick can lack a name.

**Found by.** An independent check by a model that wrote none of the product, where two new fixes met.

**How it showed.** A fix was `late` for being older than one in an earlier tick, and a newer one then filled its tick. After the shard was lost, an export gave the refused one in place of the acknowledged one. A name that had come in an earlier tick was missing too.

**Cause.** A survivor replays its log for each tick that is read, and skipped the earlier ticks to save time. With names and [fix times](../../fix-times-in-the-log.md), those decide what a later tick saves. That had been harmless while such a tick was only a part.

**Fix.** A log with names or fix times is replayed from its checkpoint with every tick, as a restart would. Beyond 64 MB that would outlast the reader's wait, so later ticks stay parts.
Keeping one replayed machine for each lost shard would prove them all, but would take the live replicas' room just when new generations need it.

The replay stops at the tick's seal, so it still lacked a name that a repeat had brought after the close. `LateNames` now finds those in one pass over the log, and adds them.

**What is left.** A standby or an archive that had read the tick by then shows the number, until that vehicle next reports. Names travel and are archived only with positions, so a fix needs a new form of the tick stream and of the archive's files.
A survivor that has the seal but not the repeat lacks the name too.

**Cost.** A large shard with names or timed fixes has only its oldest ticks proved whole. The first read of a lost generation reads its whole log, which was not timed.

**Test.** `RemainsTest.aTickIsReplayedWithWhatTheEarlierOnesDecided` and `andWithANameThatARepeatBroughtAfterTheClose`. `NamedPositionsTest.andSoDoesAReaderThatHadThatTickAlready` is expected to fail.
