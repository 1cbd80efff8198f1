# One trail query made a region's other queries stale

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Among 50,000 leaping phones, one trail query cost 300 other riders about half of their results.

**Cause.** No outline rules out a leaping path, so the search read every window, which took seconds. It could not be broken off, and a region loads the next tick only when no search runs.

**Fix.** A trail search that has read 32,768 terms looks at a flag between batches. The flag is raised when the tick's round ends, or a pause is hurried. The watch then forgets what it had, and its query ranks as costly, so it shares a step with no other.
Shorter searches are never broken off, since starting again would cost more than finishing.

Searches of the forest [followed later](../memory/fleet-on-one-point-exhausted-the-heap.md).

**Cost.** A trail query whose cold search takes many ticks is now [always `incomplete`](long-search-never-finishes.md).

**Test.** `TrailSearchTest.aLongSearchStopsWhenToldAndTheNextIsExact`.
