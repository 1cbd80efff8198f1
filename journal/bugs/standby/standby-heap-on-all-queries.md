# A standby ran out of heap on queries that its cluster had admitted

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** With 490,000 queries and heaps of 950 MB, two of three servers ended with `OutOfMemoryError`.

**Cause.** The control leader read the whole file of queries into one array.

**Fix.** All but the first megabyte goes to a file in the data folder, which is unlinked at once.

**Turned down.** Reading straight from the socket would let a hung server hold a worker.

**Cost.** Disk for one file of queries, while it is copied.

**Test.** `HttpClusterTest.aLongFileOfQueriesStaysOutOfTheHeap`.
