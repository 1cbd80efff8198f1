# Scores and a trail's lags say where strangers are

Status: limit. No fix keeps results exact. **Found by** a reading of [the privacy page](../../../docs/privacy.md), which states it.

**How it shows.** A vehicle keeps its distance behind a rider. Its score, divided by the window, is that distance. Its lag names the place on the rider's own route at which it is now.

**Cause.** That is what a result means. A score is a sum of road distances, and a lag says when the rider was nearest to the vehicle's place.

**Why no fix is possible.** The positions and the query allow just one exact result, so noise or rounding gives a wrong answer. Nor can strangers be left out: a pursuer and a stranger who drive alike send the same positions, and the pursuer must be listed.

**Tried: results without scores or lags.** The order alone still says it. Among nine known vehicles 0.4 m apart, a stranger's rank gave its distance to 0.4 m in four runs of four: see `itsRankAmongKnownVehiclesSaysHowFarBehindItIs`.
That takes vehicles whose places one knows, so it would help against a lone phone. But being in a trail's list already means being within 100 m of the route on average, and an app needs the score to tell a follower from a far vehicle. So phones keep both.

What a phone no longer learns is who is there, if vehicles have names: it gets [aliases that last one ride](phone-finds-a-plate.md). A backend can pass on less than it gets.

**Tests.** Two in `StrangersTest` are expected to fail.
