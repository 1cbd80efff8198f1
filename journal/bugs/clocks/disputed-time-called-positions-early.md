# A server whose time was disputed called timely positions early

Status: fixed.

**Found by** the simulation, in seed 101865 of 100000 to 101999. It has not been shown on real servers.

**How it showed.** One server of three was down. Another woke from a suspend with its wall clock 14 s behind, and answered `early` for ten timely positions that had waited for it. A sender does not repeat those.

**Cause.** Before it says `early`, a server checks its time by a round trip. The round trip ended the doubt, but with a dispute: two clocks cannot tell which is right. That cost the server its majority, yet the check passed.

**Fix.** The check does not pass while the time is disputed, so those positions get 503.

**Cost.** None.

**Test.** `WrongClockTest.aCheckOfTheTimeNeverPassesOnOneThatAPeerDisputes` fails without the fix where two servers of three are up. The seed passes too.
