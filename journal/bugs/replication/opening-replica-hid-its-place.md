# A replica that was being opened had state, and said that it had applied nothing

Status: fixed.

**Found by** reading.

**How it could show.** A control voter that was not restored hands out its checkpoint's state while Ratis still reads its log. That state came with no place in the log, so no leader could tell that it had been undone.

**Cause.** `Groups.applied` asked the open replica. The machine gets its checkpoint before there is one, and keeps its state until the closing has ended.

**Fix.** The keeper asks the machine.

**Test.** `ReplicationTest.oneServerPurgesItsLogAndRestartsFromItsCheckpoint`.
