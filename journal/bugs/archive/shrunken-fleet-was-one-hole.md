# After the fleet had shrunk, `incident` called a whole ride a hole

Status: fixed. **Found by** an independent check by a model that wrote none of the product, in the fix for [a hole that covers the ride](hole-covered-the-whole-ride.md).

**How it showed.** A fleet fell from 100 to 40 in a quarter of an hour. A later ride was one hole "of about 100", which hid a true one of five ticks.

**Cause.** The usual number is a median of 15 ticks. Over samples two minutes apart it lagged by a quarter of an hour, and a count under half of it never moves it.

**Fix.** Each sample stands for five ticks, so two move the median.

**Cost.** None. A fleet that halves within about five minutes is still called a hole.

**Test.** `CensusTest`.
