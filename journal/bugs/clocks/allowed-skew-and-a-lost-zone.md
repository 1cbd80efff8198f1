# Six servers with an allowed skew can stop when a zone dies

Status: open. Found by an independent check by a model that wrote none of the product.

**How it shows.** Three clocks of six are 220 ms ahead, and two links are cut for 2 s. All six serve on. When a zone of two later dies, the other four answer 503, in 3 runs of 4. At 150 ms they go on.

**Cause,** by reading. The cut leaves the servers' times at both ends of the bounds on the median. [The fix for even clusters](even-cluster-disputed-an-allowed-skew.md) accepts that, and nothing brings the times together. With two clocks unheard, each server needs two witnesses within 200 ms, and has one.

**To try.** While all clocks are heard, move each time slowly to the middle of the bounds. That has not been built.

**Test.** `EvenSkewTest.sixServersOutliveAZone`, expected to fail.
