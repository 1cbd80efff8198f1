# A token that may only save positions could find any vehicle by guessing

Status: limit.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Guesses for one vehicle and a closed tick, 65,536 a request, were answered `conflict` but for the right one. A town took 17 s, and the audit log had no line.

**Cause.** Each repeat was compared with the saved point and got its own outcome. Repeats were rationed by shard, not by vehicle.

**Fix.** The table now tells a repeat from a first position. The shard's leader, which every guess must pass, answers 20 conflicts a second for a vehicle, with 200 saved up, and past that answers right and wrong repeats alike with `unavailable`. A first position is never withheld. A gateway settles a request's own duplicates, since its sender has just been told the place. Conflicts make one audit line a second for each token, and withheld outcomes have a metric.

**What the first fix broke.** A second independent check found two faults. At ten a second, a device that reports ten times a second never drained one resend, and its repeats starved; the ration is now twice that. And `replay` gave up on a vehicle with more rows in one tick than a request holds; it now settles the later rows itself, and counts an invalid one among them as a conflict.

**The second fix.** All senders shared a vehicle's ration, so while one guessed, another's honest repeat was `unavailable`. And 20 guesses a second went on for ever, so a known
street fell in 50 s. Now a hash of the token's name travels with the positions to the leader, though not into the log, and each token has its own ration. A conflict is *blind* if its token has had no position
accepted for that vehicle and tick. A device's conflicts follow its own first report, so they are not. Blind ones have a second ration of 300, which renews by one a minute. A guesser
that saves a position of its own gains only that tick, in which it can find nothing but its own position.

**Designs that lost.** A ration at each gateway knows the token, but multiplies by the number of servers. Making conflicts free once the batch has an accepted position fails, because gateways merge requests: a guess could ride behind the victim's own report. Refilling by ticks would deadlock a replay, whose clock waits for the outcomes. Renewing the ration with each accepted position lets a guesser renew it with a made-up one. Charging far guesses more than near ones tells the distance.

**What cannot be closed.** Guessing with the very token that reports the vehicle. Take a device that reports ten times a second: one position is accepted in each tick, and nine
must get `conflict`, for ever. A guesser with its token can add requests beside a device that reports once a second, so that the server gets the same bytes from the same token. It must
answer them alike, and a right guess is a repeat, which must get `accepted`. So at least nine guesses a second are answered, and the ration is 20: a town's 3.2 million points take
two days, and a street of 100 m takes 50 s. Only a secret for each device would end it, and that is a new API. `GuessingTest.guessesWithTheVehiclesOwnTokenEnd` is expected to fail.

**Tried again.** We built the one change that ends the guessing: the reporting token's conflicts all draw on the ration that hardly renews. It then got 300 answers in 50 s where it had got 1,000, and the expected failure passed.
But a device that reports ten times a second got `unavailable` for its conflicts after 33 s, and for its repeats with them, and four other runs in `GuessingTest` failed. That breaks "sending again gives the true outcome" in plain use, so it was not kept.

A random id for each batch, with `accepted` only for a repeat that names it, was reasoned and not built. A guesser would leave the id out, so it helps only once a repeat without one gets no true outcome. That breaks every existing sender, and Kafka's sink cannot keep ids over a crash.

Another token's first 300 guesses under each leader find a vehicle in a known street three times in ten. A leader cannot tell them from a sender's repeats of what an earlier leader accepted. Guessing one point for
many vehicles is limited only by the shard's ration of repeats, and finds no chosen vehicle. All of this shows in the audit log.

**Cost.** While a token has over 20 conflicts a second for a vehicle from separate requests, its repeats are `unavailable`, and get their true outcome once that ends. If two tokens report different
places for one vehicle, the one that is always second gets `unavailable` in place of most `conflict`s after 300. A gateway sends a leader one message for each token in a round. A leader keeps about 80 bytes,
which the account [charges once for each vehicle](../memory/rations-not-charged.md), for each token and vehicle with a recent conflict, and looks up each position of such a token. The time that takes was not measured.

**Test.** `GuessingTest`, `AuditLogTest.positionsLeaveALineOnlyIfTheyDifferFromTheSavedOnes` and `eachTokenThatReadsNoPlacesHasItsOwnRationOfConflicts`.
