# A late copy without `unchanged_since` turns away the next change

Status: open.

**Found by** a model that wrote none of the product, in checking [a fix of one such case](refused-addition-blocked-an-end.md). Each case was shown on a real server.

**How it shows.** A client makes a change, reads a version, and names it in its next change. If a delayed copy of the first change comes in between, the next gets 412, though the query is as it was.
Nothing is lost, and the change succeeds under a new version. A client that takes the 412 as final leaves a query standing, or never starts one.

| The late copy | It gets | The next change gets |
| --- | --- | --- |
| `PUT` with no version, of the id's first query | 200 | 412 |
| `DELETE` with no version, of a first query that has ended | 200 | 412 |
| `DELETE` with only `added_version`, of a query that has ended | 200 | 412 |
| A replacement with only `added_version` | 200 | 412 |
| `PUT` with no version, of a later query | 428 | 200 |
| `PUT` or `DELETE` with `unchanged_since`, as the Java client sends | 200 | 200 |

The fault test can meet the second case in an id's first use, and would report `UNDONE_CHANGE`.

**Cause.** A change without `unchanged_since` counts as made when it is applied, also if it is a repeat. An older change of the opposite kind must not undo what was just confirmed, and a late copy has the same bytes as a new request.

**Why it is not fixed.** No fix was tried. Noting no change would let an end that its sender had given up remove a query that was confirmed after it.

**Test.** Two cases of `LateCopyTest`, expected to fail.
