# A token for paths was given out without an audit line

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** With a full audit volume, a read of a path was [rightly refused](reads-without-an-audit-line.md). The same caller then got a phone's token with `paths=true`, and read the path with that.

**Cause.** Phones were let off because their token has a line, but nothing made sure of that line.

**Fix.** Such a token is given only once its line is written. A token for results alone needs none, so riders are not cut off.

**Cost.** While no line can be written, a backend must ask another server, or do without paths.

**Test.** `QueryTokenTest.noneThatReadsPathsIsGivenWithoutItsAuditLine`.
