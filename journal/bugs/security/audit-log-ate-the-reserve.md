# The audit log used up the disk's reserve

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** On three nearly full disks, reads alone made the cluster refuse positions.

**Cause.** The log knew only each token's room.

**Fix.** `AuditRoom` looks at the disk every second and every 64 KiB. Lines are dropped, and counted, while it has under twice its least reserve, or no room for another replica. A log on [a volume of its own](audit-lines-lost-on-their-own-volume.md) may nearly fill that.

**Cost.** Lines are lost sooner on a disk that is filling. Deleting old files in their place would let one token push out the lines of another.

**Tests.** `AuditLogTest.itTakesNothingOfADiskThatIsNearItsReserve`.
