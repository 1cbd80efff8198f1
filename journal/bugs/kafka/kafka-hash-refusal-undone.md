# A Kafka start that was refused for its id's hash can run when it is delivered again

Status: fixed. Found by reading the code.

**How it shows.** Two rides' ids have one 62-bit hash, and the second's start is a dead letter. The first's marks leave the state topic, and the start is then delivered again within `ride.max.hours`. It runs until its end comes, or that time is over. By reading, so does one that was refused for its rider's hash.

**Cause.** Unlike [other refusals](kafka-refused-start-ran-later.md), this one leaves no mark.

**Why it is open.** A mark names its ride, and a source shows the name that was stored last. So the first ride's results would get the second's key, also from 0.5.0's source.

**How it ended.** [The connectors now keep no state](../../kafka-without-state.md). The cluster refuses the second name and records that, so the start stays refused after the first ride is forgotten. A ride whose rider has another device's hash is no longer refused: it runs, and has `no_path`.

**Test.** `RidesIntakeTest.alsoOnceTheOtherRideIsForgotten`, and with a real cluster `RidesPipelineTest.aRideWithAnothersHashNeitherReplacesNorEndsItsQueryAndStaysRefused`
