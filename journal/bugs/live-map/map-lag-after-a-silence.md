# The map gave a false lag after a rider's silence

Status: fixed.

Found by an independent check by a model that wrote none of the product. For 25 s a follower 250 m back read "1 s behind", and the unseen stretch was a solid line through a block.

**Cause.** A vehicle anywhere on that stretch is matched to one of its ends, and the page showed that lag as certain.

**Fix.** Such a lag is shown as a range over the whole silence. Gaps are dashed, in the incident view too.

**Cost.** None.

**Test.** `MapTrailBrowserTest.aLagIntoTheRidersSilenceIsARangeAndTheStretchIsDashed`.
