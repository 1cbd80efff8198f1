# Holes that recurred paged nobody

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** With nine tenths of the fleet missing in a fifth of the ticks, `TailwatchPositionsCollapsed` never fired.

**Cause.** Its usual count was the median of the gauge that shows the holes.

**Fix.** `tailwatch_tick_positions_usual` is what a tenth of the last 120 ticks reached. A recording rule follows that, and stands still during a collapse. The counters of refused requests start at zero.

**Rejected.** A median over hours takes nightfall for a collapse.

**Cost.** A fleet that is suddenly halved for good pages for six hours.

**Tests.** Two cases in `examples/alerts-test.yml`.
