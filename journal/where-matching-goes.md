# Where matching goes on five regions

> **Followed up** in [a-quarter-off-matching](a-quarter-off-matching.md).

The aim was to take a quarter off matching by day. **Nothing was changed.** This entry has the counts, for whoever tries next.

They are from one run each of `PartitionBenchmark` at `199b7fc8`, over ticks 70 to 99, with a clock and counters round every search. The two runs shared four busy cores.
The day had 1.2M vehicles and 30,000 queries, and the city 500,000 and 12,500. Classes under 1.5 ms a tick were not printed, so the rows are a little low.

| In a tick | Day: searches | CPU ms | City: searches | CPU ms |
| --- | ---: | ---: | ---: | ---: |
| Ordinary riders, in batches | | 170 | | 52 |
| Own riders in the forest, under 0.4 ms | 3,565 | 250 | 1,620 | 91 |
| The same over 0.4 ms, with the upkeep that a tick's first search does | 128 | 183 | 41 | 69 |
| Probes in the forest that found something | 514 | 51 | 810 | 58 |
| Those that found nothing | 1,182 | 19 | 2,478 | 23 |
| Predicted probes | 1,957 | 14 | 1,140 | 6 |
| Warm-ups by prediction | 1,134 | 77 | 393 | 19 |
| Warm-ups in the forest | 141 | 43 | 59 | 11 |
| All matching, with loads and plans | | 1,280 | | 570 |

**Our wrong guess was that sparing probes would help the day.** All probes are 9% of its matching here, and 8% on a real server. Those in the forest that find nothing are 1.5%, and 4% in the city.
On a real server by day no method has over 5% of matching to itself.

## Options

None was built. The shares are of a real server's matching by day, in 16 s of profile, and each is the most that the change could give.

| Work | Share | What might cut it |
| --- | ---: | --- |
| Whole windows for new pairs | 11% | About half are for warm-ups, most of which read about 28. Why 3% of the queries are warmed in every tick was not traced. |
| Moving ledgers on: about 1.3M entries a tick in the run above | 10% | Over half have no page, and fetch their oldest point from its ring. An array of those points would save up to 1.5%, for 8 bytes a path. |
| Far distances outside the forest | 3% | A floor for a leaping pair's newest term lasts as long as the key, so the pair could sleep unmeasured. |
| Spreading a rider's sources again in each search | 2% | A usual search spreads 7 labels to read 15. |
| `LocalQuery.follow`, which is part of those far distances | 0.7% | It measures a distance under a lock, even for a query whose guess has no limit. |
