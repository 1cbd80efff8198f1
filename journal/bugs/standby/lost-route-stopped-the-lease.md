# One standby server's lost route stopped the owner

Status: obsolete. See [no-force](../../no-force.md). Until then: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** The control leader of an enlisted standby lost its route to the owner, which stopped 32 ticks later. `switch --release` did not end.

**Cause.** Only that leader sent grants, and `switch` stayed with one server.

**Fix.** Each server already reads the owner's description every second. If that shows a lease that is 2 s late, or one that was released, the server sends the grant itself. It still commits a bound before it sends it, and puts it off only after an answer. `switch --release` moves on from a server that is stuck.

**Turned down.** A grant from every server each second, since each is an entry in the owner's control log.

**Cost.** Up to two grants a second from each server while the lease is late. Not measured.

**Test.** `SwitchSeedsTest.aLeaseIsNeverOverdueThoughTheStandbysLeaderCannotReachTheOwner`, `aReleaseArrivesThoughTheStandbysLeaderCannotReachTheOwner` and `ReleaseOrderTest`.
