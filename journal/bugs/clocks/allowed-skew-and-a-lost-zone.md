# Six servers with an allowed skew could stop when a zone dies

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it shows.** Three clocks of six are 220 ms ahead, and two links are cut for 2 s. All six serve on. When a zone of two later dies, the other four answer 503, in 3 runs of 4. At 150 ms they go on.

**Cause,** by reading. The cut leaves the servers' times at both ends of the bounds on the median. [The fix for even clusters](even-cluster-disputed-an-allowed-skew.md) accepts that, and nothing brings the times together. With two clocks unheard, each server needs two witnesses within 200 ms, and has one.

**Fix.** While all of an even number of clocks are heard, and the middle two are over 100 ms apart, each time moves towards their middle by 1 ms in 100. Both lie among the right clocks, so the middle does too.
Two servers are left as they were, since either may be wrong. A zone that dies within about a second of the cut still finds the times apart.

**Test.** `EvenSkewTest.sixServersOutliveAZone`. It has not been run again on real servers.
