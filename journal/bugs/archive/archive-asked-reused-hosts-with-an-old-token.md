# On reused hosts, the archive asked the new cluster only with a retired folder's token

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** The archive had the folders of A and B. A was removed, B's tokens were rotated, and the next standby was made on A's hosts. After the switch to it, or in an outage of B, the archive exited with 401.

**Cause.** An address that any folder gives was asked only with that folder's token and authority.

**Fix.** An address that a cluster has named, as a handover does, is asked with every folder's.

**What is left.** Nothing names the standby before a handover. So the archive still exits if the owner is away for 100 ticks, or the standby is forced. Asking every given address with every token would end that, but would send one cluster's secret to hosts that it never named; it was not tried. Run the archive with the current folders.

**Cost.** More requests while a cluster does not answer.

**Tests.** `FindingClustersTest.followsASwitchToTheHostsOfAFolderWhoseTokenIsRevoked`, and `findsAForcedStandbyOnTheHostsOfAFolderWhoseTokenIsRevoked`, expected to fail.

**How it ended.** [Without force](../../no-force.md) a handover names every successor. So only a refusal at an owner's or a successor's addresses counts towards giving up. Taking only one folder would have ended this too, but the manual of 0.6.0 advises two, and the second keeps the archive going once the old folder is removed. The test is now `anOutageIsNoRefusalThoughAStandbyOnThoseHostsRefuses`.
