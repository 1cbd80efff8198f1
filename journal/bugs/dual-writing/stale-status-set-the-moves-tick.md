# After a move, saved ticks were exported as empty if one server was cut off

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** One server of the new cluster was cut off from the others, but not from clients. After `finishMove`, a tick from before the move was exported as empty, and a feed gave it as whole with no results.

**Cause.** The client marks such ticks by the `fixed_through` of any server's status. That is as old as the cut. `tailwatch move` took its ticks from the same field, and said Ready from windows that were long past.

**Fix.** Both use `Progress`. On the wall clock it takes the time of a server that has a majority. On the manual clock it asks a server that has just said it is ready.

**Not chosen.** The tick of `/v1/queries/version`. A sender's token has no right to it, and neither the manual clock nor an earlier release has it.

**Cost.** The steps wait for a server of the new cluster that has a majority. The client has one more method, `fixedThrough`.

**Test.** `MoveTest.aServerThatIsBehindDoesNotSetTheTickOfTheMove`.
