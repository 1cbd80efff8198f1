# A delayed copy's conflict made the next change fail

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** A client added a query and replaced it. A delayed copy of the addition got 409, and the next replacement then got 412, though the query was unchanged.

**Cause.** Every conflict was noted, so that no copy of its request could succeed later. The note turns away all additions of that id that name an earlier version.

**Fix.** A request whose ids have all been changed since its version is shut out already, and leaves no note. Earlier releases' entries lack `knows_stale_copies`, and apply as they did.

**Cost.** None.

**Test.** `ReplacementTest.aStaleCopysConflictTurnsAwayNoLaterChange` and `exceptInTheLogOfRelease050`
