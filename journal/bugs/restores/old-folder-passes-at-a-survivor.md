# An old folder changes a restored cluster if one old server still runs

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** A lost two servers of three, and the third ran on, though a restore's first step is to stop all. B was restored with `--keys-from` on the two lost hosts and a new one. In two runs of two, `add-server` with A's folder added a server to B within six tries. `retire-server` then began to retire one of B's. With A's survivor stopped, 14 tries of 14 were refused.

**Cause,** by reading. [The check of the folder](old-folder-changed-a-restored-cluster.md) takes any server's status, with or without a majority. The survivor passes it but cannot make the change, so the client repeats that at the next address, which is B's. The change names no cluster.

**Fix.** A command that is given a folder names its cluster in every request, as `Tailwatch-Cluster`, and a server of another cluster answers 409. The client counts that against the one server, as it does an untrusted certificate, since a host may have been used again. `archive` names none, because it follows a switch.

**Rejected.** Requiring a majority in the status. The change could still go to another address than the check did.

**Tests.** `OldSurvivorTest`, and `MembersTest.theFolderOfAnotherClusterWithTheSameKeysChangesNoServer` on real servers.
