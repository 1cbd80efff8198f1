# An archive that was away at a switch lost the old cluster's last ticks

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** It was down for 25 ticks, in which the old cluster handed over and was removed. It named no miss, and `incident` refused ticks that the new cluster still had.

**Cause.** Of a successor it read only what that cluster's own ticks need.

**Fix.** A new history begins where the archive has got with its predecessor, as far back as the cluster's copy is whole. On the same graph and window those ticks stand in for the predecessor's. Otherwise `--history` reads them.
What neither gave is reported when [the old history is closed](archive-dropped-the-middle-cluster.md).

**Cost.** A few ticks more are kept twice at each switch.

**Tests.** `KeepingEvidenceTest.takesTheTicksOfAClusterThatWasRemovedFromItsSuccessorsCopy`.
