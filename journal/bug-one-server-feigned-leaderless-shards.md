# One cut-off server could set off the alert for shards without a leader

Status: fixed.

Found by an independent check, by a model that wrote none of the product, as a lead. The rule took the maximum of the shards whose leader a server does not know.

**Fix.** It takes the median, like [the rule for results](bug-alert-silenced-by-one-server.md).

**Cost.** None.

**Test.** `examples/alerts-test.yml`, "one server neither hides a shard without a leader nor feigns one".
