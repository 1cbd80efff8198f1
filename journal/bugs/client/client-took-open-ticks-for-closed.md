# After a restore with longer ticks, the Java client took open ticks for closed

Status: fixed. Found by reading the code.

**How it showed.** Only against a scripted server. Every batch waited among the old ones, of which 32 requests are under way at once, and the present had no precedence.

**Cause.** The newest tick that was known to be closed could only rise.

**Fix.** It falls when a server says that such a tick is still open.

**Cost.** None.

**Test.** `NeverHangsTest.openTicksWithLowerNumbersThanALateOneDoNotWaitLikeClosedOnes`
