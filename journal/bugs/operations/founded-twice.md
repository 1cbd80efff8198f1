# Founders with empty disks founded the cluster again

Status: fixed.

**Found by** three independent checks, by models that wrote none of the product.

**How it showed.** A cluster grew from one server to three, and the founder's disk was replaced. The founder was ready at once, alone, and accepted positions and queries.
When the others reached it, Raft joined the two logs: 2,117 accepted positions were gone in one run, and 155 `exact` results were wrong. Three founders in one zone of seven servers did the same.

**Cause.** The list of members was on the lost disk, so the server fell back to the founders of `config.json`. They all said that they had never seen a founding, and were a majority of themselves.
Nothing told one founding's log from another's.

**Fix.** An empty disk is no longer evidence. A founder needs an order, `new-cluster`, which it deletes, or a configuration folder that shows no past and takes the record `founded` first. The founding has an id,
which is in the greeting of every connection. A server with no history takes the first id that it meets, and greets again on its open connections before it sends anything more.
Folders of earlier releases share one id, which no new founding has.

A lone founder that is restored to before the cluster grew has the same blind spot. It waits a second for callers, and for good if its configuration folder has the record `grown`, or if its disk is a copy and the folder cannot rule growth out.

**Rejected.** Putting the id into the groups' ids would have kept the logs apart, but not the lists of members, the control state or the results. Closing every connection at the founding would cost 100 servers 20,000 handshakes.

**Cost.** A read-only configuration needs the order, once. A lone server restarts a second later. The protocol is 6.

**Tests.** `FoundedOnceTest`, `FoundingTest`.
