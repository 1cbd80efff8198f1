# largest-part turned a graph that the checks refuse into one that passes

Status: fixed.

Found by an independent check, by a model that wrote none of the product. Lengths in degrees became 0.0, and a curved geometry was dropped. Results were `exact` and wrong.

**Cause.** The command checked nothing, and its output lacks what the checks read.

**Fix.** It runs them on the original files, and copies `accept.txt` and `issued-ids.csv`. Lengths that give the speeds of traffic on nine edges in ten are now refused too, as travel times.

**Cost.** A graph with a curved geometry needs `--accept geometry` first, even if no position has coordinates.

**Tests.** `MisreadGraphTest`.
