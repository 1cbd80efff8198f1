# A token that may only save positions could find any vehicle by guessing

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Guesses for one vehicle and a closed tick, 65,536 a request, were answered `conflict` but for the right one. A town took 17 s, and the audit log had no line.

**Cause.** Each repeat was compared with the saved point and got its own outcome. Repeats were rationed by shard, not by vehicle.

**Fix.** The table now tells a repeat from a first position. The shard's leader, which every guess must pass, answers 20 conflicts a second for a vehicle, with 200 saved up, and past that answers right and wrong repeats alike with `unavailable`. A first position is never withheld. A gateway settles a request's own duplicates, since its sender has just been told the place. Conflicts make one audit line a second for each token, and withheld outcomes have a metric.

**What the first fix broke.** A second independent check found two faults. At ten a second, a device that reports ten times a second never drained one resend, and its repeats starved; the ration is now twice that. And `replay` gave up on a vehicle with more rows in one tick than a request holds; it now settles the later rows itself, and counts an invalid one among them as a conflict.

**Still open.** All senders share a vehicle's ration, so while one guesses, another's honest repeat is `unavailable`. Telling them apart needs the token to travel with each position to the leader. `GuessingTest.anHonestRepeatGetsItsOutcomeWhileAnotherSenderGuesses` is expected to fail.

**Designs that lost.** A ration at each gateway knows the token, but multiplies by the number of servers. Making conflicts free once the batch has an accepted position fails, because gateways merge requests: a guess could ride behind the victim's own report. Refilling by ticks would deadlock a replay, whose clock waits for the outcomes. Charging far guesses more than near ones tells the distance.

**What cannot be closed.** An honest repeat and a right guess are the same bytes from the same token, and the promise is that the first gets `accepted`. An honest device that reports twice in a tick must get `conflict`. So some guesses are always answered: at 20 a second a town's 3.2 million points take two days, and a known street of 100 m takes 50 s. Guessing one point for many vehicles is limited only by the shard's ration of repeats, and finds no chosen vehicle. Both show in the audit log. Only a secret sent with each position would end it, and that is a new API.

**Cost.** While a vehicle has over 20 conflicts a second from separate requests, its repeats are `unavailable`, and get their true outcome once that ends. A leader keeps 16 to 32 bytes for each vehicle with a conflict in the last 20 s.

**Test.** `GuessingTest`, and `AuditLogTest.positionsLeaveALineOnlyIfTheyDifferFromTheSavedOnes`.
