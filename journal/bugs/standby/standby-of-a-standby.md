# A standby of a standby took over without most queries

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** It called itself whole. After two planned switches 33 of 40 new queries were gone, and 34 of 40 ended ones stood.

**Cause.** A follower's file had its own version, but its changes had the owner's. Asking for the changes since that version skipped most.

**Fix.** `init` refuses such a chain, and a running standby takes no file from a follower. The copied version is bound to the source's tenure and history (`FeedFrom`), and all queries are copied afresh when those change.

**Cost.** A new owner has no standby until it has taken over.

**Test.** `SecondStandbyTest`, `SwitchCommandTest.aStandbyWhoseClusterHasHandedOverToAnotherSaysSo` and `SuccessionTest.anotherTenureOfTheSourceMustGiveAllQueriesAfresh`.
