# After force, nobody could read the copied ticks or the first three own ones

**Status:** fixed in part.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Exports gave 404 for 14 ticks that had been copied whole, and for T to T + 2.

**Cause.** Force moved the one `known_from` to T + 3, since the old cluster might have taken those ticks too.

**Fix.** With a lease it cannot have, so `known_from` is T. The span of whole copies is stored at the force, and exports and shards' streams give it.
Still open: an archive that was behind begins at `known_from`, and so does not fetch those copies.

**Cost.** None.

**Test.** `LogApiTest.aForcedSuccessorStillGivesWhatItHadCopied`. `KeepingEvidenceTest.takesTheTicksThatAForcedSuccessorHadCopied` is expected to fail.
