# One token's conflicts withheld the outcomes of another's honest repeats

Status: fixed.

Found by an independent check by a model that wrote none of the product. It is in no release.

**How it showed.** A fleet of 17,027, at 80% of the room, reported twice a tick. A second token sent one tick of other places for it. From then on 8,646 of the owner's second reports were `unavailable` in each tick, and so were its exact repeats of accepted positions.

**Cause.** All tokens shared one room for [rations of conflicts](../memory/rations-not-charged.md). A token that found it full was told neither right nor wrong repeats, for vehicles that it had no ration for. One token alone met the bound too, with a fleet near the limit.

**Fix.** The bound is gone. What a token is told depends only on what that token has sent.

**Cost.** Rations beyond one for each vehicle are uncharged again. That bug's file has the bounds that were considered.

**Test.** `GuessingTest.sendersThatConflictWithAWholeFleetWithholdNothingFromItsOwner`. The bound's own test passed because its owner had conflicts for one vehicle only.
