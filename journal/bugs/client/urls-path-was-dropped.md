# The path of a server's URL was dropped in silence

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** By reading: given `https://site/staging`, the Java client, the commands and the connectors called `https://site/v1/…`, which may be another cluster.

**Cause.** Each request's path is resolved from the root.

**Fix.** `ClientOptions` refuses any path but `/` and `/v1`, and names it.

**Cost.** A program whose URL had a needless path must drop it.

**Test.** `ClientOptionsTest`
