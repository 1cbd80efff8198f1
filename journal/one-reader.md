# A standby and the archive read another cluster through one reader

**Problem.** Both describe a cluster, stream its shards and fetch its queries. They shared only the decoding of a shard's stream. Each had its own connections, its own way from one server to the next, and its own checks of whose reply it was, so a fault found in one had to be sought in the other.

**Design.** The package `client.log` has all that they do alike.

| Class | Job |
| --- | --- |
| `Exchange` | One request at one server. It tells a refusal, a failed handshake and silence apart. |
| `Race` | One round over the servers. `ServersFailed` has its failures, the most telling first. |
| `ClusterReader` | The description, the claim and other resources, from the right cluster, at the server that answered last |
| `ShardReader` | A shard's stream, from the right tenure, resumed at the next server |

Each caller keeps what must differ.

| | Standby (`HttpCluster`) | Archive and `switch` (`LogReader`) |
| --- | --- | --- |
| Proves itself with | Its certificate's pass (`OtherClusterTrust`) | A token (`TokenAccess`) |
| Calls a learnt address | Always, since it shows no secret there | Only if it is known to mean something here |
| Asks another server | After 250 ms, since a handover may be waiting | When one fails. An order may take 10 s, and a lost tick's parts cost a replay. |
| After a round has failed | Its loop tries again, which the simulation drives | One loop, `LogReader.persist`, for calls and streams |
| Reads queries from | `/v1/log/queries` | `/v1/queries/history` |

## What lost

| Option | Against it |
| --- | --- |
| The standby calls `LogReader` | Its pauses would hide a cluster's silence from the monitor, and pass in real time, outside the simulation |
| Both use `HttpClient`, as the archive's calls did | It has no limit on a stream's silence, so both read shards through `HttpURLConnection` already |
| The archive reads the standby's file of queries | That is the table as of a version. The archive needs each query's ticks, and the tick through which ended ones were forgotten. The two resources share the fetch, and nothing else is alike. |

These were judged by reading, and not built.

**A wrong guess.** We expected less code. The main sources grew by about 220 lines, since what was private to one class now has types that two modules share.

## What changed for users

`LogReader` gave up, and chose its message, by whichever server it had asked last. It now goes on while any server's failure may pass, and reports the most telling. Its time limits are on silence, and no longer on a whole reply.

## With release 0.6.0

Two runs on shared cores of one machine, with TLS, three servers in each cluster, a window of 10, 2,000 vehicles and 40 queries. Release 0.6.0 was the owner, and this build its standby and its archive. One old server was stopped for 8 s, another was then killed, and the standby took over.
Of 5,200 results, all were exact and on time in one run. In the other, 16 of one tick were `incomplete`, at the old owner, about when its server was killed.
The archive missed no tick, and `incident` gave the same 75 and 79 results as a subscriber had got, across the switch.

**Tests.** `RaceTest`, `LogReaderRetryTest`, `HttpClusterTest`, `LogApiTest`, `SwitchCommandTest` and those of the archive.
