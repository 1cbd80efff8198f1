# An old file copy of a lone founder makes two whole disks give way

Status: open.

Found by an independent check, by a model that wrote none of the product. A cluster grew from one server to three. After a power cut the founder's data and configuration came back from a file backup of before that, and it started first. Acknowledged queries and positions were set aside on the other two, and nothing asked for `accept-loss`.

**Cause.** A sole voter goes on from a copy by itself, and that counts as a restore. `DiskCheck.nextCounter` then raises its counter past all that the others saw.

**Fix.** None has been tried. Only `accept-loss` should overtake them.

**Test.** None yet.
