# Exports of a future tick took every connection of a server

Status: fixed.

Found by an independent check by a model that wrote none of the product. A client asked again and again for `from` in milliseconds, and nobody else could connect.

**Cause.** An export that waits for its tick counted against no limit, and its connection was not idle.

**Fix.** At most 32 wait, and others get 429.

That alone did not help: the case still shut everybody out. A request that is answered from its head, as a refusal is, marked its connection idle with the reply and then busy again with the request's last part, for good.
Any client that kept connections open after such replies could take them all. A connection is now busy only while it is owed a reply.

**Cost.** None.

**Tests.** `ExportApiTest.onlyAFewExportsOfTheFutureMayWait` and `OneAtATimeTest`.
