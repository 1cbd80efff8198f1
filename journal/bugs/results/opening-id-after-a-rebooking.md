# An opening id gets 404 if its ride was booked again to begin earlier

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it shows.** A query is booked ahead, and its stream breaks before its first event. The query is ended, and added again for the same rider to begin at once. A resume with no `added_version` gets 404, though the cluster remembers both. Nothing wrong is delivered.

**Cause.** [The fix for opening ids](opening-id-reached-the-next-rider.md) caused it. `NamedQuery.from` prefers the query that covers the tick, and `promisedAt` then refuses that one for beginning earlier. The fix stays, since the bug before it gave another rider's results.

**Fix.** The search among an id's queries is gone. [With no version only the first can be meant](../../streams-without-a-version.md), and it was to begin at that tick, so the answer is 204.

**Test.** `LiveStreamsTest.theOpeningIdOfABookingThatWasBroughtForwardSaysThatItIsOver`.
