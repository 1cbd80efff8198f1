# Two servers whose clocks differed by less than the allowed 250 ms never served

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** A cluster of two was restarted with one wall clock 225 or 240 ms ahead. Both refused positions for as long as was watched, and neither logged a word about a clock. Nothing was lost or wrong.
With stepped failure detectors, one of two survivors of three met the same when it restarted.

**Cause.** In `MajorityClock.update`, clocks within 250 ms let a starting server take its own clock for the time. But two servers dispute times that are over 200 ms apart, and nothing moved either.

**Fix.** A starting server that meets such a skew takes its peer's time, as it already did above 250 ms. If the peer has none either, both begin midway between the clocks.
A time that is already known is never moved this way, since that would hide a drifting machine from the dispute.

**Cost.** Two servers that begin midway are up to 125 ms from the right clock, until a third is up.

**Test.** `AllowedSkewTest`. Ten of its twelve cases fail without the fix. Two real servers served at 225 and 240 ms.
