# What a server sends, on 5 servers and on 40

On 40 machines each server counted 13,600 TCP segments a second, in and out, and we took them for messages. Most are the tunnel's, which cuts every message into
pieces of 1,400 bytes. A counter in `Connection.send` gave these, for one server and second.

| Sent | Clean city, 5 × 4: frames | kB | Everyday, 40 × 2: frames | kB |
| --- | ---: | ---: | ---: | ---: |
| Saves and their replies | 112 | 3,800 | 270 | 530 |
| Raft | 62 | 5,340 | 24 | 630 |
| Probes | 14 | 60 | 202 | 440 |
| Path reads | 9 | 1,490 | 28 | 310 |
| Requests for results | 4 | 320 | 42 | 550 |
| Results | 4 | 1,080 | 42 | 250 |
| Copies | 2 | 1,500 | 2 | 240 |
| Heartbeats, with the clock and announcements | 80 | 5 | 69 | 45 |
| Echoes and detours | 4 | 10 | 27 | 0 |
| Control, the barrier and reports | 6 | 3 | 13 | 30 |
| All | 297 | 13,600 | 720 | 3,000 |
| Delayed bare acknowledgements | 57 | | 115 | |

## The roofline

A frame that is sent or received takes the network thread 42 µs, with cold caches: a third in system calls, a fifth in TLS, and 3% in Vert.x. So replacing Vert.x would gain nothing.
A fit to the two runs gives the tunnel 100 µs a frame and 5 ms a megabyte. On 40 servers frames are four fifths of the cost, and only their number matters.

One hop needs a frame from each region to each gateway with subscribers: 42 frames and 250 kB, and the copy. We send twice those frames. Heartbeats do not grow with the cluster.

## Changed

| Change | Gain |
| --- | --- |
| An echo only after 60 ms without any reply. Callers asked for one every 15 ms while a region was merely slow, and each request woke the network thread. | The table is from after it, and the count before was not taken. Segments fell by 15% between two runs that also differ by half of the probe calls. |
| One flush for all frames of a turn | Not measured by itself |
| Requests name queries by a 32-bit key | Half of their bytes |
| A client races a second feed only when a tick is slower than the last. Every tick over 500 ms had doubled the requests for results. | Not measured by itself |

A stalled link is now gone round after about 100 ms, not 30.

## Reasoned, and not built

Every gateway still asks every region. That is 12% of the frames and about 6% of a machine's CPU on 40. It follows the number of gateways with subscribers, so 50 feeds should cost a server no more on 100.

| Option | Frames | Why not |
| --- | --- | --- |
| Regions copy to a few keepers, and gateways ask only those | 14 | All bytes pass through 7 small servers after the last region has finished, just when a slow tick has no time left. Every feed then depends on each of them. |
| Light gateways ask through a relay | 16 | The same funnel, and one stalled relay makes six gateways late |
| Standing requests by feed, and regions push | 42 | The best next step. Stores would need the query table, and state for each gateway. |
| One connection for both directions | The same, with fewer acknowledgements | Who dials must be settled, and only a dialler learns that a process has ended |
