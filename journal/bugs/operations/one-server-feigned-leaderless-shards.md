# One cut-off server could set off the alert for shards without a leader

Status: fixed.

Found by an independent check, by a model that wrote none of the product, as a lead. A server that hears no other reports every shard as leaderless, and the rule took the maximum.

**Fix.** It takes the median, like [the rule for results](alert-silenced-by-one-server.md).

**Cost.** None.

**Test.** `examples/alerts-test.yml`, "one server neither hides a shard without a leader nor feigns one".
