# A listing could not be posted back once a query had been replaced

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** `POST /v1/queries` with a listing's queries got 428.

**Cause.** The `added_version` in each was ignored, so the request could reach only first queries.

**Fix.** A listed query that is still as it was listed is answered from the table. It is no change, so it also turns away no end that is on its way.

**Cost.** Such a request first reads through the control log.

**Test.** `RidesTest.aListingCanBePostedBackThoughAQueryWasReplaced`.
