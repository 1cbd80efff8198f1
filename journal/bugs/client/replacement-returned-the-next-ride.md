# Replacing an ended query returned the id's next ride

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** The next ride had the replacement's body. `replaceQuery` returned it, and ending that ended the wrong ride.

**Cause.** Any standing query with that body passed for the result of an earlier copy.

**Fix.** It must follow the named query with no gap or, if that is forgotten, have been added since the request's version. An end and an equal addition within one tick are still the same as a replacement.

**Cost.** A repeat that names no `unchanged_since` gets 409 once the replaced query is forgotten.

**Test.** `ReplacementTest.notEvenIfTheNextRideHasTheReplacementsBody`
