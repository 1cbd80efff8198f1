# In a move, an export lacked the positions of backends that had finished

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

Found by an independent check, by a model that wrote none of the product. All subscribers had moved, and one backend finished. Another's open export gave whole ticks without the first one's accepted positions.

**Cause.** [The earlier fix](export-stayed-on-the-left-cluster.md) failed an export only once its own client had left the cluster. Others may leave as soon as subscribers have moved.

**Fix.** An export counts as a subscriber. It fails once its client's subscriptions have moved or returned, and names the tick to go on from. [A later fix](reopened-export-gave-empty-ticks.md) lets it finish the ticks that had closed.

**Cost.** It has to be opened again one step sooner.

**Test.** `MoveTest.anExportFailsOnceItsClusterIsLeft`.
