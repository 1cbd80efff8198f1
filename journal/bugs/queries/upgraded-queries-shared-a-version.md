# After an upgrade, one added version named two riders' queries

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** On 0.3.0, id 7 was one rider's and then another's. After the upgrade, the first rider's stream gave its added version as 0. With that version, `DELETE` ended the second rider's query, and `POST /token` gave a token for it.

**Cause.** Earlier releases stored no version, so all their queries had 0, and a request took the newest that had the version.

**Fix.** Only the last such query of an id has 0. Those before it are shown with a stand-in, their first tick plus one. It is worked out at each read, so no stored format changes and replicas agree. Tokens of earlier releases still match their query.

**The design that lost.** Refusing version 0 while it names several would have kept the Java client from ending the query that stands, for up to an hour.

**Cost.** One more lookup when an ended query of an earlier release is read.

**Tests.** `QueryIdentityTest.twoQueriesThatAnEarlierReleaseGaveOneIdHaveTwoVersions` fails without the fix. `QueryTokenTest.oneOfAnEarlierReleaseReadsItsQueryAfterTheIdWasUsedAgain` covers the tokens.
