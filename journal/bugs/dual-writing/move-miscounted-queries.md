# move from 0.2.0 said Ready with a query missing

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md).

Found by an independent check, by a model that wrote none of the product. A feed was left out of `--feed`, and the new cluster had one query from a trial.

**Cause.** That release can only count its queries. The count was compared with all of the new cluster's, so each of its own hid one that it lacked.

**Fix.** The old cluster is also asked for each id that stands on the new one, and its count is compared with the queries that it has shown. That costs a request for each id outside the named feeds.

**Test.** `QueryCopyTest`.
