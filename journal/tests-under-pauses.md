# Which tests fail when their process stands still?

Each module's tests ran in a JVM that was stopped for 0.3 to 2 s every few seconds, on four cores shared with three other such runs.
`client` and `tools` ran three times and `gateway` twice. `transport`, `log`, `kafka`, the Ratis tests of `consensus`, six classes of `cli` and three of `server` ran at least once.
The browser tests, `kafka-tests` and `FaultsTest` did not run.

| Test | Cause | Change |
| --- | --- | --- |
| `StandstillTest.everyServerNamesAGroupThatTakesNoEntry` | A pause can end the lead. A successor leads only once it has committed an entry, and the test loses all entries, so nobody is left to report. | It stalls the successor too, within the same 30 s. With a pause every 6 s it failed 5 runs of 18, and now none of 12. |
| `SubscriptionTest.aRefusedTokenIsNotKept` | The last attempt before its 5 s ended could have just 0.4 s. A pause then gave "it did not answer" in place of the status. | A 503 gets one attempt. A 401 gets one, and in a second case as many as make it final. |
| `DeadVoterTest.aSpareServerTakesADeadControlVotersPlaceBeforeAnyShardMoves` | It failed once. By the code, a seat moves after 5 s with an unbroken majority, and pauses at most 6 s apart may leave no such time. This is not confirmed. | None. If that is the cause, it takes five or more pauses in a row. |

`HttpClusterTest` depended on the product's fixed 2 s for a reply, so a longer pause in a request could fail it. It passed all six runs.
It, `DeadVoterTest` and `StandstillTest` [have changed since](loosened-tests.md#restored).
