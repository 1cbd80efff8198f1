# A resume waited for the verdict on a second server

Status: fixed.

Found by the simulation, in one of 2,000 seeds with disk faults. With one server dead and another just paused, a resumed stream got its past ticks 1.7 s late.

**Cause.** Some of those ticks had no result anywhere. With one server unheard a gateway gives up after 250 ms. With several it waited until all were *lost*, and the failure detector keeps a second silent server *suspected* for 1.5 s.
That caution is for moving regions, which a resume does not do.

**Wrong guess.** The paused server led the control group, but that played no part.

**Fix.** Servers tell a gateway whom they miss, lost or suspected. Several that all the others miss get the same 250 ms as one. Leaving a lost server out of the count was rejected: one that is merely busy may hold the only copy until the repair is done.

**Cost.** If the two servers that hold a result both stall for over half a second, a resume in that time gets it `incomplete`. Promise 3 covers one loss.

**What that missed.** A third server that answered and then died could never say that it missed the second, and the resume waited 2 s. Its word no longer counts, if those that agree are a majority.

**Tests.** `FoundBugsTest.noResumeWaitsForTheVerdictOnASecondSilentServer` and `noResumeWaitsForTheWordOfAServerThatDiedAfterItAnswered`.
