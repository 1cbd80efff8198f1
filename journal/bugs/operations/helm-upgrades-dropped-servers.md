# The documented Helm upgrades deleted added servers, and revived retired ones

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** As typed, each upgrade failed. With the options that the message asked for, adding server 4 deleted server 3, and retiring 1 brought back 0.

**Cause.** Helm forgets earlier values once it is given any, and replaces lists. CI gave all values each time, and not the manual's.

**Fix.** The commands keep [all changes in one file](../../helm-chart.md#one-file-of-changes), so every upgrade is the same command. The chart refuses values that lack a server which the release has had.

**Cost.** `helm rollback` renders nothing, so the chart cannot refuse it.

**Test.** `.ci/chart.py` now types the manual's own commands into real Helm. `ChartValuesTest`.
