# Tokens for one query

A backend's `query` token could locate any vehicle and left no trace, so nothing could be given to a phone. These choices were reasoned,
not measured.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Stored or signed? | A JSON Web Token (Nimbus), which any server checks alone | Random tokens in the control group: an entry for every phone and renewal, but each could be revoked by itself |
| Signed with what? | The secret of the token that asked. Clusters need no new file, and revoking a backend revokes its phones. | A key of its own, to be made, copied and rotated |
| For what? | An id, a rider and a first tick | The id alone, which would show a phone the next rider to use it |
| Which origins? | The one named in the token | A list on every server, changed by restarts |
| Which paths? | Those listed by the query's own stream in the last 3 ticks, read through the same code as a subscriber's | Any past match, which would let a phone follow a stranger for hours. The rider's own, which would give the `query` token an exact look-up again. |

The audit log is a file on each gateway, not a replicated log: reads outnumber changes by far, and a look-up must not wait for a quorum. A
failed write is counted and the request goes on, because a safety service that stops for its audit log is the greater harm. At 1,000 queries started and
ended a second it would take some 30 GB a day from the disk that holds the positions, hence the bound on its size.
