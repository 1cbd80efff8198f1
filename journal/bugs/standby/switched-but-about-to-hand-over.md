# switch said Switched of a cluster that was about to hand over

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** After an interrupted way back it exited with 0, and 27 ticks later the cluster handed over.

**Cause.** An owner answered without looking at its limit.

**Fix.** It refuses, and names the tick and the successor. So does one whose lease has run out. `--only-follow` on an owner is refused too.

**Cost.** None.

**Test.** `SwitchSeedsTest.anOwnerThatIsAboutToHandOverDoesNotSayThatItHasSwitched`.
