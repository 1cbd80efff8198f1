# Phones that sent `"null"` for their id became one vehicle

Status: fixed.

Found by an independent check by a model that wrote none of the product. Two such phones, one 20 m behind the rider and one 3 km away, made one path, and the follower dropped out of an `exact` list.

**Cause.** Any text was a name over HTTP. Only CSV knew some of the words for nothing.

**Fix.** `Ids` has one list, which positions in every form and the starts of queries must pass. Stored names are not judged, so such a query can still be read and ended. See [one reader](../../one-reader-of-fixes.md).

**Cost.** A real vehicle that is called `unknown` or `None` needs another name.

**Test.** `EveryDoorTest.anIdGetsOneVerdict`, and `QueryNamesTest.aStoredNameThatNoNewQueryMayHaveCanStillBeReadAndEnded`.
