# An older start revived a ride that had been ended with no time

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** A start with an `as_of` was held up. Meanwhile its ride or its feed was ended, with a version or with none. The start then ran. A held end likewise ended a query that had been added since.

**Cause.** A change with no time counted as made at the time of the id's last timed change, or at none.

**Fix.** For an hour it counts as made when the cluster applied it. [Ordered changes](../../ordered-changes.md#changes-that-have-no-time) has the options.

**Cost.** A further row for each such end: consecutive numbers are charged 39 bytes for the hour, where they were 14. A request that confirms 10,000 queries takes the control group 51 ms, where it took 25 to 34. A caller that mixes the two forms, and whose clock is behind the cluster's, gets 412 with both dates for a change that follows at once.

**Test.** `MixedChangesTest`.
