# One named query just before a switch back to 0.6.0 left no owner

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** The live map added its query 1.4 s before the handover. The old cluster could not read the owner's last file, and neither took a position afterwards.

**Cause.** The owner wrote a file in 0.6.0's format for such readers, but with names in it. The standby had confirmed already.

**Fix.** That writer is deleted: `GET /v1/log/queries` gives every reader the same file. So a standby of 0.6.0 never becomes whole, and the owner serves on. The way back also lost ends and floors in silence, which that format cannot hold.
Refusing names while such a limit stands would have kept the way back, with a field in the limit and a rule in each change, all for a release two before this one.

**Cost.** A cluster of 0.6.0 must be upgraded in place before it follows.

**Test.** `BackupCommandTest` reads the file with no `Accept`. The test of the deleted writer is gone.
