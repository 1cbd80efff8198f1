# A refused change sent the Java client's positions to a hung standby

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** An owner and its enlisted standby had one server each, and the standby hung. A client that also changed queries had all positions of up to 6 ticks in 20 `late`.

**Cause.** The owner's refusal of a change made the client suspect it for positions too. With every server suspect, positions went to each in turn.
Held changes also lengthened the silence after which positions leave a server. [Separate connections](held-changes-made-positions-late.md) covered neither.

**Fix.** Positions have a `Router` of their own, which shares only the token and the trust in certificates. That replaces the second limit, the second pool and the second guess at a cluster's ticks.

On real processes, with the standby paused for 20 ticks, in one run each:

| A change every | Late ticks before | After |
| --- | ---: | ---: |
| 3 s | 5 | 0 |
| 1 s | 3 | 0 |
| 10 ms | not run | 0 |
| never | 0 | not run |

**Cost.** Positions no longer learn from a stream or a change that a server is silent, so the first to go there waits for the client's patience, 200 ms. Every client has a second `HttpClient`, and a suspect server may be probed twice as often.

**Test.** `PositionsApartTest.theyStayWithAServerThatRefusesOnlyChanges`
