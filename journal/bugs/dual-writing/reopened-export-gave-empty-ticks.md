# An export that was opened again in a move gave saved ticks as empty

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

Found by an independent check, by a model that wrote none of the product. `moveSubscriptions` ended an export of ticks from before `beginMove`. The one that its error advised read the new cluster, which gave them as empty.

**Cause.** [An earlier fix](export-lacked-a-finished-backends-positions.md) failed an export at any tick. And nothing told a new export that senders had not always sent to the new cluster, which was so after `finishMove` too.

**Fix.** The old cluster's export goes on through the ticks that had closed when the subscriptions moved, since no backend had finished by then. The new cluster's is 404 before the 2W − 1 ticks up to then, which `move` has vouched for.

**Cost.** The client refuses earlier ticks even if the new cluster has them, as it cannot know when other senders began. A client of one cluster alone still gives whatever that has saved.

**Tests.** `MoveTest.anExportGoesOnThroughTheTicksThatHadClosedWhenSubscriptionsMoved` and `theNewClusterExportsNoTickThatItMayNotHaveBeenSent`.
