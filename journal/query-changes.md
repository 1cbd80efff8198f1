# Query changes that come late

> **Partly overturned.** The checks for a hang-up and for a pause are gone. A change with no version reaches only its id's first query: see [first-query](first-query.md).

## The problem

A client that hears nothing for 200 ms repeats a change on another server, and goes on to its next. The paused server then wakes and
applies its copy. Every request was safe to *repeat*, and we had taken that to mean safe to *reorder*. The fault test missed it because it
never used an id twice, and its checker forgave a deleted query that a lost `PUT` brought back.

To see it: stop one of three servers for 0.3 to 0.5 s, send it a `DELETE` or `PUT`, repeat that elsewhere after 200 ms, make the opposite
change, and look a second later.

| The client | Undone before, of 16 | Now | The old copy gets |
| --- | --- | --- | --- |
| Hangs up before it repeats | 12 | 0 | |
| Leaves the connection open | 14 | 0 | 503 in 13, 200 in 2, 504 in 1 |
| Names a version | | 0 | 412 in 12, 200 in 4 |

## Options

Only the last was built; the others fell on paper.

| Option | Why not |
| --- | --- |
| Stop repeating changes early | Any timeout has the same race, only more rarely |
| `Idempotency-Key` | Keys must be forgotten some day, and then a copy is harmful again. It also lets through an add that was given up and arrives after its clean-up `DELETE`. |
| The client's clock as the order | Two backends with skewed clocks refuse each other's honest changes |
| `If-Match` on the query | A query that does not exist has no tag, so an old `PUT` still revives it |
| **The control log's version** | One more round trip for each change |

A change names a version from before it was made, and does nothing if its id has been changed since. Only recent changes are listed. Any
other id counts as changed at the newest version forgotten, so forgetting can only refuse more, and no delay is too long. A `DELETE`
that finds nothing is listed too.

## Clients that name no version

The gateway names one for them. Its own copy of the state will not do: a server that wakes may catch up before it reads its sockets, and
one that is merely behind would refuse an honest `PUT` just after a `DELETE` elsewhere. So it gets the newest version and *then* checks that the client is still
connected. A client that hung up and went on did so after that check. This needs no clock, as long as the hang-up is not itself held up in
the network.

That leaves clients that keep the old connection open, as the first release's own did. For 200 ms after the process has stood still for
200 ms, changes name the version from before. An honest change of an id that changed during the pause can then get a 503, which asks for a repeat.

## What went wrong on the way

The version first came from the leader's memory, to save an entry. We reasoned that an old version could only cause a harmless retry.
The simulation showed otherwise: a deposed leader's version gave a lone writer 412, and after a hidden outcome the client may not retry.
It now goes through the log, shared among callers.

With ids reused several times a second, the fault test's first run against the first release found an undone change and 24 streams that
skipped to another rider's results.

A later fault run, with a pause of 90 s, revived a deleted query although its client had hung up. Four such `PUT`s took effect within 200 ms, 4.6 s after the
server woke and while it was still accepting old connections. That fits a second, short stall: the version from before *that* one was new, and changes
under it were not checked for a hang-up. The check could also miss a hang-up that was still in the socket. Now every change without a version is checked,
after the event loop has looked at its sockets again, which costs about a millisecond.

## Ids that ran out

A query that ended by `until_tick` held its id for 105 ticks, a rule from before streams could tell two lives of an id apart. The rule runs in the
replicated log, so dropping it would have started queries on replay that had been refused. New entries therefore carry a flag, and old ones keep the old rule.
