# Two wrong clocks of five confirmed each other

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product, in two forms.

**How it showed.** One server of five was down. A wrong time service slewed two others, and positions were `late` 1.3 s before their close. Or the host of those two was suspended for 3 s, and their results stayed `exact` 2 s after the deadline.

**Cause.** When the wall clocks could not tell, a time counted as confirmed if any one peer kept it. Two against two, the cluster served by two times.

**Fix.** One rule, in `Witnesses`: more servers must bear a time out than may be wrong. It replaces three special cases: the nearest peer, the server that was outvoted, and the gap that was a pause.

**Cost.** Five servers refuse work while two stand against two, or two against one, until a clock is set or another server returns. Before, the one followed the two, rightly or wrongly. A step of wall clocks alone still costs nothing.
`WrongClockTest` had required the one to follow. That looks just like the case in which the two are wrong, so it now requires all three to refuse, as it did for two of three.

**Test.** `SlewedClocksTest.nobodyServesByThem`.
