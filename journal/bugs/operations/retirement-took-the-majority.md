# Retiring a live server could take the majority away

Status: fixed.

**Found by** reading, in an independent check by a model that wrote none of the product.

**How it showed.** With nearly half of the servers down, removing one that is up leaves no majority of the rest: five of ten, say. Nothing could then change the members again until a dead server returned.

**Cause.** The control leader removed a retiring server as soon as it held nothing.

**Fix.** It also waits until a majority of the remaining servers is up.

**Cost.** `retire-server` of such a server waits until a dead one has returned or been retired.

**Test.** `SteeringTest.aRetiringServerStaysWhileTheMajorityNeedsIt`.
