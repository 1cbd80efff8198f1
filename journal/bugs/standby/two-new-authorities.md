# Replacing the authority in both clusters stopped the owner

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Each of the three steps was run for an owner and for its enlisted standby, and all succeeded. The standby copied no more, and the owner's lease ran out.

**Cause.** Each folder made an authority of its own. The manual did not say to make one and copy it.

**Fix.** `new-authority` refuses the folder of a cluster that follows or has handed over, and names the files to copy. It asks the running servers, so it cannot tell for a cluster that is stopped.
The later steps still check only their own cluster's servers.

**Cost.** One status request to each server.

**Test.** `SwitchCommandTest.aStandbyWhoseClusterHasHandedOverToAnotherSaysSo`.
