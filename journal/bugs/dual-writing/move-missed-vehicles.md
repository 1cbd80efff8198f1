# move said Ready while a vehicle reported only to the old cluster

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md).

Found by an independent check, by a model that wrote none of the product. A small sender wrote to both clusters for a moment, and was rolled back. The new cluster's `exact` results then left out a rider's follower.

**Cause.** One position on the new cluster, at any time, excused a vehicle for good. Reading the code showed three more ways to pass on too little: a vehicle that reports once a window never reached three misses, which a second check showed too,
`--graph` excused any share of positions, and no matches at all counted as full agreement.

**Fix.** Misses are counted in a row. A vehicle that is live for a whole window on the old cluster alone also starts the count again. Positions off the new map count against `--tolerance`. Results are compared only in feeds
with a query that has begun, and there must be matches.

**Cost.** A move to a map that lacks the roads of over 1% of the positions needs `--tolerance`, and one with no live rider `--agreement 0`.

**Tests.** `ReadinessTest`.
