# `bench --part` reports wrong results of a healthy cluster

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** One of two parts was stopped for 3 s, and then found 37 faults in 100 samples. After a power cut of ten machines, one part found 2 in 24 and the other none.

**Cause.** Every part sends the sampled riders, but believed its own receipts. A position that it held too long, or that was `unavailable`, counted as not saved though another part had saved it.

**Fix.** A shared position that was not accepted is in doubt, like an `unknown` one. It is sent again after its tick has closed, and that outcome counts.

**The same mistake elsewhere.** A doubt, or an earlier run's vehicles, ruled out samples for two windows. A trail result looks back for three, so the measure now says how long. That was found by reading, and has no test.

**Cost.** Each part may send 100 positions a tick twice.

**Test.** `SplitRunTest.aPartThatMissedATickLearnsWhatTheOthersSavedOfItsSharedRiders`.
