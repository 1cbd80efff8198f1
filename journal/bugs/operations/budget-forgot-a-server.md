# The disruption budget forgot a server that had no pod

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** With one of three servers scaled to 0, or its pod refused by a quota, a second could be evicted.

**Cause.** For `maxUnavailable`, Kubernetes counts only the controllers of pods that exist, and each server has its own.

**Fix.** `minAvailable` is the number of servers less one. Kubernetes' own controller [then refused the eviction](../../helm-chart.md#against-kubernetes-control-plane).

**Cost.** None.

**Test.** `.ci/chart.py` checks the number after each change of servers.
