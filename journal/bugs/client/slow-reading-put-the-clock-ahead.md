# A slow answer put the clock of `LatestFixes` ahead

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** A cold instance once dropped 6,670 fixes that were in order. That run was not repeated, so this cause is the likely one and no more.

**Cause.** A reading of the cluster's clock is ahead by as long as its request took, and the second was used whatever that was. Fixes then took ticks of the future. Once a better reading came, the next ones had none left. A later reading could also replace a better one.

**Fix.** It reads up to five times at the start, until one takes under 50 ms. A new reading counts only if it is less far ahead, or shows that the last is behind.

**Tests.** `LatestFixesTest.slowFirstAnswersDoNotPutTheClockAhead`
