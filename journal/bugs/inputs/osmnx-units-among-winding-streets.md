# An OSMnx table in another unit passed if many of its streets wound

Status: fixed.

Found by an independent check, by a model that wrote none of the product. With over a quarter of the rows winding, a table in degrees was accepted, and its straight streets of 111 m were 0 m long.
[The check](osmnx-lengths-unchecked.md) also refused an empty `length` on a row with bends, which 0.3.0 read.

**Cause.** Rows with bends counted in the check, though their lengths are never used.

**Fix.** Neither the check of units nor that of thousands reads them. They still count towards the table's size: otherwise a table with only a few straight streets would be too small to judge, and pass.

**Cost.** None.

**Tests.** `MisreadGraphTest.windingStreetsHideNoUnit` and `theLengthOfARowWithBendsIsNotRead`.
