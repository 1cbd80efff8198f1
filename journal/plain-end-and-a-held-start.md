# A plain end and a held start

**Problem.** Since [late copies turn less away](bugs/queries/late-copy-turns-away-the-next-change.md), a `DELETE` with no version of an id that has already ended notes nothing. A start that names a version or a time, and that the `DELETE` has overtaken, then runs. In 0.7.0 a versioned one got 412. Does a delayed change undo a later one?

**It does not.** A plain end reaches only its id's first query. Had the two come in order, the end would have got 428 and the query would stand. So the queries are the same in either order, and the 200 names the earlier query that it is about.
`HeldStartTest` checks that for each of three kinds of start and five of end, after each of 585 pasts: a held start runs only where its end would not have ended it in order.

**The old rule cannot come back for free.** These two clients send the same bytes.

| The cluster receives | Client A | Client B |
| --- | --- | --- |
| 1. A plain `PUT` and `DELETE` | Its first ride | The same |
| 2. A read of version v | Prepares the next | Sends the next start, and gives it up |
| 3. The same `DELETE` | A late copy | Cancels that start |
| 4. `PUT ?unchanged_since=v` | The next ride | The held start |

A does what the 428s ask of it, and with `as_of` its ride would be `superseded` for good. B asks of a plain end what it never promised. So A wins, and B must name a version, as the manual says.
