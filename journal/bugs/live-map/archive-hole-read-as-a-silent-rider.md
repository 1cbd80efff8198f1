# A hole in the archive read as a silent rider

Status: fixed. **Found by** an independent check by a model that wrote none of the product, in a real browser.

**How it showed.** With "Even with gaps", a ride during which the archive was stopped showed RIDER SILENT for a rider who never was, and "500 of 558 ticks" where 322 were complete. A ride wholly in the hole listed a vehicle that was never listed.

**Cause.** A missing tick was scored as one without positions. The file said which results were incomplete, but its silences and counts took them for whole. The report also called the hole a thin fleet, and said that the rider had no position.

**Fix.** The file has the `gaps`, and those of their ticks that are wholly `unknown`. The page shows no list for an unknown tick, greys an incomplete one, and counts a silence only from the last gap's end. It, `ticks_listed`, `best_rank` and the report count only whole results. An id with no position at all is called that, and not silent.

**Cost.** `best_rank` is `null` for a vehicle that only incomplete results list.

**Tests.** `CaseTruthTest.aHoleIsUnknownAndCountsForNoVehicle` and `MapIncidentBrowserTest.aHoleInTheArchiveIsNoSilenceAndCountsForNobody`.
