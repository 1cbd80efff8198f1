# The live map erased a silent rider's last place

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** After an outage of 80 s every path was gone, under words that said that they were from then. Back to a long silent rider showed the other rider's street.

**Cause.** An `incomplete` result, and each newer sighting, dropped the paths that the page had kept, and servers forget them after a window.

**Fix.** Kept paths pass from one sighting to the next, and are drawn without a server. A rider with no path at all gets the whole city.

**Cost.** None.

**Test.** `MapTruthBrowserTest.anOutageLongerThanTheServersMemoryErasesNoLastPath`, in Chromium.
