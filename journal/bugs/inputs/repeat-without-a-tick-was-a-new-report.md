# A repeat with no tick was a new report

Status: fixed. Found by the developers, in reading.

**How it showed.** A sender that lost the reply to a batch with no tick could not learn which tick to name. Its repeat was saved in a later tick, perhaps behind newer places, or was `late` though it had been saved.

**Cause.** A position was known only by vehicle and tick.

**Fix.** If such a fix is refused for the running tick, its leader looks for that vehicle, time and place [in all ticks](../../fix-times-in-the-log.md#repeats), and answers `accepted` if it is there. That includes one which has passed `max_age_ms` meanwhile.

**Cost.** A fix with no tick that is too old by up to four minutes now goes to its shard, and so can be `unavailable`.

**Tests.** `FixOrderTest.aRepeatWithNoTickIsKnownByItsTimeAndPlaceAndSavesNothing` and `LatestPlacesTest.theLogGetsEachTimeAndWhetherItsFixMayBeInAnotherTick`
