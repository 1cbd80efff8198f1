# A feed's listing left out the queries that were yet to start

Status: fixed.

Found by reading. `GET /v1/feeds/{feed}/queries` lacked an acknowledged query with a later `from_tick`, and for a tick in a move any new one, though `DELETE` on the same path ended them. No tool
relied on it: `move` uses it only for release 0.2.0, and the map only for suggestions.

**Cause.** It listed the queries that cover the next tick.

**Fix.** It has the same test as `GET /v1/queries`.

**Test.** `QueriesApiTest.aFeedsListingHasAQueryThatIsYetToStart`, and `QueryIdentityTest.anEndThatIsPutOffKeepsItsLastTickFromTheNextQueryAndFromTheFeedsEnd`.
