# After a restore with longer ticks, `LatestFixes` dropped every fix

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** Each fix of a vehicle that kept reporting was `CONFLICT`, and none reached the cluster.

**Cause.** `TickChooser` wanted a tick after the vehicle's last, which was in the old, higher numbers. `Closes` and `Hedges` also kept to the highest ticks that they had seen.

**Fix.** The chooser forgets all when the length of a tick changes. The other two follow an open tick that is far below their newest.

**Tests.** `LatestFixesTest.aVehicleGetsTicksAgainFromAClusterWithLongerOnes` and `ClosesTest.itLearnsTheLowerTicksOfAClusterWithLongerOnes`
