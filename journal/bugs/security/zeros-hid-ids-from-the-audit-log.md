# Zeros before an id hid from the audit log what was read

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** With 500 zeros before a vehicle's id, a path was given as usual, and its line had only zeros.

**Cause.** The log had the client's text, cut to 500 characters.

**Fix.** A line is made from the route and the values as the server parses them. A feed's name stays text.

**A fix that failed.** The first one asked for the route when the line was written. A stream that is refused has left its route by then, and its reply was never sent. The path is now noted before the handler runs.

**Cost.** None.

**Test.** `AuditLogTest.aLineHasTheValuesThatWereActedOnHoweverTheyWereSpelt`.
