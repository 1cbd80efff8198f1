# An archive's wrong clock erased its audit log

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** Restarted 31 days ahead, `archive --serve` deleted every line that said who had read which rider. Its files of ticks stayed.

**Cause.** Its audit log trusted the machine's clock alone. A clock that was behind gave files old dates, and they went once it was put right.

**Fix.** The archive reads the cluster's time every 10 s already, for its ticks. `CheckedClock` carries that reading forward by the monotonic clock, and the audit log trusts the machine's only within ten minutes of it. Otherwise it does [as a server does](wrong-clock-erased-the-audit-log.md): it deletes nothing by age, and dates new files later.

**Cost.** An archive whose clock is wrong, or that has not reached its cluster since it started, keeps old lines. The time within a line is still the machine's.

**Tests.** `ArchiveGatewayTest.noAuditLineIsDeletedUntilTheClockIsKnownToBeRight` and `ArchiveClockTest.itKnowsTheTimeOnlyWhileItsClockAgreesWithTheClusters`.
