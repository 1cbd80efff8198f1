# A position on a removed road, just before a handover, costs two windows

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** The new map lacked a little-used road, and one vehicle reported from it in tick T − 1. `switch` succeeded, and said that two windows are `incomplete`. Repeats of earlier positions were `expired`. No result was wrong.

**Cause.** A tick with a position that cannot be placed is given up. The standby has confirmed the handover two ticks before it sees that, and cannot take it back.

**Fix.** None built. A handover that waited for T − 1 would leave T without an owner meanwhile, and results without the position are not exact.
The owner would have to learn which roads its successor lacks, and refuse them from the confirmation on. `switch --drop-off-map` does without such positions, and so avoids it.
To refuse beforehand, the standby would have to know the old graph's edges, and it has only the fingerprint. Refusing every other graph would have all operators drop positions, also where a map is wrong.

**Test.** `LastTicksTest.aPositionOffItsMapInTheLastTickCostsNoResults`, expected to fail.

**How it ended.** A cluster lists its edges at `GET /v1/log/edges`. If the two graphs differ, `MissingRoads` compares that list with the standby's graph, and `switch` refuses a map that lacks any without `--drop-off-map`. So a switch either can place every position, or drops those that it cannot and gives up no tick.
The cost is that a map which lacks only unused roads needs the option too. Release 0.6.0 has no such list. From there `switch` now asks for the option whenever the graphs differ. Where no road was removed, it drops nothing. The test is now in `MissingRoadsTest`.
