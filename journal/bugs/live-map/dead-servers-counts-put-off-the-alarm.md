# A dead server's counts put off RIDER SILENT

Status: fixed. **Found by** an independent check by a model that wrote none of the product, in a real browser.

**How it showed.** With the server that took the fixes killed, a silent rider stayed green for 11 s, and not 3. The share of fixes jumped from 50% to "100% counted". With all servers dead, it was still "in the last minute" 80 s later.

**Cause.** The minute's counts are sums over the servers that are up. Without one's, the fleet looked as sparse as phones, which get 12 s. An outage, a restart, a new cluster and a fleet that has just grown look the same.

**Fix.** The status marks the counts as `partial` for a minute after any server stops or starts. The page then keeps its earlier judgement, and it and `status` say that fixes may be left out. A rider who has reported in most ticks gets 3, however sparse the fleet looks, unless it uses `max_age_ms`. Counts that are 10 s old are not shown.

**Cost.** A page that is opened in such a minute raises the alarm after 3 ticks even for phones without `max_age_ms`.

**Tests.** `LoadBoardTest.theCountsArePartialForAMinuteAfterAServerHasStoppedOrStarted`, and three in `MapFaultsBrowserTest`.
