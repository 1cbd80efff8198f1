# Queries that came just before a switch left no cluster serving

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** The owner took 100 queries at T − 2, for which its standby had no room. One handed over, and the other never took over.

**Cause.** The standby had confirmed, but refused the last file of queries for ever.

**Fix.** It takes the file that hands it the ticks, whatever its room. As the owner it then refuses new queries until enough have ended.

**Turned down.** Sending the standby's limit with its confirmation would not bind an owner of release 0.5.0.

**Cost.** The successor may exceed its memory for queries by what the owner took in its last three ticks.

**Test.** `StandbyRoomTest.theLastQueriesBeforeAHandoverAreTakenWithoutRoom`.
