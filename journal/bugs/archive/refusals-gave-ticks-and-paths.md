# An agent was refused in tick numbers, with the server's path

Status: fixed. **Found by** an independent check by a model that wrote none of the product, in a real browser.

**How it showed.** Asking for yesterday, a hole, or an id that was used twice gave ten-digit ticks and a folder's name, and no way on.

**Cause.** Refusals were written for the command line, and passed on as text.

**Fix.** They are [worded for whoever asked](../../archive-wording.md), as is the report, and each says what to do.

**Tests.** `CaseTruthTest.aRefusalGivesTheAgentsOwnTimesAndSaysWhatToDo` and `ServedArchiveTest`.
