# One hung disk stopped a server's loops

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** A leader whose disk hung answered no positions, and about eight ticks were stale. With a hung disk, `add-server` made every tick stale while `/readyz` was 200.

**Cause.** A proposal took Ratis's lock on the caller's loop, and a vote holds that lock while it writes. The control loop wrote the list of members. By the code, the network thread also took that lock and read the log, replies with a refusal
queued behind reads of scratch files, and any thread waited for its own log line.

**Fix.** Loops only queue. Each replica has a thread for its proposals, and one for each follower that it feeds. Proposals that are not yet in the log are withdrawn when the lead is lost, whatever that thread waits for. The shortcuts on the network thread are deleted.
The list of members, the replies and the server's log have a thread each. Log lines beyond 1 MB of backlog are dropped, and counted.

**Cost.** Three more hops between threads for each entry. A server that is killed can lose the log lines of its last moment.

**Tests.** `StandstillTest.aProposalNeverWaitsForRatissLock`, `QueuedOutputTest`, `LivenessTest.nobodyWaitsForTheListToBeSaved`.
