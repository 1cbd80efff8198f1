# A query that was added by number did not take the name of a repeat

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** A `PUT` by name over a query that had been added by its number got 200, and stored no name. Another name with that number could then end it.

**Cause.** Only a start with an `as_of` gave a standing query the names that it lacked.

**Fix.** Every addition does.

**Cost.** None.

**Test.** `OrderedChangesTest.aQueryThatWasAddedByNumberTakesTheNamesOfARepeat`.
