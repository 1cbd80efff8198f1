# Slow changes of queries made the Java client's positions late

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** One client started 100 rides a second while an enlisted standby was paused for 18 s. All its positions of three or four ticks were `late`.

**Cause.** The servers held each change for 2.5 s. Changes and positions shared a server's connections, of which there are 213 with three servers and 16 with forty.

**Fix.** Positions have their own limit and their own pool of connections. With only the limit, a run on the real system still lost one tick, presumably among the handshakes of a burst of repeats. With the pool too, it lost none.

**Cost.** In a stall a client can hold twice as many connections: 1,280 with 3 to 80 servers. A sender has a second `HttpClient`, with its threads. Speed was not measured.

**Test.** `PositionsApartTest.changesThatAServerHoldsLeaveConnectionsForPositions` and `aChangeTakesNoConnectionThatPositionsHaveOpened`
