# Behind a proxy that repeats, one `endQuery` also ended another backend's later query

Status: fixed.

Found by an independent check, by a model that wrote none of the product. A server crashed after it had committed a `DELETE`. nginx repeated it and got 412, and the client started again with a new version.

**Cause.** The client took a 412 after one attempt of its own to mean that no copy had taken effect. And an end named only an id.

**Fix.** An end first looks the query up, and then names its added version in every copy. A 412 to an addition says `repeated` if a copy has added the query, and the client then does not start again. `request` gives a version to a change that has none. `endQuery(StandingQuery)` leaves the successor of a query that has run out.

**Cost.** One more round trip for each `endQuery`.

**Test.** `ReusedIdTest.anEndThatAProxyRepeatsLeavesTheNextQuery` and the three after it.
