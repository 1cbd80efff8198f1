# `set-zones` waited for a dead server without end

Status: fixed.

**Found by** reading.

**How it showed.** With one server of three or six down, the command said that it was waiting for replicas to move, and never returned.

**Cause.** It waits for `survives_zone_loss`, which no move can make true while the loss of a zone would leave no majority of the servers.

**Fix.** It names the servers that are down. Once they have made the goal impossible for 30 s, it exits with 1, and says that the zones are set and what to do.

**Cost.** After a longer restart the command must be run again.

**Test.** `ZoneWaitTest`.
