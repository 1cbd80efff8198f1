# Back from another page, the live map read the wrong minute

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** After 55 s away, two followers showed 4 s in the list, where a reload gave 35 s and 45 s.

**Cause.** Leaving began a request for the status. Its reply was read after the return, and its time was taken for the present.

**Fix.** The newest closed tick comes from the page's own clock and its known offset, and leaving asks for nothing.

**Cost.** None.

**Test.** `MapTruthBrowserTest.thePastIsReadBackFromNowAndNotFromAnOldStatus`, in Chromium.
