# An old fix was saved as current if its time had another form

Status: fixed.

Found by an independent check by a model that wrote none of the product. Fixes of three days ago led an exact result. Their times lacked a zone, were HTTP dates or objects, lay before 2001, or had a name such as `deviceTime`.

**Cause.** A time that could not be read became NaN, which contradicts no tick.

**Fix.** A name counts by its words, in any style and order. Some reading of its value must lie in the tick, and one that cannot be read makes the position `invalid`, with its name. An empty object or list is no time.
A time with no zone is `invalid` unless its name says UTC. On the batch itself it gets 400.

**What failed.** Three rules tried to keep times without a zone.

| Rule | What it let through or cost |
| --- | --- |
| Fit in any of the 113 offsets that are a multiple of 15 minutes | A UTC sender's fix of 15, 30 or 45 minutes ago |
| Fit in one of the 44 offsets that places have | A fix of exactly an hour ago. A tracker's buffer of over an hour always holds one. |
| That, and of a vehicle's two fixes that fit in different zones take the later, or later still neither | The later was 30 minutes old after clocks went back. Refusing both still passed a lone old fix. |

At 08:00 UTC, `07:00:00` is both a fix from London that is an hour old and a current one from the Azores. The requests are the same bytes, so a server must save the old fix or refuse the right one.
Reading it as UTC passes an hour-old fix from Paris. Remembering each vehicle's zone fails at its first fix, at a border, and when clocks change. Only the sender knows the zone, so the offsets and the rule for pairs are deleted.

**Cost.** A fleet that sends times without a zone loses every position until it adds one. A sender whose `time` holds something else must rename it.

**Test.** `PositionsApiTest.aTimeWithoutAZoneIsRefusedWhateverZoneItWouldFit`, `aPositionsOwnTimeMustBeInItsTickUnderAnyName`, `aBatchsOwnTimeMayBeWhenItWasSentButNoEarlier`, `ofTwoTimesInOneFormOnlyTheWrongOneIsRefused` and `aTimeThatCannotBeReadIsNamedUnlessItIsThatOfSomethingElse`.
