# The evidence left out what the rider drove during a gap

Status: fixed.

Found by an independent check by a model that wrote none of the product. A rider who was followed for 1,000 m, with 25 s in a tunnel, was told 300 m. The map and `incident` did the same.

**Cause.** A median of five makes its jump two fixes after a gap. The allowance for the gap was taken from the newest two fixes, so the jump counted as a leap.

**Fix.** A median belongs to its middle fix's tick. A gap counts as a straight line, and only for a vehicle that was listed from before it until after it. `Sighting` says which figures are least values.

**Tried first.** With only that, the route lagged two fixes, and the existing test of a fix every third tick fell 14% short. The newest fixes now count as far as the last pace explains them.

**Cost.** `Sighting` has two more components.

**Test.** `RideEvidenceTest.aTunnelCountsForThoseThatWereListedThroughItAsALeastValue`, and `MapTrailBrowserTest.aGapCountsOnlyForAVehicleThatWasListedThroughIt` with the same ride.
