# A grown cluster that was restored on new addresses did not start

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md).

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** A cluster with an added server was restored on new addresses. That server stayed listed at its old one, and the cluster did not start.

**Cause.** Only the founders' addresses came from `config.json`. An added server's came from the saved list of members, so the others dialled where it was. Its own calls arrived, but the beats in answer went to the old address. If the majority needed it, nothing could change the list either.

**Fix.** `Whereabouts` tries other addresses for an added server that has not answered at its own since this process started, 3 s ago or more. It moves only to one at which that server answers, and keeps it in `raft/moved-servers.json`. The addresses come from:
- The server itself, in the roll call. That is ignored if a member that still runs had a majority before this one started: a restore stops every server, so the caller may be a second copy.
- Members that have found it. Two moved servers have no other way to each other.
- Any `server-ID.json` beside the configuration. If every founder has retired and all the others move, nobody has an address to call, so only the operator can give one.

**Rejected.**
- A new version of the list with the new address. A server with an old copy could outrank a real change of members.
- Ignoring a server's word only while the cluster has kept its majority. With one of three down, a restart loses it, and the restarted server took the copy.
- Putting an address in the list before it has answered. Lists travel, so one wrong file would have misled every server.

**Cost.** The first start on new addresses takes 3 s longer. The roll call's messages are JSON, with three more fields. The control group keeps the address at which a server was added, as it does a founder's, so no new server can be added there.

**Not covered.** If a server and a second copy of it both run as the whole cluster starts, a member that cannot reach the true one takes the copy.

**Tests.** `MovedClusterTest`. Real servers with TLS were also moved twice: with two added servers, and then with no founder left.
