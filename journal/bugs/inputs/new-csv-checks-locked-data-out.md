# New checks of CSV rows locked an earlier release's data out

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** 0.3.0 served on an `edges.csv` with a spare comma beside an empty last column, or with two lone quotes. After the upgrade the server refused the file. Once that was mended it refused the data folder, as of another graph.

**Cause.** Two of this release's checks had no waiver, while a data folder is tied to the bytes of its graph's tables. Reading the rest of the release's changes to graphs showed a third: the ends of OSMnx lines are now parsed, so straight lines in projected coordinates were refused.

**Fix.** `roads-of-0.3.0`, which already means "read this graph as before", lifts all three. The two row checks name that file in their errors. Recordings keep the checks, wherever they lie.

**Not covered.** A graph whose lengths add up to over 10 billion km stays refused, since its scores would overflow.

**Cost.** Such an upgrade takes one more step. With lone quotes, the rows between them stay missing, as they were.

**Tests.** `MisreadGraphTest.rowsInDoubtAreReadAsBeforeForTheDataOfAnEarlierRelease` and `straightLinesAreNotLookedAtForTheDataOfAnEarlierRelease` fail without the fix.
