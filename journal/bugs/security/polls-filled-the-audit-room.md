# A standby's polls could fill its room in the audit log

Status: fixed. Found by reading the code.

**How it showed.** On real processes an enlisted standby left 2 lines a second while idle, and 12 while queries changed. That is 1 GiB in eight days.
On a disk that is over half full, its reads of riders and positions would then have had no lines. The room was not really filled.

**Cause.** `GET /v1/log` and renewals of the lease shared the files that are kept for 30 days.

**Fix.** They read no rider, so they have files of their own, of which the oldest goes. A grant that enlists or releases a standby is kept as before.

**Cost.** Such lines stay for 32 MiB, which is six hours at the higher rate.

**Test.** `AuditLogTest.aStandbysPollsTakeNoRoomFromItsReadsAndOrders`
