# A rider who came back to a hotspot got `exact` lists that lacked the true matches

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** With no fault, 4,000 phones on one street, and riders who report again just after their trips have ended: 444 of 1,632 `exact` results were wrong, for up to 118 ticks.

**Cause.** `Rider.follow` took the same slot for the same path. Two index builds free a slot, and the new trip can get it. The hotspot's tally then kept the old trip's terms, so its lower bounds were too high. `Tracker.joinBatch` and `lend` trusted the slot too, which could even be another vehicle's by then.

**Fix.** Each path that enters a slot gets the slot's next *incarnation*, and `Rider` keeps it beside the slot. All three places ask `Rider.isAt` or `isKnown`. It replaces the rider's count of recyclings, which only one of them had read.
Candidates' slots still go by that count: they are dropped after one rebuild, and an incarnation for each would double their memory.

**Cost.** None: it shares a word with the silent ticks, which a search has fetched already.

**Test.** `RiderTest.aSlotsNextPathIsNotTheRidersWhoeverItIs`, and the seeds 3010, 3119 and 6016 of `EngineFuzzTest`.
