# The Kafka sinks refused common ISO 8601 times

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** Times with `+0000`, in the basic format or with a comma were `invalid`.

**Cause.** `OffsetDateTime.parse` takes only one form.

**Fix.** `Field` uses `IsoTimes`, as the server does.

**Cost.** None known.

**Test.** `PositionTest.aTimeMayBeInAnyUsualUnit`
