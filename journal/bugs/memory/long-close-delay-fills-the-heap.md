# With a long close delay, an admitted fleet ran all servers out of heap

Status: fixed.

Found by a model that tested the product and wrote none of it. The delay was three minutes, and 90% of the admitted fleet reported each tick.

**Cause.** Positions stay on each replica's heap until their tick closes, and the account charged a vehicle the same whatever the delay.

**Fix.** Each tick of delay beyond the first is charged 20 bytes on each replica.

**Cost.** Nothing at the default. With three minutes, three servers admit about a fifth as many vehicles.

**Test.** `MemoryAccountTest.theTicksThatALongCloseDelayKeepsOpenFitTheHeap`.
