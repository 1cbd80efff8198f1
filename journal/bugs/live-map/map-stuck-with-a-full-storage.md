# The map could not change riders once its storage was full

Status: fixed.

Found by an independent check, by a model that wrote none of the product. After nine riders with k = 100 in one tab, asking for another left the last one's list, under a banner that blamed the servers.

**Cause.** The page keeps 20 riders with all their matches' paths. The browser's refusal to store more was thrown after the old watch had been stopped, and before the new one began.

**Fix.** Paths give way until the rest fits, the oldest first and silent riders' last. Alarms and lists stay.

**Cost.** An earlier rider may come back without the paths that the servers have forgotten.

**Test.** `MapTruthBrowserTest.aFullStorageCostsEarlierRidersPathsAndNoAlarm`.
