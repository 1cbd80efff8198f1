# A listener was given the results of the next rider who had its query's id

Status: fixed.

Found by an independent check, by a model that wrote none of the product. A booked ride was cancelled and its id used again. The Java client reconnected, and the first rider's listener got the second rider's results as `exact`. So did listeners after `abandonMove`, when the two clusters had ended a query a tick apart.

**Cause.** A query had no identity but its id. The server guessed from a tick which one a stream meant.

**Fix.** Each query keeps the control version that added it. A stream names it in a header, with the rider, and the client and `follow.py` name it whenever they connect. In another cluster a query is known by its rider, and by having begun before the last tick delivered. A request that names only a tick works as before, but gets 204 or 409 where that tick was a cancelled booking's first. A subscription now also fails at a skipped tick.

Giving old log entries their real version would have been wrong: a replica that has such a query from a checkpoint could not know it. They all get 0.

**Cost.** Control checkpoint 6, and 8 bytes for each query on every server. A subscription that moves asks the new cluster one more question.

**Test.** `ReusedIdTest`, `MovingQueriesTest`, `QueryIdentityTest`, and `ManualStreamsTest.anAddedVersionKeepsAStreamToItsQueryWhateverTickItNames`.
