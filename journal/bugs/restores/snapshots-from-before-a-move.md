# Volumes from before a move lost their members to the history that they undid

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md).

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** Three servers were moved by copying. Two were added, and two founders retired. The three went back to their old volumes, and served. When the added servers started, all five took the lost list of members, and no query was answered again.

**Cause.** [An earlier fix](lost-history-resumed-later.md) ranks lists by their last break: a restore, a move or an accepted loss. Going back to volumes notes no break, so it lost to any history that had one. The terms go by the time, and chose the other history.

**Fix.** The times are the same in both bugs: one list has a break, and the other resumed later. What differs is who has the break. Here it is a server with a higher id than all in the other list, so it was added since. A server that is offered such a list raises its own version to that break and its own resume. Later resumes count from that break. No stored format or message changes.

**Rejected.** Refusing a stranger's list while there is a majority. The stranger would keep its list, and win at the next restart.

Servers that replaced all others send no beat to the former ones, so a question in the roll call raises the list too.

**Mended later.** The test by ids [failed after an addition](lost-members-win-after-an-addition.md), and [could pick the lost history](added-server-raised-the-lost-list.md).

**Cost.** A server that has missed changes to the restored members can raise its old list, if it meets a lost server before any restored one.

**Tests.** `UndoneBreakTest`, `MembershipTest.aListThatTookOverABreakStillLeapsAtEachResume`.
