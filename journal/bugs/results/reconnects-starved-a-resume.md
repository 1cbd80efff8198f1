# Steady reconnects starved an older resume

Status: fixed.

Found by an independent check by a model that wrote none of the product. Under 400 reconnects a second, a resume from 50 ticks back got nothing for 78 s, and then 22 of its results were gone.

**Cause.** The streams nearest the present always went first.

**Fix.** Every other batch goes to the stream that has been behind longest. It keeps its place until it has caught up, unless it reads ticks that are no longer kept.

**Cost.** A stream that has only slipped may wait one more turn of 10 ms.

**Test.** `DeliveryTest.steadyReconnectsStarveNoOlderResume`.
