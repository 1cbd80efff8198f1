# Servers that were added after a backup ran a second cluster, or split the restored one

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md).

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** Three servers were backed up, grew to seven, and were restored. The other four were started afterwards, as the manual says. They kept their list of seven, were a majority of it,
and acknowledged 188 positions that the cluster never had. After two founders had been replaced, one restored server took the old list and dropped the other two, and the cluster stayed split.

**Cause.** [The earlier fix](members-after-restore.md) let two lists compete. A restored list above version 0 won, but nobody told the servers that it left out, since beats go only to members.
The founders' list lost, even to a list that lacked most of the restored replicas. A restore from volume snapshots raised no version at all.

**Fix.**
- The restored list always wins. The control leader raises its version to the time when the group resumed from disks alone, and no server is ready before it has that version.
- `RollCall` asks for a newer list on each new connection, and then one member a second. A server that is not in the list has no majority, and says so in `problems`. Its replicas are set aside and reported.
- A server that starts counts no majority until one member is up, or all have answered or have a closed port, or 3 s have passed. It asks former members too, which `raft/known-servers.json` keeps, since all may have been replaced, but [their word does not count against a cluster that runs](retired-server-took-over.md).
- Version 0 also meant "take the addresses from `config.json`". Founders' addresses now always come from there.
- Commands ask the cluster who its members are, and correct the folder's `.retired` files. `add-server` brings back a server that was left out, under its id.

**What was kept.** A leader that has already heard a newer list when it begins to lead still takes it up. That is the case after `accept-loss` while the added servers run, and their replicas may be the only ones.

**A first version** dated the list by each leader's own start. It changed the version in rolling restarts, and needed an exception for a lone founder with a rolled-back disk.

**Cost.** Added servers need `add-server` again after a restore. When no server has a majority yet, a member or former member whose machine is silent delays the start by 3 s. Each server makes one more small call a second.
A command asks for one more status if the folder has added or retired servers.

**Not covered.** A server that is left out learns so only from a restored server that it has known, and can reach. A majority of such servers that starts without reaching any goes on as the old cluster.

**Tests.** `RollCallTest`, `MembershipTest.theFoundersListLeapsOnceToTheTimeOfARestore`, `MembersTest.aRestoreBringsBackItsOwnMembersThoughAllWereReplaced`.
