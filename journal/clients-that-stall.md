# Clients that stall, repeat or crowd in

Figures are from one run each: three servers with TLS and heaps of 700 MB, sharing 5 cores of a busy host with the load and with a `bench` of 5,000
vehicles and 100 queries. "Before" is commit 55da99f.

## Unread replies

Bodies had a budget and replies had none, though a full batch of 1 MB gets 2.1 MB back if it is `late` and 7.2 MB if it is `invalid`. Ninety senders that
pipelined such batches for 30 s and read nothing killed all three servers. Now none dies, and 98.9% of `bench`'s results were on time, with one stale tick in 35. A second run, of 20 s, had none.

| Option | Why not |
| --- | --- |
| Shorten the reply, with ranges or fewer details | Clients rely on one entry for each position, and other replies are large too |
| A time limit for reading | Enough connections fill the heap within any limit |
| **Treat an unread reply as an unfinished upload is treated** | Chosen: whatever waits for a client keeps its share until a newer one needs it |

Only the last was built. A reply is charged only if a flush leaves some of it behind, so a healthy one costs nothing. A connection's next request
waits until then, so a client that does not read gets no work done either. The details of invalid positions are charged too: two bytes of JSON can cost 300. The
budget was 128 MiB on any heap, and is now a sixteenth of it within bounds.

## Refused batches of queries

A batch was judged where it is applied, so every server received and decoded one that was bound to fail. A refusal changes nothing, so a gateway whose view
has every acknowledged change can give it, by the same code. Large batches are also parsed below the priority of matching, and every 4xx is now slow in proportion to its body.
The three changes were not measured apart. Each row is 48 senders that retry 10,000 queries for about 16 s.

| The batch | On time before | Now |
| --- | --- | --- |
| 4 MB, with long feed names and exclusions, in conflict | 40% | 100% |
| 1 MB, in conflict or too many | 100% | 100% |
| 1 MB, a repeat of one that was accepted, which is still replicated | Not run | 100% |

The first row also wrote 147 MB of audit log on one server, and now 40 KB.

## Connections

With `ulimit -n 1024`, 1,500 connections that sent nothing took every descriptor. We suspected too small a reserve, but an idle server uses 150. Vert.x shows a connection only
after its TLS handshake, so those were never counted. They are now counted at the listening socket, and the server stayed at 660.

A sender behind 1,000 new connections waited 1.3 s, of which the handshakes were 0.35 s of CPU. We meant to accept 128 for each turn of the event loops, and had told Netty so. With
epoll it accepts one for each read whatever it is told, so the pace was one a turn. Counting them ourselves gave 0.05 to 0.16 s.
