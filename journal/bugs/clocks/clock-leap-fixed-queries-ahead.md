# One server's clock leap fixed the whole cluster's queries an hour ahead

Status: fixed.

Found by an independent check, by a model that wrote none of the product. Both clocks of the control leader leapt by an hour. At the fourth or fifth such leap, every new query on every server began an hour later, also after that server was killed.

**Cause.** The time followed the monotonic clock at once, and each reader had to ask whether it could be trusted. Most asked only for a majority, which the first round trip gave back while the time was still in doubt.
So the leader committed the leapt tick, and the fixed tick never falls. Versions, terms and the tick up to which positions are dropped were read in the same way.

**Fix.** The time leaves out any gap of a second or more between two steps of the failure detector, from the first reading on. To the server a leap and a pause look alike, so both wait until round trips with a majority have set the time.
Lateness is still judged by the later time. Four more ways to a wrong time are closed:

- A majority that was lost does not return while the time is in doubt. That also covers a clock that ran fast while it was cut off.
- A server that has just started does not learn the time from one with such a gap. With only these two up, each would have confirmed the other.
- A monotonic clock that goes back ends the majority until it has caught up, or the server restarts. It used to stretch the lease.
- Queries are not fixed or changed while the time may be ahead, as seals were not.

**Rejected.** A question before each reading, since a leap can come between the two. Stopping the time without a majority, which would stop the time limits of a server that is cut off.
Leaving out gaps from 250 ms on: the timers that are set just after an ordinary pause would then be late by its length. So a leap of less than a second can still be read for one round trip.

**Not covered.** A cluster of one follows its wall clock. A tick that was fixed ahead before this fix stays so.

**Cost.** After a pause of a second or more, a server needs answers from a majority itself, where its neighbours' word had been enough. That takes under 100 ms on simulated time. With two of three up, a server that starts just as the other's clocks leap waits for the third, or for the clock to be set.

**Tests.** `WrongClockTest.nobodyCanReadATimeThatHasLeaptAhead` and the five after it.
