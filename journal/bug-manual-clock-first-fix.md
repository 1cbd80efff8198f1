# One wrong clock can start a manual-clock cluster in another year

Status: open.

Found with inputs made up after reports from the field. The first position that a new cluster got was from 2031, so a query without `from_tick` began there, and its stream stayed empty.

**Cause.** Before any close, the current tick is the first that was named. That is what the API promises.

**Why it stays.** A tick on the manual clock is any number, so nothing tells this input from a client that sends a later tick first, which is allowed. Taking the earliest tick fails alike for a clock that says 1970, and a majority fails for the first query, which may come after one position.
The reply's `first_tick` shows what was taken. A `from_tick`, or one close, settles it.

**Test.** `ManualClockTest.aQueryBeginsAtTheTicksOfMostPositions`, which is expected to fail.
