# A ride's record that was too far ahead counted when it came again

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** A start and an end were dead letters, as their times were over an hour ahead. After a later reset of the offsets, the start revived its ended ride, and the end ended its id's next ride.

**Cause.** The time was compared with the present at each delivery, and a refusal left no mark.

**Fix.** It leaves one, which refuses that record again and has no say in the others' order. To compare the time with Kafka's timestamp would refuse right times behind a producer whose clock is slow.

**Cost.** One state entry for each such record. Those that 0.5.0 refused have none.

**Test.** `RidesIntakeTest.aRecordThatWasTooFarAheadStaysRefusedWhenItsTimeHasCome`
