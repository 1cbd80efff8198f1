# `addQueries` and `send` failed with 413 within their limits

Status: fixed.

Found by an independent check by a model that wrote none of the product. 10,000 queries with eight UUIDs each failed, and so did 60,000 positions with names of 200 CJK characters.

**Cause.** The client cut calls by count, and servers and proxies limit bytes too.

**Fix.** A request of queries or changes that gets 413 is halved. One of positions is halved beforehand if it is over 16 MiB, or after a 413, which is remembered for a minute. It is halved by vehicle, since a server chooses among one vehicle's fixes in a request. The Kafka sinks get both.

**Cost.** The halves go one after the other.

**Test.** `LargeCallsTest`.
