# The import kept a ferry that was also tagged as a road

Status: fixed.

Found by an independent check by a model that wrote none of the product, by reading. The manual says that ferries are left out.

**Cause.** Only the `highway` tag was looked at.

**Fix.** `route=ferry` leaves a way out.

**Cost.** None.

**Test.** `OsmImportTest.keepsStreetsThatSomeCarsMayUse`.
