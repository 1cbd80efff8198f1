# One start on an empty folder made the real disk count as lost

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** After a power cut two servers started before their volumes were mounted. Restarted on their whole disks, they waited for `accept-loss`.

**Cause.** The empty folder announced a higher counter at once, though it had promised nothing. The third server remembered it, so the real disks looked like old ones.

**Fix.** A disk announces its counter with the groups in which it has caught up, and outdates another disk only in those. One counter for the whole disk would not do: among five servers an empty folder
is refilled in some groups, and would still condemn the real disk in the rest.

**Cost.** The ledger has a new optional field.

**Test.** `DiskTrustTest.aStartOnEmptyFoldersDoesNotCondemnTheRealDisks`.
