# A dead server's team was said to work, and a running server to be down

Status: fixed. **Found by** an independent check by a model that wrote none of the product, in a real browser.

**How it showed.** "2 teams compute every result" named a killed server for a minute, and even with no majority. With two of four killed, the page and `status` did not tell the running third from them.

**Cause.** A team's map goes on naming a server that is down. A server is `up` only if it has a majority itself.

**Fix.** Both count only teams whose servers are all up, and claim none without a majority. The status says whether each server `answers`, and the command goes by each one's own reply.

**Tests.** `MapFaultsBrowserTest.teamsAndServersAreShownAsTheyAre` and `MockServersTest.statusCallsNoServerDownThatAnswersAndNoTeamWholeThatLacksOne`.
