# An OSMnx table in another unit passes if many of its streets wind

Status: open.

Found by an independent check, by a model that wrote none of the product. It takes over a quarter of the rows. [The check](bug-osmnx-lengths-unchecked.md) also refuses an empty `length` on a row with bends, which used to be read.

**Cause.** Rows with bends count in the check, though their lengths are never used.

**Fix.** None has been tried. It should skip them.

**Test.** None yet.
