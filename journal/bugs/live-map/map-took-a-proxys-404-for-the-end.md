# The map took a proxy's 404 for the end of its query

Status: fixed. Found by an independent check by a model that wrote none of the product, in reading the code.

**How it showed.** After one 404 for its stream, as from an ingress that has lost its route, the page never asked again.

**Cause.** It looked only at the status.

**Fix.** A 404 whose body gives no reason but "not found" is a fault that may pass, like a 502.

**Cost.** Behind a proxy that never passes a path, the page goes on asking for it.

**Test.** `MapFailoverBrowserTest.aProxyThatHasLostItsRouteEndsNoQuery`
