# A start that corrected a ride was dropped if it had the same time

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** A second start with the same `time` added an exclusion. The first query stayed, `exact` results listed the excluded car, and there was no dead letter.

**Cause.** A record that stated its time was sent with no partition and offset, so the cluster kept the first of a tie. The sink only counted the second.

**Fix.** Every start has its partition and offset. An end that states its time still has none, so it wins its tie also against a start that is repeated after it, and so does an end over HTTP. A start that loses a tie to a different one, as in another partition, is a dead letter.

**Cost.** About 15 bytes in each ride's row. A corrected start that is delivered again is a dead letter too, as is an end that a later start has followed.

**Test.** `RidesIntakeTest.aStartCorrectsOneWithItsTimeAndTheirEndStillWins` and `aStartThatDiffersFromItsTieInAnotherPartitionIsADeadLetter`.
