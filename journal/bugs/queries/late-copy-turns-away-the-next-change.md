# A late copy without `unchanged_since` turns away the next change

Status: limit. It is fixed for every copy but one kind: a `PUT` that confirms that a query stands. Release 0.7.0 has all of them.

**Found by** a model that wrote none of the product, in checking [a fix of one such case](refused-addition-blocked-an-end.md). It showed the first four cases on a real server. Reading each place that notes a change gave the others.

**How it showed.** A client makes a change, reads a version, and names it in its next change. If a delayed copy of the first change came in between, the next got 412, though the query was as it had been.
Nothing is lost, and the change succeeds under a new version. A client that takes the 412 as final leaves a query standing, or never starts one.

| The late copy, with no `unchanged_since` | It gets | The next change got | And now |
| --- | --- | --- | --- |
| `PUT` of the id's first query, which stands | 200 | 412 | 412 |
| A replacement, whose new query stands | 200 | 412 | 412 |
| `DELETE` of a first query that has ended | 200 | 412 | 200 |
| `DELETE` with `added_version`, of a query that has ended | 200 | 412 | 200 |
| `DELETE` that had found no query | 404 | 412 | 200 |
| `DELETE` of a feed | 200 | 412 | 200 |
| `PUT` of a first query that has run out | 200 | 412 | 200 |
| `PUT` that meets a later query with another body | 409 | 412, if a replacement | 200 |

**Cause.** A request without `unchanged_since` was noted as a change whenever it was applied, so that no older request could undo it. That was more than it needs.
It [reaches only one query](../../first-query.md): its id's first, or the one that it names. Once that query has ended, nothing can undo the end. A delayed addition starts a *later* query, which the request would have left standing had the two come in order.

**Fix.** Such a request is noted only if it alters a query, is the first end of its id or feed, or confirms that a query stands. A conflict was noted to shut out the request's own copies, which a note cannot do if they name no version.
The cost: a program that gives up on an addition under a used id must cancel it with `unchanged_since`. With none it [could not have ended that query anyway](../../plain-end-and-a-held-start.md). The entries of 0.7.0 [replay as they did](upgrade-replayed-a-refused-change.md).

**Why the first two rows must stay.** Take two clients.

| The cluster receives | Client A | Client B |
| --- | --- | --- |
| 1. `PUT` | Adds the query | Adds the query |
| 2. A read of version v | Prepares its end | Sends its end, hears nothing, and gives it up |
| 3. The same `PUT` | A late copy of 1 | Wants the query after all |
| 4. `DELETE ?unchanged_since=v` | Its end | The delayed end |

The bytes and their order are the same, so the replies are too. Step 3 must get 200, since an id that is used once needs no version and a repeat is harmless. B has then been told that its query stands, and a delayed change that names a version never undoes a later one. So step 4 must be refused, for A as well.
The same holds with a replacement as steps 1 and 3. We chose A's 412, which it sees and can repeat, over B's rider losing a confirmed query unseen.

Only a program that names a version in its ends and none in its `PUT`s can be A. The Java client names one in both. The fault test's client names none in an id's first use, and later its `PUT`s without one get 428, so it cannot be A either. It is unchanged, and still takes any 412 as a breach. A run that fails keeps its folder.

**Test.** `LateCopyTest` has each row, with the first expected to fail, B's history, and the fault test's client among random copies of all that it has sent.
