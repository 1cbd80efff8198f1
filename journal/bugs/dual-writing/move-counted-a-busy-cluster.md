# `move` from a busy 0.2.0 cluster said Ready with a query missing

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** With about 30 changes of queries a second, four runs of five said Ready without a booking that no listing had shown.

**Cause.** That release can only count its queries. The count was compared with a listing from an earlier moment, so each query that ended in between hid a missing one. The more lenient of two tries then counted.

**Fix.** The count is taken between two listings, and only queries that are in both are set against it. If four tries leave it in doubt, `move` is not ready and asks for `--ids`.

**Not chosen.** Demanding that proof with `--ids` too. A busy cluster never gives it. There the count only finds what exceeds both listings, and the file has to be whole, as one from the audit logs is.

**Cost.** Moving off a busy 0.2.0 cluster takes `--ids`, and each pass lists its queries at least once more.

**Test.** `QueryCopyTest.aQueryThatEndsBeforeTheCountHidesNoneThatCannotBeListed`.
