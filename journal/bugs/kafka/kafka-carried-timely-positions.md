# `carry.late.ms` moved timely positions

Status: obsolete. See [kafka-without-state](../../kafka-without-state.md). Until then: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** All 15 positions that were written 250 ms before their close were saved in a later tick.

**Cause.** `Carrier` moves on 300 ms before a close, and used the same tick to say what is late.

**Fix.** Every position is sent for its own tick. Only one that comes back `late` is carried.

**Cost.** A carried position is sent twice. That was not measured.

**Test.** `PositionsIntakeTest.aPositionJustBeforeItsCloseIsNotCarried`
