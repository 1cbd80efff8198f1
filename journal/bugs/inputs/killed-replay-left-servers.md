# A killed replay left its servers running

Status: fixed.

Found by an independent check, by a model that wrote none of the product.

**Cause.** A shutdown hook stopped them, and none runs after SIGKILL.

**Fix.** A temporary cluster's servers are told their starter's process id, and end within a few seconds of it. Their folder stays in the temporary directory.

**Test.** `ManualClockTest.theServersOfAReplayThatIsKilledEndToo`.
