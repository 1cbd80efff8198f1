# The warm-up exhausted a heap that the server had just accepted

Status: fixed.

Found by an independent check by a model that wrote none of the product. With a window of 600, a large graph and 384 MB, an empty server died 15 s after it was ready.

**Cause.** The warm-up made 20,000 vehicles with the real window whatever the heap, and each of its three regions kept slots for most of them.

**Fix.** It plays a window of 60 at most, with as many vehicles as fit in an eighth of the heap, counting four paths for each.

**Cost.** Under about 700 MB the warm-up has fewer vehicles. Code that only windows over 64 use is compiled by the first real ticks.

**Test.** `WarmUpTest.itsSizeFollowsTheHeapAndNotALongWindow`.
