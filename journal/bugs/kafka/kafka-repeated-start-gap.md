# A repeated start of a Kafka ride skipped ticks

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** 300 running rides had their starts written again. Up to 197 then lacked a tick.

**Cause.** The repeat had a later `until_tick`, so it got 409. The sink ended the query, and added it in its next round.

**Fix.** The sink reads the query first. If only `until_tick` differs, by up to a 24th of `ride.max.hours`, it states the running query again, which turns away older changes that are on their way. Any other is replaced in one entry of the control log.

That alone is wrong for an end and a new start in one batch: the new ride would inherit the old one's last tick. So a query from before the id's last end is replaced too, and is ended if there is no room for that.

**Cost.** One more request for each start. The first fix ignored any later `until_tick`, so that no start could prolong a ride.

**Test.** `RidesIntakeTest.aRepeatedStartChangesNothingAndAnotherReplacesTheQueryWithNoEnd` and `anEndThatTheNextStartSupersedesStillCounts`, and `PipelineTest.aRepeatedOrChangedStartSkipsNoTick`
