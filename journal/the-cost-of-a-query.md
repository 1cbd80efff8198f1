# The cost of a query

This follows [the peak](the-peak.md), which was admitted but not held. The limit that it counts is about 3 µs a result, and it took 13.8.

## Where the time went

Three servers of one core with 140,000 queries by night, on a busy machine, from 32 s of profile. Matching was 5.6 µs a result.

| Work | µs | Why |
| --- | ---: | --- |
| Moving tracked candidates on | 0.87 | 22 distances |
| Due candidates and new windows | 0.77 | 14 sketches, and 0.3 windows |
| The turn, and newcomers' grids | 0.55 | |
| Cold searches and the forest | 0.78 | A few riders keep the forest awake for all paths |
| Loading | 0.26 | |
| **Passes over all queries** | 0.76 | Three surveys, a sweep, and the report |
| **Fetching a query's objects** | 0.45 | A third of it was one line of `LocalQuery` that nothing fetched ahead |
| **Making the result** | 0.50 | Three arrays, two objects, and 34 calls |

A young collection scanned about one card for each query, which was half of its pause. Every forecast stored a reference to the new index in each cycle.

## The design

**Routine queries have flat rows.** Nearly every query is warm, ordinary, this region's, and in need of no other. `Routines` has five longs and a watch for each, in order of place. Surveys read only the row, and so does the search, which borrows
the batch's answer in arrays of the thread's. Anything else releases the query to the old path first. New owners outdate all rows, so one pass in each epoch is as before.

**Fewer objects and stores.** A forecast names its index by number. A tracker is its own lock. A run of results lets go of its bytes once they are in a part, and a gateway reads a feed's queries into one array.

**A part has a Bloom filter** of a byte and a third for each result. A stream that is behind looked each query up in 120 tables, at a checked block of a file each. About one in fifty of those lookups is left.

**Names are copied while they are in the cache.** An event's 11,000 entries were walked four times, and did not fit. Now 128 are found, checked and copied together, and only the missing ones are kept apart.
The names that filled an empty cache also all expired in one tick, two minutes later, so each now loses up to half of its time.

## The whole peak
