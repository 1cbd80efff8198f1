# A lost server's streams

**Problem.** 50,000 TLS streams of a lost server should be open on the others within 10 s, and make no position late. [That had been tried](handshakes-in-turns.md) only with 10,000.

`benchmarks/pinned.py --streams N` resumes that many in one moment, each for a query of its own, from three ticks back. The survivors have served no single stream before, so that code is cold.
The machine had too few cores for five servers of four. So most runs have one survivor with its quarter: 3,125 streams and 125,000 vehicles a core. It has no replication or probes to do.

## Where the time goes

One server of two cores, by `perf`, for each of 6,250 streams:

| Part | µs | |
| --- | ---: | --- |
| The handshake in BoringSSL, with a P-256 key | 185 | The limit. The key and chain take 13 of it. |
| The kernel: accepting, reading and writing | 140 | The limit too |
| The interpreter, on the event loops | 145 | Cold code |
| The rest of the event loops: the pipeline, HTTP, the audit line, the missed events | 360 | |
| The compilers | 460 | About 3 s whatever the count |

So a survivor's 12,500 need 4 core-seconds at least, and took 12 on four cores. Cryptography is a seventh of it.

| Option | Outcome |
| --- | --- |
| Session tickets that every server honours | Not built. They save only the signature, since TLS 1.3 exchanges keys all the same, and all servers would share a key. |
| Another key type or provider | It was P-256 and BoringSSL already. A public certificate with RSA was not measured. |
| Netty's cache of key material | Built: 11 µs against 13, so it was taken out. We had expected it to be the largest part. |
| Event loops for handshakes alone | Not built. Vert.x ties a connection to its loop, and nothing tells a sender from a subscriber until the handshake has ended. |
| **Handshakes in turns of 2 ms** | Built, as `HandshakeTurns` |

## What made positions late

A loop was given 32 new connections in a turn. But that paced only what had arrived by then. A greeting that came later, and every second flight, ran as it was read, and a loop reads thousands of sockets at a time.
Now all bytes before a handshake's end wait for a turn. Those that have begun go first, and then the newest greeting.
At first turns also *yielded*: they took an eighth of the time while the server's own region was searching.

## Runs

Each row is one run, on a machine that was busy with other work. The first three have 30,000 vehicles and two cores for all clients.

| Survivors | Streams | Turns | All open after, s | Acknowledgement p99, ms | Late positions | Others' results |
| --- | ---: | --- | ---: | ---: | ---: | --- |
| One of two cores | 6,250 | No | 7.3 | 436 | 2,000 | All on time |
| | | No | 7.5 | 414 | 0 | All on time |
| | | Yielding | 9.5 | 177 | 0 | All on time |
| One of four cores | 12,500 | No | 4.9 | 158 | 0 | All on time |
| | | Yielding | 5.9 | 173 | 0 | All on time |
| | | Yielding | 6.1 | 225 | 0 | All on time |
| Two of two cores, after a real loss | 12,500 | No | 6.9 | 383 | About 2,000 | All on time |
| | | No | 5.0 | 317 | 0 | Only the loss's own tick was stale |
| | | Yielding | 11.0 | 245 | 2,000 | The same |
| | | Yielding | 7.9 | 320 | 0 | All on time |
| | | **Yes** | 6.8 | 391 | 0 | Only the loss's own tick was stale |
| Four of one core, after a real loss, with twice the queries | 12,500 | Yielding | 19.0 | 311 | 0 | 10 ticks' worth lost |

So a survivor of four cores meets the goal with or without turns. The yielding saved no result, and put the last stream off by seconds, so it was taken out.
Turns stay, since they bound a wait that had no bound. Their measured gain is weak: a request was late in one of seven runs with them, and in two of five without. Only one run had them as they are now.

## All 50,000

They miss the goal. Two runs at 6a2dd0f5 had five separate machines of four cores, the city's vehicles, and four more machines for the streams. One server was killed, and the streams came a second later.

| Run | All open after, s | Others' results on time | Positions saved meanwhile |
| --- | ---: | --- | ---: |
| First | 17 | 27% for 24 ticks | 98.3% |
| Second | 17 | 31% for 17 ticks | 99.7% |

The machines were full for 15 s. A server's event loops took 1.1 cores, the compilers 0.6, and the network's tunnel and stolen time 1.3. Matching got 0.22, and waited for 2.3.
The times include the start of the streams' own process, which took up to 3 s in a small trial.

**What stands in the way** is cold code. The compilers and the interpreter are nearly half of the cost, and take a server of one core for seconds, whatever is paced.
The training run opens no single JSON stream. [A patch](backlog-on-busy-cores.md#a-tenth-of-a-core) adds 200. Its gain here was not measured, and it may slow a start.
