# After force, nobody could read the copied ticks or the first three own ones

Status: obsolete. See [no-force](../../no-force.md). Until then: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Exports gave 404 for 14 ticks that had been copied whole, and for T to T + 2.

**Cause.** Force moved the one `known_from` to T + 3, since the old cluster might have taken those ticks too.

**Fix.** With a lease it cannot have, so `known_from` is T. The span of whole copies is stored at the force, and exports and shards' streams give it.
`GET /v1/log` says where they begin, and [the archive takes them](../archive/archive-away-for-two-switches.md).

**Cost.** None.

**Test.** `LogApiTest.aForcedSuccessorStillGivesWhatItHadCopied` and `KeepingEvidenceTest.takesTheTicksThatAForcedSuccessorHadCopied`.
