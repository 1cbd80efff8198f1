# Too few clocks cannot outvote a wrong one

Status: limit. No fix is possible without another source of time.

**Found by** two earlier fixes, for [a pause](pause-and-restart-with-a-wrong-clock.md) and for [a leap](clock-leap-fixed-queries-ahead.md), which left these cases.

**How it shows.** Two of three servers start with clocks that disagree, and both refuse work. A cluster of one follows a leap of its clock, and fixes its queries ahead.

**Why no fix is possible.** Of two clocks, either may be the wrong one, and following it would close ticks early for good. To a server alone, a leap of an hour is the same as a pause of an hour, after which it must go on at the present.

**Test.** `TooFewClocksTest`, expected to fail.
