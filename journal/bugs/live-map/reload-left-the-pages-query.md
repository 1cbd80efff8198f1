# A reload could leave the page's own query standing

Status: fixed. **Found by** an independent check by a model that wrote none of the product, in a real browser.

**How it showed.** Under TLS, 3 of 16 reloads left it, for up to eight hours.

**Cause.** It was ended only by a request from the closing page, which a browser need not get out. One that was still being added was never ended.

**Fix.** The tab notes each query that is to be ended until a server has answered, and the next page ends those that are left.

**Cost.** A tab that is closed for good can still leave one, until its `until_tick`.

**Tests.** `MapFaultsBrowserTest.theNextPageEndsAQueryWhoseOwnCouldNot`.
