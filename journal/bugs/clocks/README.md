# Bugs: clocks

Wrong, leaping and frozen clocks, and the manual clock. [The list of areas](../README.md) explains each status.

| Entry | What went wrong | Status |
| --- | --- | --- |
| [frozen-machine-writes-late-as-exact](frozen-machine-writes-late-as-exact.md) | A machine that is frozen can write a late event as on time | limit |
| [too-few-clocks](too-few-clocks.md) | Too few clocks cannot outvote a wrong one | limit |
| [manual-clock-misread-dates](manual-clock-misread-dates.md) | A manual clock that counts from 0 refused dated fixes in some ticks | fixed |
| [allowed-skew-and-a-lost-zone](allowed-skew-and-a-lost-zone.md) | Six servers with an allowed skew could stop when a zone dies | fixed |
| [change-waited-for-the-time-without-limit](change-waited-for-the-time-without-limit.md) | A query change waited for the time without a limit | fixed |
| [clock-leap-fixed-queries-ahead](clock-leap-fixed-queries-ahead.md) | One server's clock leap fixed the whole cluster's queries an hour ahead | fixed |
| [disputed-time-called-positions-early](disputed-time-called-positions-early.md) | A server whose time was disputed called timely positions early | fixed |
| [early-position-during-a-leap](early-position-during-a-leap.md) | A clock that leapt during the check of an early position gave it another outcome | fixed |
| [even-cluster-disputed-an-allowed-skew](even-cluster-disputed-an-allowed-skew.md) | One of four servers refused work at an allowed skew | fixed |
| [frozen-machine-calls-early](frozen-machine-calls-early.md) | A machine that had been frozen called timely positions early | fixed |
| [leap-accepts-an-early-position](leap-accepts-an-early-position.md) | A server whose clock had just leapt accepted an early position | fixed |
| [manual-clock-first-fix](manual-clock-first-fix.md) | One wrong clock could start a manual-clock cluster in another year | fixed |
| [manual-close-forgotten-after-restart](manual-close-forgotten-after-restart.md) | On the manual clock, a position was saved for a tick that had been closed | fixed |
| [minority-confirmed-its-own-time](minority-confirmed-its-own-time.md) | Two wrong clocks of five confirmed each other | fixed |
| [pause-and-restart-with-a-wrong-clock](pause-and-restart-with-a-wrong-clock.md) | With one wrong clock, a pause of one server while the other restarted stopped both | fixed |
| [restart-adopted-a-wrong-time](restart-adopted-a-wrong-time.md) | A server that restarted adopted the time that it had disputed | fixed |
| [two-servers-disputed-an-allowed-skew](two-servers-disputed-an-allowed-skew.md) | Two servers whose clocks differed by less than the allowed 250 ms never served | fixed |
| [two-wrong-clocks-closed-future-ticks](two-wrong-clocks-closed-future-ticks.md) | Two wrong clocks of five closed an hour of future ticks | fixed |
