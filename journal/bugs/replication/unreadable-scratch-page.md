# A scratch page that could not be read was not taken for damage

Status: fixed.

**Found by.** Reading.

**How it showed.** In a test, a read of a mapped page that the kernel cannot supply threw `InternalError`, and the scratch reported no damage. So the replica would not have been rebuilt, the store would have
gone on being trusted with results, and `problems` would have said nothing.

**Cause.** The checks covered a page that comes back wrong, and not one that does not come back.

**Fix.** `CheckedBlocks` takes that error for damage. Compiled code may deliver it after the read has returned; the block's check then fails first.

**Cost.** None.

**Test.** `ScratchFilesTest.aPageThatCannotBeReadCountsAsDamage`.
