# One restarted server silenced the alert that results had stopped

Status: fixed.

Found by an independent check, by a model that wrote none of the product. With the control group lost, five servers reported a pause of 30 s, and a restarted one 0.

**Cause.** The gauge was 0 until a server had heard of a tick, and the rule took the minimum.

**Fix.** Such a server reports the time since its start. The rule takes the median: the maximum would let one cut-off server page for nothing. The other rules take sums, maxima or single servers.

**Test.** `examples/alerts-test.yml`, "one server neither hides a pause of the ticks nor feigns one".
