# One phone's token could take all of a server's streams

Status: fixed.

Found by a model that read the code and wrote none of it. It was not shown on real servers.

**Cause.** Streams had one limit for the whole server, and a token for one query counted like a backend's.

**Fix.** One query's tokens may hold 32 streams on a server, and get 429 beyond. That leaves room for streams that a lost mobile network has left open.

**Cost.** A link that is shared with more viewers needs a backend to pass the results on.

**Test.** `QueryTokenTest.holdsOnlyAFewOfTheServersStreams`.
