# A delayed copy of an addition that had been refused started its queries

Status: fixed.

Found by an independent check, by a model that wrote none of the product. One copy got 409. The query that held the id then ran out, or was ended with its feed, and the other copy succeeded.

**Cause.** A version turns a copy away only if a change was noted since. A refusal, running out and a feed's end noted nothing for the id.

**Fix.** A 409 is noted under the request's first id, with a key that holds back only additions. A large request that is refused without reaching the log sends just that note. A feed's end notes each id. A 409 that follows a hidden outcome between servers is now 504.

**Test.** `DelayedChangeTest.anAddThatWasRefusedStaysOutOnceItsRivalHasRunOut` and `anOldAddStaysOutOnceItsIdIsEndedWithAnotherFeed`, and `ControlTest.aLargeBatchThatWasRefusedStaysOutOnceItsRivalHasRunOut`.
