# A counter's leap hides a lone founder's fork

Status: open.

Found by an independent check, by a model that wrote none of the product. Within 17 minutes of growing, a founder had its disk replaced, and was then rolled back and served alone. The cluster asked for `accept-loss`, and the fork then won.

**Cause.** `DiskCheck.hasForked` compares a time with a counter, which a replaced disk has raised by a million.

**Fix.** None has been tried. It should compare counters.

**Test.** None yet.
