# After a switch the Java export said that saved positions were gone

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Nine of ten exports threw 404 for a tick that the old cluster still had.

**Cause.** The client took one server's 404 for the answer of all.

**Fix.** It asks its other healthy servers first. An export's 503 for another cluster's tick now has `Tailwatch-Not-Owner`. A client that has only a load balancer's address still gets one server's answer.

**Cost.** A tick that is gone costs a request to each server.

**Test.** `SwitchTest.anExportAsksTheOtherClusterBeforeItSaysThatATickIsGone`.
