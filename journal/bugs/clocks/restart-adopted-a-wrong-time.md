# A server that restarted adopted the time that it had disputed

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** One server of three was down, and another had been suspended with its clocks. Both that ran refused work. The right one was restarted, and then both served by the wrong time: late results passed as on time, or positions were `late` before their close.

**Cause.** A server with no time learned its peer's, and then seemed to confirm it. The same held if the clock went wrong while it was down. A learned time also followed its teacher for ever, drift included.

**Fix.** A time is passed on only after [enough servers have borne it out](minority-confirmed-its-own-time.md) while the learner's present run was heard. The learner counts if its wall clock shows that time, or has kept pace with it since it was last confirmed.
A learned time is corrected only within the bounds of the first round trip.

**Rejected.** Withholding only a disputed time. The dispute ends with the peer's run, and a clock that goes wrong during an outage is never disputed.

**What the first fix broke.** A server withheld its time from any peer that had not told its own. Two that learned it together each waited for the other, and a second independent check found that they stopped three servers of five.
Every heartbeat now has the time, and says whether it may be learned.

**Cost.** If a bare majority is up and one of them restarts with a clock that has newly gone wrong, they wait until it is set or another server returns. Nothing tells that from the other's fault.

**Test.** The other three of `SlewedClocksTest`, and `TwoWrongClocksTest.soDoTwoThatRestartTogetherWithUnlikeClocks`.
