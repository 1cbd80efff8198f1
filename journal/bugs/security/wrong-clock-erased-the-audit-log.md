# One server's wrong clock erased its audit log

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** Restarted 31 days ahead, it served rightly, and had deleted every audit file.

**Cause.** Lines and files went by the wall clock.

**Fix.** They go by the majority's time, and nothing is deleted by age while that is unconfirmed. A file that is begun meanwhile has `@` before its time, and is dated anew once the time is known.

**Cost.** A server without a majority keeps old lines. A cluster of one is its own majority, and cannot tell a wrong clock from a month switched off.

**Tests.** `AuditLogTest.linesAreDatedAndDeletedByTheMajoritysTime` and `aTimeThatNoMajorityHasConfirmedCostsNoLine`.
