# With `auto.offset.reset=latest`, the Kafka sink could skip records uncounted

Status: fixed. Found by an independent check by a model that wrote none of the product, in reading the code.

**How it showed.** In a unit test, a second reading began at a record that Kafka had dropped, and went on at the topic's end. The new records before that end got no outcome.

**Cause.** The sink accounted only for the offsets that it already owed.

**Fix.** It also owes the offsets between its present and the record that it gets, and reads them on the next trip.

**Cost.** Transactions' markers there count as `absent`. Such a reset still counts all earlier debts as `skipped` or `absent`, even those that Kafka has.

**Test.** `ArrearsTest.whatAResetToTheEndPassesOverIsOwed`
