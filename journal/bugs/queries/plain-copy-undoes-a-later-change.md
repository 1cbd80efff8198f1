# A copy of a change that names no version undid a later change

Status: fixed. A change with no version now reaches only its id's [first query](../../first-query.md), and the cluster remembers each id and each feed's end for an hour. The fault model says that no request is held longer.
That closes both forms under "What is left", which we had wrongly thought could not be closed. The rest of this entry is about release 0.6.0.

**Found by.** The project's own notes, and then on real servers by an independent check by a model that wrote none of the product.

**How it showed.** After 4 s of packet loss, TCP delivered a `DELETE` that its sender had repeated elsewhere. It ended the next rider's query. A `PUT` revived an ended one in the same way.

**Cause.** A change with no version was given the newest one when it arrived. A copy and a new change can be the same bytes, so no server can obey the one and ignore the other. We concluded from this that nothing could be done. That was wrong: it can refuse both.

**Fix.** `PlainChanges` refuses with 428 wherever the state shows that the change could be a copy, or mean another query. It looks at a view that has every acknowledged change, and the entry then names that view's version, so a change in between makes it look again.
An end that finds no query, and the end of a feed, leave nothing in the table. They are noted among the recent changes, under keys of their own. Only new entries note them, so old logs replay as they did.
The guards for a sender that has hung up, and for a paused server, stay: they cover part of what is left.

**What lost.**
- A version on every change closes everything, and breaks every program that uses each id once.
- Refusing every plain `PUT` for a used id. One with a new body can mean no earlier query.
- An entry of its own to note the end, before the end itself. An addition could come between the two, and an id that was used once then needed a version.
- The feed's existing key. It has 32 bits, and a collision would have refused another feed's end.

**What is left.**
- A copy that waits until the earlier query is forgotten: 120 ticks in a busy cluster, 3,600 in a quiet one. Closing it takes a record of every id, for ever.
- An addition of which no copy has yet taken effect, and that lands after its feed's end, or after a repeated end of the id's earlier query. It is the same bytes as a new query, which must need no version.

**Cost.** Programs that use an id again must name versions, as the manual already told them. So must one that deletes an id before its first use. A plain end of a feed passes over the feed's queries once more, on a background thread; that was not timed.
The fault test's client that reuses ids now names a version once it is asked to.

**Tests.** `FirstQueryRuleTest`, which has the two that were expected to fail.
