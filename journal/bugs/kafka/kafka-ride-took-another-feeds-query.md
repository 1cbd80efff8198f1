# A Kafka ride replaced or ended another feed's query

Status: fixed. Found by an independent check by a model that wrote none of the product, in reading the code.

**How it showed.** The start of ride 1 replaced query 1 of the feed `default`, which watched another rider.

**Cause.** Query ids are shared by all feeds, and the sink took any query with its ride's id for its own.

**Fix.** A start or an end is `invalid` while a query of another feed runs under its id. The change names the version from before that look, so no query can come between.

**Cost.** An end takes one more request, which was not measured. After a change of `tailwatch.feed`, the sink no longer ends the old feed's rides.

**Test.** `RidesIntakeTest.aRideNeitherReplacesNorEndsAnotherFeedsQuery`
