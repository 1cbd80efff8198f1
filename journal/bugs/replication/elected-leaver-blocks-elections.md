# A leaver that is elected, and then cut off, can leave its group without a leader

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** A leader [died when only the leaving replica had the joint voters](crash-in-a-swap-left-no-leader.md). That one was elected, and was cut off for 4 s from its first append on. Saving stopped for 32 s, and 50 of 250 acknowledged positions were stranded.

**Causes.** Its first entry [listed only the new voters](new-leader-skipped-the-joint-voters.md), so it had the longest log and could not stand again. We took that for the whole cause, but the case still failed without it.
Ratis's timer closes a leaver, and after three closes its sound files counted as damaged. With that mended the case failed again.
A leaver that is opened again is woken by a made-up append from the next candidate. It took that one for its leader, and so never stood.

**Fix.** Such a close no longer counts against the files, and a leaver forgets the made-up leader. It costs a reopening, and a warning, every few seconds while the leaver has no leader. The case now saves again 2 s after the cut.

**What that left.** The leaver ends the change with the final list. If it loses the lead before any other replica has that entry, it again has the longest log and cannot stand. The others still have the joint list, so with the proposer dead they need its vote.

| Option | Against it |
| --- | --- |
| Let it stand without its own vote, as Raft allows | By reading: Ratis's election, `Succession` and the resumption after a power cut each leave out a replica that is no voter. All three would need an exception. |
| Keep a leaver from writing the final list | Folders of earlier releases can already be in that state |
| **Let it give that entry up** | One more private call into Ratis |

**Second fix.** A follower with no leader, whose newest list leaves it out and is not known to be committed, truncates its log from that list on. It is then like any leaver that never got the final list, and needs no other rule.
That loses nothing. From that entry on, only the final voters make a majority, so no commit has counted this replica. A candidate with the joint list still needs a majority of them.
A voter that has restarted meanwhile may have the longer log as its fence. It asks again, as any replica does that cannot reach its fence.

A replica that is being fed is in no list either, and truncates too if it restarts before it has caught up. No commit has counted it: it becomes a voter only in a later entry, and once it holds that one it no longer truncates.
Until that entry is committed, a majority of the old voters is needed as well. Its leader finds the shorter log at the next append, lowers its match index as for a lost disk, and feeds it again.

**Tests.** `UnfinishedSwapTest.aLeaverThatCannotBeHeardForAWhileKeepsItsFilesAndThenWins`, and `aGroupGoesOnIfOnlyTheLeaverHasTheFinalVoters`, also with a restart of all. Both forms of the second fail without the truncation. `aJoinerThatTruncatesItsLogIsFedAgainByTheSameLeader`.
