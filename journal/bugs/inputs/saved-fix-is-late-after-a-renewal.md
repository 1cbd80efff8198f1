# A saved fix's repeat with no tick was `late` after a renewal, a resharding or a switch

Status: fixed.

Found by reading, in an independent check by a model that wrote none of the product.

**How it showed.** A fix that was saved before its shard's renewal was `late` when it was repeated with no tick. So was one from before the ticks that a resharding or a standby had copied. A repeat that named its tick was answered rightly.
With two of three replicas killed on five real servers, it was `late` both while they were away and after their return. It is now `unavailable`, and then `accepted`.

**Cause.** The repeat was sought only in the running tick's group, which knows only its own ticks and copies.

**Fix.** The gateway [asks the group before](../../fix-times-across-groups.md) too, and passes on its answer, as for a repeat that names its tick. A successor says `expired` where only its predecessor could have the fix.

**Cost.** While a lost generation is kept, for about four minutes, a refused fix of that shard with no tick is `unavailable` and not `late` or `conflict`, if it was made before the renewal or in the 10 s after it. After a resharding, such fixes from before the copies cost a second lookup.

**Tests.** `FixOrderTest.aRepeatWithNoTickIsNotLateAfterARenewal`, `norWhileTheLostGenerationCannotBeAsked` and `aSuccessorDoesNotRefuseForGoodWhatItsPredecessorMayHave`, and `ReshardedLogTest.aRepeatWithNoTickFindsAFixFromBeforeTheCopies`.
