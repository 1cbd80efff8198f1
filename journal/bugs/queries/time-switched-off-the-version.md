# A time switched off the version beside it

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** A request with both `as_of` and `unchanged_since` waited in a paused server. It then revived an ended ride, started one in an ended feed, or ended the next rider's query.

**Cause.** `QueryRoutes.delete` dropped the version, and `OrderedChanges.startAll` used it only for starts with no time.

**Fix.** Both must hold. Only the repeat of a change that is still in force passes an old version. Refusing the pair lost, since a listing that is posted back under a version has times.

**Cost.** None.

**Test.** `MixedChangesTest`, and `ChangesApiTest.anEndKeepsItsVersionBesideItsTime`.
