# One of two dead servers could not be retired, and nothing said why

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** With five replicas, two of five servers died and one was added. `retire-server` returned for one of the dead, and never for the other.

**Cause.** Each group had dropped one and kept the other. It dropped no voter while it had only five, and the one that was to take the slot was dead too.

**Fix.** A retiring server that has been down for 25 s gives up its slot if a majority stays as many disks. Any retirement that waits for 10 s has a line in `problems` with the cause, and commands that wait print those lines.

**Tests.** `EveryPlacementTest.eitherOfTwoDeadServersCanRetireFirst`, `LongOperationsTest.aRetirementSaysWhatItWaitsFor` and `WaitReasonsTest`.
