# A rolled-back volume voted, and acknowledged data was lost

Status: fixed.

The wait for expiry and `accept-loss` are gone: see [no choice between histories](../../no-choice-between-histories.md).

**Found by** the project's own [reasoning on disks](../../disk-trust.md), which took it for a limit. An independent check by a model that wrote none of the product showed it on real servers.

**How it showed.** Server 2 was killed as server 1's volume was snapshotted. Servers 0 and 1 went on, and lost power. Servers 1, from the snapshot, and 2 then served without 1,800 accepted positions and a query.

**Cause.** After a second without proof, a disk that showed no fault was taken at its word. Those disks are the same, byte for byte, as after a power cut.

**Fix.** No disk is taken at its word, and `IndispensableVoters` is gone. Without proof a replica waits. A disk can have forgotten only positions up to two ticks after its group fell silent, so a shard goes on once those have
expired, 2W + 107 closed ticks later. Its new term says so, and every replica expires those ticks at that entry: otherwise the minute after an outage would call a lost position `late`. The control group and the manual clock wait for a voter or the operator.
Four servers now have four control voters, so that any three suffice.

**Quick resumes that could not be proved.** A survivor that saw the third server's port closed: a firewall or a local error looks the same. Two servers whose third had long been dead: it may have returned after the snapshot.

**Cost.** Two servers of three no longer resume by themselves after a power cut, and a restart while another voter is down waits.
Five servers on four shared cores, with 200 vehicles, lost power and four started. The control group had a leader after 10 s, every shard after 236 s, and results were `exact` after 237 s.

**Tests.** `RollbackTest`, `DiskTrustTest`, `ShardMachineTest`, and the fault `all-down-one-late`. Those that demanded a resume without proof now demand the wait, and then every entry.
