# After a quiet spell, a new device made the positions sink wait for a broker

Status: fixed. Found by an independent check by a model that wrote none of the product, in reading the code.

**How it showed.** With a real broker, the task's thread waited in `send` for the state topic's description. A hung broker would make that 2 s at each attempt, which was not run.

**Cause.** Kafka's producer forgets a topic that it has not written to for five minutes.

**Fix.** It remembers the topic for seven days, and names are written daily.

**Cost.** None. A task's first write still waits for the brokers, as does one after the producer has lost them all or filled its 32 MB.

**Test.** `PipelineTest.aNameAfterAQuietSpellWaitsForNoDescriptionOfTheTopic`
