# A leaver that is elected, and then cut off, can leave its group without a leader

Status: fixed in part. Found by an independent check by a model that wrote none of the product.

**How it showed.** A leader [died when only the leaving replica had the joint voters](bug-crash-in-a-swap-left-no-leader.md). That one was elected, and was cut off for 4 s from its first append on. Saving stopped for 32 s, and 50 of 250 acknowledged positions were stranded.

**Causes.** Its first entry [listed only the new voters](bug-new-leader-skipped-the-joint-voters.md), so it had the longest log and could not stand again. We took that for the whole cause, but the case still failed without it.
Ratis's timer closes a leaver, and after three closes its sound files counted as damaged. With that mended the case failed again.
A leaver that is opened again is woken by a made-up append from the next candidate. It took that one for its leader, and so never stood.

**Fix.** Such a close no longer counts against the files, and a leaver forgets the made-up leader. It costs a reopening, and a warning, every few seconds while the leaver has no leader. The case now saves again 2 s after the cut.

**What is left.** The leaver ends the change with the final list. If it loses the lead before any other replica has that entry, it again has the longest log and cannot stand.
Raft lets such a server stand without its own vote. To try: give its election a joint list of itself and the final voters, and let `Succession` choose it.

**Tests.** `UnfinishedSwapTest.aLeaverThatCannotBeHeardForAWhileKeepsItsFilesAndThenWins`. `aGroupGoesOnIfOnlyTheLeaverHasTheFinalVoters` is expected to fail.
