# A token that only watches raised every feed's floor, and could fill the cluster

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** It sent a `DELETE` with an `as_of` for a name of its own that had no query. An hour later every feed had that floor, and a backend's delayed start and end were `too_old`. Nothing limited its queries either.

**Cause.** Such an end has no feed, so forgetting it raises the floor for all. The right was checked only against the query's name and feed.

**Fix.** `as_of` needs the right `query`. A token that only watches has 100 queries at most, and two changes a second on each server after a burst of 200, with a large body counting as several. The rate bounds its ended queries and their ids, which a count of standing ones would not. A smaller share of the room for such tokens lost: the map would stop working in a cluster that is merely busy.
An end with no feed is now kept for a day before it raises any floor, which is as long as a Kafka start counts by default. It must raise one in the end, or an older start of any feed would run.

**Cost.** Past 64 such ends that fall due in one second, the floor rises after an hour, as before. That bounds them at 230,000 rows.

**Test.** `WatchRightTest`, and `OrderedChangesTest.anEndForAnyFeedEndsTheQueryAndTurnsAwayOlderStartsOfAllFeeds`.
