# A deleted query's token worked again when the same ride was booked again

Status: fixed.

Found by an independent check, by a model that wrote none of the product. The phone then read a query with another `exclude` list.

**Cause.** A token knew its query by id, rider and first tick.

**Fix.** It also has the added version. A token of an earlier release reads as version 0, like that release's queries, and so goes on working. In the other cluster of a move, a token still goes by id and rider.

**Test.** `QueryTokenTest.staysDeadWhenTheSameRideIsBookedAgain`.
