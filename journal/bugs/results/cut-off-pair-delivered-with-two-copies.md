# Two servers that were cut off together delivered results that no third had

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** With five replicas, two of five servers were cut off just after a close. They delivered `exact` results, which resumed as `incomplete` on the other three, in 3 of 5 cuts.

**Cause.** One copy was enough if only one server outside the finder's zone seemed up, which was meant for a lost zone. A cut-off pair suspects the others after 350 ms, and keeps its majority for a second.

**Fix.** The exception is gone. With a zone away, the third copy goes to a server in the finder's own zone.

**Rejected.** Keeping the exception while a majority is unsuspected. Servers are suspected one after another, so with zones a pair would still pass through it.

**Cost.** With five replicas and a zone away, a finder that has only one server in other zones sends one more copy, also of the last minute's results.

**Tests.** `ThirdCopyTest.twoServersThatAreCutOffTogetherDeliverNothingThatOnlyTheyHave` and the one after it.
