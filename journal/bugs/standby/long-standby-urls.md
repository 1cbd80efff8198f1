# Claims with long URLs made every server unready

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Eight claims had URLs of 500,000 characters, and the servers lost their majority.

**Cause.** The URLs had no limit, and went into every heartbeat.

**Fix.** A URL is a scheme, a host and a port, in 300 characters. Heartbeats no longer carry any.

**Cost.** None.

**Test.** `OwnershipApiTest.theRoutesOfASwitchCheckTheirBodies`.
