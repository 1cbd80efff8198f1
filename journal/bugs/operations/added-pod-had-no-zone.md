# The chart let an added server run in any zone

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** After `add-server --zone east`, the pod had no `nodeSelector`. The cluster counted it in `east`, so two replicas could share a zone in silence.

**Cause.** `add-server` told the cluster the zone, and not the server's file. `set-zones` wrote no file at all.

**Fix.** Both record their zones in the folder. The chart refuses servers of which only some have a zone.

**Cost.** None.

**Test.** `.ci/chart.py` checks every pod's zone after each step. `ChartValuesTest`.
