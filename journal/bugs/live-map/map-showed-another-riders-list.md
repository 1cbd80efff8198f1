# The live map showed one rider's list under another's name

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** When a query's id went to another rider, the page gave the first rider the second's live list, or the second the first's past, place and time.

**Cause.** Streams and reads of the past named only the id, and a list of queries that was loaded once said whose it was.

**Fix.** Every stream names the query's `added_version`. The page stays with the query that it named a rider for, and says that it has ended. All that it shows is cleared in the one place where a rider is named.

**Cost.** None.

**Test.** `MapTruthBrowserTest`: `aQueryThatIsReplacedBeforeItsFirstResultHasEnded`, `aRiderGetsNoPastFromAnIdThatWasOnceTheirs` and `aRiderGetsNoPastFromTheEarlierQueryWithTheirId`.
