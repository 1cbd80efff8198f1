# A rider's long silence erased the evidence

Status: fixed.

Found by an independent check by a model that wrote none of the product, by reading. Three minutes after a phone fell silent, its follower was forgotten.

**Cause.** A `no_path` result counted as a list without that vehicle.

**Fix.** It counts neither way, in the client and on the map, and later figures are least values.

**Cost.** None.

**Test.** `RideEvidenceTest.staleAndRepeatedTicksCountNeitherWay`, which had asserted the opposite.
