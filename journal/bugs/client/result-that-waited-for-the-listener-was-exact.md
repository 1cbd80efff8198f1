# A result that had waited for a blocked listener was handed over as on time

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** A listener blocked for 8 s while another thread called `useToken`. The next tick was `EXACT`, 6 s after its deadline. Its matches were right.

**Cause.** A new connection, which a move opens too, reads its first event while the old one's is still with the listener. It judged the event by the time from before that wait.

**Fix.** An event that has waited for the listener is judged by the time at which it is handed over. That also goes for a copy's first result, which waits behind its `INCOMPLETE` ticks.

**Cost.** None.

**Test.** `SubscriptionTest.downgradesAResultOfANewConnectionThatHasWaitedForTheListener`.
