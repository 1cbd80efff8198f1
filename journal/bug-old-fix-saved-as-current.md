# An old fix was saved as current if its time had another form

Status: fixed in part.

Found by an independent check by a model that wrote none of the product. Fixes of three days ago led an exact result. Their times lacked a zone, were HTTP dates or objects, lay before 2001, or had a name such as `deviceTime`.

**Cause.** A time that could not be read became NaN, which contradicts no tick.

**Fix.** A name counts by its words, in any style. Some reading of its value must lie in the tick, and one that cannot be read makes the position `invalid`, with its name.

**What is left.** A time without a zone is read in every zone, so a fix that is a multiple of 15 minutes old, to the second and under a day, can pass. Reading it as UTC alone would refuse every position of a fleet that sends local times.
A name with an unknown word, such as `pickup_time`, is ignored. A time on the batch itself is refused only if it is too early for the tick, since it is often when the batch was sent, or sent again.

**Cost.** A sender whose `time` holds something else must rename it. The time was not measured.

**Test.** `PositionsApiTest.aBatchsOwnTimeMayBeWhenItWasSentButNoEarlier`, `ofTwoTimesInOneFormOnlyTheWrongOneIsRefused` and `aTimeThatCannotBeReadIsNamedUnlessItIsThatOfSomethingElse`. `aFixWithoutAZoneThatIsJustAnHourOldIsRefused` is expected to fail.
