# A leader that was elected during a swap gave its group two histories

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** Leader A of {A, B, C} swapped C for D. Cuts let only D have the joint list, and then let B vote for A once more. A and D acknowledged positions. When the cut moved, B and C elected B under the old list.
An export that ended as whole lacked 80 of 180 acknowledged positions. It took two cuts, each within some milliseconds.

**Cause.** Ratis 3.3.0 opens each term with an entry that lists the voters. It writes the new list alone, even if the joint one is not committed. A majority of the new list then commits, while a majority of the old one knows of no change.
While a change added or dropped one voter, any two such majorities overlapped. Since a move swaps one for another, they need not.

**Fix.** `JointOpening` puts both lists in that entry. Ratis writes the new list when both majorities have committed it, as Raft requires.

**Rejected.** Holding back only the commit, since a replica elects by the newest list in its log. Going back to two changes for each move, in which one zone can have half of the voters.

**Cost.** One more entry after such an election, and one more use of Ratis's internals.

**Test.** `UnfinishedSwapTest` checks the next leader's first entry. The simulation cannot find this bug, as its changes of voters are atomic.
`DeadVoterTest.aLeaderThatWasElectedDuringTheDropGivesTheSeatBack` had waited for this very fault: a drop that ended while all appends were lost. It now asserts the opposite there, and keeps its other checks.
