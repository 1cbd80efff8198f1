# A cancelled ride's subscriber got the next rider's results

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** A query was ended before its first tick, and its id went to another rider with the same first tick. The first subscriber reconnected, and got the second rider's matches as `exact`.

**Cause.** `NamedQuery.from` compared the newest query that started at the tick with the one that covered it, and both were the second rider's.

**Fix.** It gathers every query that the tick could mean, and refuses if they have several riders. That also refuses `from` at the tick after an earlier rider's last, and `from` within the newest query, which an earlier rider's app gives when it asks for the present.
A stream with no tick, and a request for a token, are refused for any id with several queries. `Last-Event-ID` still needs no version, unless no query had that tick.

**What the first fix missed.** It still served a query's own first tick, if no other began or had just ended there. A second independent check had an earlier rider's app wait for that very tick.
The second fix still served a tick within a query that was no longer the newest, which a third check reached by replacing the second rider's query. That exception is deleted.

**Wrong turn.** The fault test's subscribers first gave the version only after a 409. Its checker rightly calls a 409 unexpected, so they now give it until they have an event to name, and the checker is unchanged.

**Cost.** A program that uses ids again must give `added_version` to open a stream.

**Tests.** `ManualStreamsTest.norDoesItWhenTheNextRideHasTheSameFirstTick`, `norDoesOneThatWaitedForALaterTickThanItsFirst`, `notEvenOnceTheNextRidersQueryHasEndedToo` and `aReusedIdNeverPassesOneRidersSubscriberToAnotherUntold`, and `QueryTokenTest.neverReachesAnotherQueryWithItsId`.
