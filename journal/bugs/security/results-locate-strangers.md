# Scores and a trail's lags say where strangers are

Status: limit. No fix keeps results exact. **Found by** a reading of [the privacy page](../../../docs/privacy.md), which states it.

**How it shows.** A vehicle keeps its distance behind a rider. Its score, divided by the window, is that distance. Its lag names the place on the rider's own route at which it is now.

**Cause.** That is what a result means. A score is a sum of road distances, and a lag says when the rider was nearest to the vehicle's place.

**Why no fix is possible.** The positions and the query allow just one exact result, so noise or rounding gives a wrong answer. Nor can strangers be left out: a pursuer and a stranger who drive alike send the same positions, and the pursuer must be listed.

A backend can pass on less than it gets, and vehicles can have a new id for each trip. A phone's token that reads no scores or lags would be a new API, and the right `query` would still read them.

**Tests.** Both in `StrangersTest` are expected to fail.
