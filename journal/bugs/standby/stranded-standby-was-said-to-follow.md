# `switch --only-follow` reported success for a stranded standby

Status: fixed.

**Found by.** Reading the code, and then in the simulation.

**How it showed.** A standby's cluster had handed over to a third one. For about 4 s after the standby's start or its last copied tick, the order was answered as for any standby, on which the command prints "It is a standby".

**Cause.** A description that strands a standby is not believed while ticks still come, since a server that is starting may show an old handover. The order took that doubt for success.

**Fix.** The order waits while the doubt lasts. Then it succeeds, or names the cluster that took over.

**Cost.** A wait of up to 4 s, only after such a description.

**Test.** `SecondStandbyTest.aStrandedStandbyIsNotSaidToFollowWhileItsCopiesAreFresh`.
