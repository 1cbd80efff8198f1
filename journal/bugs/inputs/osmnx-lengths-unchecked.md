# OSMnx tables passed with lengths in any unit

Status: fixed.

Found by reading. With `length` in degrees or kilometres, as after `edges.geometry.length`, straight streets were 0 to 1 m long, while curved ones were right. Scores were wrong, and `exact`.

**Cause.** OSMnx tables skipped all three checks of a graph, since reading them mends two. Only the lengths of bends are computed, though. A straight street's comes from the table.

**Fix.** The `lengths` check reads either kind of table. It cannot stop at a sample of the graph here, since most edges are parts of bends and so look like metres.

**Cost.** An OSMnx table is read once more at each start.

**Test.** `MisreadGraphTest.osmnxLengthsAreCheckedToo`.
