# Two wrong clocks of five closed an hour of future ticks

Status: fixed. [A later fix](minority-confirmed-its-own-time.md) deleted the exception under "What lost", and so closed what was not covered.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** One zone's two wall clocks were an hour ahead, and another zone paused for 4 s. The next 3,600 ticks were sealed, every position was `late` from then on, and standing queries ran out.

**Cause.** The time was the median of the clocks that were heard. Among a bare majority, a minority of all can be most of them.

**Fix.** Unheard clocks count as lying anywhere among the heard ones, so the bounds on the median always take in a right clock. A time that is within them stays. A server that starts learns it from a peer, and if none has one, all wait for another clock.

**What lost.** Those bounds alone would leave a thawed machine aside for as long as two of five are down. So a server whose time is unlike every peer's still goes by the heard clocks, if most heard servers keep that time.

**Not covered.** Two machines whose monotonic clocks also go wrong, by the same amount, while two others are silent. That looks just like the third one's fault.

**Cost.** After a power cut, three servers of five whose clocks differ by over 250 ms wait for a fourth. Before, they went by the middle one.

**Test.** `TwoWrongClocksTest`.
