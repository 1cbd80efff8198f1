# A feed's old ticks left out ended queries, with nothing marked

Status: fixed.

Found by an independent check, by a model that wrote none of the product. Two such checks found it. With over 10,000 queries that have an end, a feed that resumed 130 ticks back gave `"results":[]` for ticks of a ride. On the manual clock it took only a slow subscriber.

**Cause.** The cluster forgets a query 120 ticks after its end, and a feed read the table as if it were whole.

**Fix.** A feed's event says `"partial":true` for a tick that a forgotten query may have had. Refusing such a tick would have stopped programs that resume after a long outage. The results themselves are gone, as are any that old. One query's own stream ends, and its resume gets 404.

**Test.** `ManualStreamsTest.aFeedSaysWhichTicksMayLackQueriesThatAreForgotten`.
