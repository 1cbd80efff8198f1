# Two tokens could share a ration of conflicts

Status: fixed.

Found by an independent check by a model that wrote none of the product.

**How it showed.** The token `van` reported a vehicle. The token `vc0` had about 600 guesses at it answered in 20 s, where any other name had 300.

**Cause.** A sender was the `hashCode` of its token's name, and those two names have the same.

**Fix.** A sender is 63 bits of the name's SHA-256. It is never stored.

**Cost.** One short digest for each request of positions.

**Test.** `AuditLogTest.eachTokenThatReadsNoPlacesHasItsOwnRationOfConflicts`, which now uses those names.
