# In a tick that was slow for all, every Java feed opened a second stream

Status: fixed.

Found by reading, after [the peak](../../the-peak.md) lost 35% of two ticks.

**Cause.** Each feed decided by itself that its event was overdue.

**Fix.** Of a client's feeds at one server, two ask another in a tick, and each that is served sooner there lets four more follow. See [second streams](../../second-streams.md).

**Cost.** Many feeds leave a cut-off server in rounds: 170 take four. The peak has not been run again.

**Test.** `SecondStreamsTest.inATickThatIsSlowForAllOnlyAFewFeedsAskAgain` and `allFeedsLeaveAServerThatIsCutOff`.
