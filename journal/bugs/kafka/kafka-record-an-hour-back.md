# A ride's record that was dated over an hour back was dropped

Status: fixed, before any release.

Found by an independent check by a model that wrote none of the product, in the fix for [revived rides](kafka-revived-ride.md).

**How it showed.** A start had no `time`, and its end was dated 61 minutes earlier. The ride ran on, with no dead letter.

**Cause.** A time that far back was guessed to be an old record's, though repeats are known by their marks.

**Fix.** The guess is deleted, so the later offset decides.

**Cost.** It brought in [another bug](kafka-expired-start-superseded.md), which is fixed.

**Test.** `RideHistoryTest.howeverFarBackAStatedTimeIs`.
