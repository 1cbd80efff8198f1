# Two tokens can share a ration of conflicts

Status: open.

Found by an independent check, by a model that wrote none of the product. The tokens `van` and `vc0` did, so the second could guess as fast as the vehicle's own.

**Cause.** A sender is the `hashCode` of its token's name.

**Fix.** None has been tried. 64 bits of a digest would do.

**Test.** None yet.
