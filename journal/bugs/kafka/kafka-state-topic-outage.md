# One Kafka broker's restart stopped the whole fleet's positions

Status: obsolete. See [kafka-without-state](../../kafka-without-state.md). Until then: fixed. Found by a model that wrote none of the product, testing the real system.

**How it showed.** One of two brokers was down for 20 s, and no tick had a position, although the user's topics had two replicas.

**Cause.** The state topic had the brokers' default of one replica. The sink waited for one new device's name before it sent any position, and the source waited for the topic at every tick.

**Fix.** A new topic has a replica on each broker, up to three. `Naming` holds back only new devices' positions, and the source waits only for names that it lacks. Rides still wait, since their order needs the marks.

**Cost.** Not measured.

**Test.** `PositionsIntakeTest.onlyANewDeviceWaitsForTheStateTopic`, and `ResultsOutletTest.resultsWhoseNamesAreKnownDoNotWaitForTheStateTopic`. The number of replicas has none, since the tests have one broker.
