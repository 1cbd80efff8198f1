# A standby dropped positions, and called its results exact

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** An edge was 99.5 m in the standby and 100 m in its owner. A vehicle at its end was missing from `exact` results after the switch.

**Cause.** A position that could not be placed counted as copied.

**Fix.** One past an edge's end is put at that end. A tick with one on an unknown edge counts as lost, so the standby is not whole, and results that need the tick are `incomplete`. `switch` refuses with the cause, unless it is given `--drop-off-map`.

**Turned down.** With no such option a large fleet could never move to a new map, since some vehicle is always on a road that has gone.

**Cost.** Moving to a map that lacks roads in use needs that option, and three windows after it is given.

**Test.** Two in `SwitchCommandTest`: the oracle now has the positions on shorter edges, and `aStandbyThatLacksARoadInUseTakesOverOnlyIfToldToDoWithoutIt`.
