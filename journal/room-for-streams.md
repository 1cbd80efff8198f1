# Room for a lost server's streams

Status: fixed.

**Problem.** Each server took streams up to its own limit. In a trial with 18,000 on three servers, one was away for 20 s, and 13% of the subscribers were still out after 45 s: the others were full.

| Option | Outcome |
| --- | --- |
| A server keeps a third of its own places for resumes | Not built. It needs no news from the others, but refuses a client that uses one server while the rest are empty. After a server's return it also admits more than a second loss leaves room for. |
| One limit for the cluster, over the servers that are up | Not built. A loss lowers the count, so new streams that were being refused take the room before its owners come back. |
| **The same, and a lost server's streams count until they have resumed** | Chosen |

Each server tells its limit, its streams and its count of resumes with its heartbeats. A new stream is refused once the sum would not fit the servers that are left after the worst loss that the cluster survives.
A stream with `Last-Event-ID` meets only its server's own limit, so stale news never keeps a subscriber out. Room is kept for the lost server's subscribers for 60 ticks.

News is up to a second old, and in that time every server could give out the same room. So each assumes that the others have opened as many in the last second as it has.

**Cost.** Three servers admit two servers' worth of streams, and five admit four. A subscriber that reconnects with `from` alone counts as new. Any client can send `Last-Event-ID`, so this keeps room and is no defence.

**Tests.** `StreamRoomTest` and `RoomForResumesTest`. Three real servers with room for 410 each admitted 819. After a `kill -9`, all 270 of that server's streams resumed, though they began 3 s after a crowd of new ones, which got no place.
