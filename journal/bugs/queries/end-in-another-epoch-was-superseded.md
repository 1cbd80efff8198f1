# An end whose time had another epoch was called superseded

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** A phone ended a ride with Swift's seconds since 2001. That read as 1996, so it got 412, which asks for nothing, and the ride went on. `20270110` read as a day in 1970.

**Cause.** Any number from 0 on was a time.

**Fix.** A request's `as_of` before September 2001 is refused with the date that it gives, as a fix's time is. Stored times are read as before. A superseded change is told both dates.

**Cost.** A counter no longer serves as `as_of`.

**Test.** `ChangesApiTest.aTimeOfAnotherEpochIsRefusedOnEveryRouteWithTheDateThatItGives`.
