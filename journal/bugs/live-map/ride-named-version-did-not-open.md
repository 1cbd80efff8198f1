# A ride named `version` gave "No server answers"

Status: fixed. **Found by** an independent check by a model that wrote none of the product, in a real browser.

**How it showed.** `/?query=version` never opened.

**Cause.** The page put the name in the path, where it is another route. So is `history`, and a browser resolves `.` and `..` away.

**Fix.** Those four go by their numbers, with `query_name`. The numbers are a table, since a browser gives SHA-256 only to secure pages.

**Tests.** `MapFaultsBrowserTest.aRideWhoseNameIsARouteOpensToo`.
