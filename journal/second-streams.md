# When a subscription opens a second stream

A second stream is how the Java client gets round a hung or cut-off server within a tick. It also doubles the work of whatever is slow, and the client cannot see whether that is the server, its own link or the whole cluster.
Two false alarms fed themselves: [a large event on a busy link](bugs/client/flowing-event-taken-for-silence.md), with 40 to 50 streams in 25 s, and [a tick that was slow for all](bugs/client/slow-tick-doubled-the-feeds.md).
The options below were weighed by reasoning. Only the chosen ones were built.

## An event that is still arriving

| Option | Verdict |
| --- | --- |
| More patience | 2 s cured the case, but a hung server then costs four ticks |
| Any byte is a sign of life | A server with a slow link keeps its streams, however late they are |
| **Bytes count for a second, and for twice as long after each rival** | Chosen. If the slow link is the client's own, the rivals stop after a few. One that wins sets the limit back. |

## Many feeds that are overdue at once

| Option | Verdict |
| --- | --- |
| A few second streams at a time | 100 feeds of a cut-off server, two at a time and 50 ms each, would need 2.5 s |
| A few, and all once one has won | In a slow tick a second stream may win by chance, and release the crowd |
| **Two for each server and tick, and four more for each that wins** | Chosen. A cut-off server is left by 2, 10, 42 and 170 feeds in four rounds. While no server has the tick, none wins. |

With 24 feeds at two servers that both withhold a tick, at most 4 second streams open, where 24 did.
Streams that are silent are not limited in this way, since their server may be dead. At most 64 of a client's streams are being opened at once.

## The run in which nothing was saved for 80 s

In a run of the city with names and 15,000 streams, saving stopped half a minute after a server's loss. The servers idled, and `bench` was 12 s behind. This is from reading, and the run was not repeated.

`PositionLoad` does not hand the client a batch whose tick has closed: it counts it as late. Its one generator cannot skip a tick, since traffic has state.
So once it is over 1.5 s behind, nothing at all is sent until it has caught up, and the servers idle. A generator that needs 0.85 s for a tick takes 80 s to make up 12.
That accounts for the silence without the client. It does not say why `bench` fell behind. Its process also reads the streams, and thousands of them had just moved.
