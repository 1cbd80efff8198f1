# The import opened footways and bus traps to cars

Status: fixed.

Found by an independent check by a model that wrote none of the product. A car in a parallel street came first in an exact result, through a footway with `motor_vehicle=unknown` or a kissing gate with `access=permissive`.

**Cause.** Every word but four was a permission, and any permission lifted any barrier.

**Fix.** Only a known permission opens, and an unknown word leaves the default. A trap, wall or walkers' gate needs a tag for motors or taxis. A way that is closed in both directions is closed. A track with only `access=yes` stays out, since that may be meant for walkers.
A later reading found more that stayed open: a list such as `fence;stile`, six kinds such as `city_wall`, and a trap with `motor_vehicle=psv`, also in a list or with a condition. A list now stops cars if each of its barriers does.
A kind that is unknown still leaves the road whole, since a false cut would hide a follower.

**Cost.** A new import of the same file can give another graph.

**Test.** `BarriersTest` and `OsmImportTest.keepsStreetsThatSomeCarsMayUse`.
