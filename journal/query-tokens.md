# Tokens for one query

> **Partly overturned.** The audit log now has a share for each token: see [secrets](secrets.md).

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

## What an outside check found

We had reasoned that a match's path is harmless because it is near the rider. It is not. A `query` token found any vehicle X in about 4 s: query X,
query X's best match with k = 100, make that query's token, and read X's path. A match can also be 52 km away. A radius would only blur that, so paths now need a
token with `vehicles` to ask for them, and go when it loses the right.

A token was checked only when a request began. Unfinished requests are now reviewed four times a second, which also replaced each phone's timer for its expiry.

| A `tokens.json` with a mistake | Why not |
| --- | --- |
| Keep every token, as before | The edit was often a removal, and the operator believes that it is done |
| Refuse every token | A comma stops the service, and nobody can read `problems` |
| **Keep those whose secrets are still in its text, and report it** | Chosen. Comments are taken out of the text first, since at first a token that was commented out went on working. |

622 refused batches of 10,000 queries filled the audit log, because a line listed the queries that were asked for. A refusal now lists none, and refusals and phones
have series of their own: 1,500 refused batches on three servers pushed out nothing. A share for each token would not help, since the lines that a
caller wants gone are its own. What is left is a token that repeats an accepted batch: 48 such senders wrote 238 MB on one server in 16 s.

A query string was decoded when first used, which for some routes was in the audit line, after the change and after the queue had been charged. It is now decoded before routing.

## Polls in the audit log

A standby's polls count as one stream while each asks only for the changes since the last.
