# A rotated token made a returning site a second owner

Status: obsolete. See [no-force](../../no-force.md). Until then: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** After force and a rotation of `all`, the old site came back on a working network and acknowledged 15 of 15 positions.

**Cause.** Each cluster got 401 from the other, and took that for death.

**Fix.** The old site's [lease](second-owner-after-a-cut.md) has run out, whatever it hears. Clusters also [use no tokens](../security/secret-sent-to-a-named-address.md).

**Cost.** The lease's.

**Test.** `SwitchSeedsTest.aSiteThatRestartsAfterForceIsNoSecondOwner`.
