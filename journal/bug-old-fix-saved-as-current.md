# An old fix was saved as current if its time had another form

Status: fixed in part.

Found by an independent check by a model that wrote none of the product. Fixes of three days ago led an exact result. Their times lacked a zone, were HTTP dates or objects, lay before 2001, or had a name such as `deviceTime`.

**Cause.** A time that could not be read became NaN, which contradicts no tick.

**Fix.** A name counts by its words, in any style. Some reading of its value must lie in the tick, and one that cannot be read makes the position `invalid`, with its name.

A time without a zone was at first read in all 113 offsets that are a multiple of 15 minutes. It now counts only in the 44 that places have, and only in UTC if its name says so. So a UTC sender's fix of 15, 30 or 45 minutes ago is refused.
A name's other words counted only before the word for the time, so `timestamp_gps` was ignored. They now count in any order.
An empty object or list is no time, like an empty text; it had made the position `invalid`.

A tracker's buffer of over an hour holds a fix that fits the tick in another zone. It came first in the batch, so it was saved, and the current one was a `conflict`.
Now both are `invalid`, which costs that vehicle one tick. So are those of two devices with clocks in different zones that report one vehicle in one batch.
Taking the later one was undone. An independent check showed that after clocks go back it saved a fix that was 30 minutes old.
Refusing a fix for any later one of its vehicle was rejected: when clocks go back in autumn, it would refuse the current one.

**What no rule can mend.** At 08:00 UTC, `07:00:00` is both a fix from London that is an hour old and a current one from the Azores. The requests are the same bytes, so a server must save the old fix or refuse the right one.
Reading it as UTC does not escape that, since an hour-old fix from Paris then passes. Refusing every time without a zone would lose all positions of the fleets that send them, which release 0.5.0 saves and its manual allows.
Remembering each vehicle's zone fails at its first fix, at a border, and when clocks change. Only the sender knows the zone.
So a fix whose age is the difference of two zones, to the second, passes unless its batch has the current one too.
A name with an unknown word, such as `pickup_time`, is ignored. A time on the batch itself is refused only if it is too early for the tick, since it is often when the batch was sent, or sent again. Without a zone it must be too early in every zone.

**Cost.** A sender whose `time` holds something else must rename it. The time was not measured.

**Test.** `PositionsApiTest.aPositionsOwnTimeMustBeInItsTickUnderAnyName`, `aBatchsOwnTimeMayBeWhenItWasSentButNoEarlier`, `ofTwoTimesInOneFormOnlyTheWrongOneIsRefused`, `noneOfAVehiclesFixesIsCurrentIfTheyFitTheTickInDifferentZones` and `aTimeThatCannotBeReadIsNamedUnlessItIsThatOfSomethingElse`. `aFixWithoutAZoneThatIsJustAnHourOldIsRefused` is expected to fail.
