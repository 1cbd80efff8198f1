# Once a cluster's folder was gone, the archive exited at its next new address

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** `archive --cluster old --cluster new` ran through a switch, and the old folder was deleted. When a server was replaced later, or at the next switch, it exited with `cannot read a PEM certificate from old/ca.pem`.

**Cause.** [An earlier fix](archive-stopped-reading-folders.md) kept a folder's last settings, but those only name the CA file. Each reader for a new address read it again. That fix's test had no CA file.

**Fix.** A `Way` keeps the trust that was made when its folder was read, and all its readers share that, through `LogReader.withServers`. So a missing or half-written file fails only in `GivenWays`, which goes on.

**Rejected.** Skipping a way whose file is gone: it may be the only one that leads to the new address.

**Cost.** One closed reader in memory for each folder.

**Test.** `FindingClustersTest.followsToNewAddressesWhileTheCaFileIsMissingOrHalfWritten`.
