# The way from a finished search to the subscriber

> **Partly overturned.** Results are now packed by the search, and leave in parts while it goes on: see [results-in-parts](results-in-parts.md).

A result is packed, copied to a twin, collected by a gateway, encoded and written. The goal was 10 ms for all of that. It is not reached.

## The roofline

With the city on five servers, each has 10,000 results of 145 bytes a tick. It packs them, sends 1.6 MB of copies and 1.2 MB of replies, takes in as much, and writes 1.45 MB to subscribers.

| Step | Limit for one server | Why |
| --- | --- | --- |
| Packing | 2 ms of CPU | Four cold objects a result |
| Choosing and gathering | 1 ms | 60,000 lookups, and three copies of the bytes |
| TLS and sockets | 4 ms, most of it on the one network thread | 7 MB at about 2 GB a second |
| JSON, if it is wanted | 5 ms, and 6 more to write | 11 MB |

On four cores that is about 6 ms from end to end. Between separate machines [the bytes alone](copy-first.md#the-roofline) take 18.

## What was changed

`DeliveryBenchmark` runs real stores, links, gateways and subscribers in one process, with TLS and made-up results.

| Before | Now |
| --- | --- |
| One thread packed all parts, and each was copied four times on its way to the twin | Parts are packed side by side, each into an array of the right size, which is also the request that copies it |
| Replies were made one after another once the copy was acknowledged, in buffers that doubled | They are made while the copy travels, large ones on workers |
| A gateway copied each record into an array of its own, and found its place by binary search | Records stay in the reply, and a hash table gives the place |
| JSON went through a `Result` and Jackson's generator | It is written from the records |
| A gateway sent its whole list of queries to every region | It asks for everything where the list would be longer. One feed of 50,000 on 100 servers sent 20 MB a tick to fetch 7. |

The two builds ran side by side on a machine that had 30 to 70 busy threads of other work for its 32 cores. So the times are far above a quiet machine's, and only their ratios mean much.
CPU and garbage are for the whole cluster in one tick, with 50,000 queries, and include heartbeats. One run each. "Before" already had the `_text` fields and an event loop for each core.
Its JSON run failed the check, with one event uncounted and 3 of 50 not whole or not right, which was not traced. All others passed.

| Load | | Receipt, p10 and p50, ms | CPU, ms | Garbage, MB |
| --- | --- | --- | --- | --- |
| 50 binary feeds on 5 servers | Before | 24, 32 | 228 | 128 |
| | Now | 19, 25 | 224 | 55 |
| The same as JSON | Before | 64, 100 | 455 | 355 |
| | Now | 46, 74 | 314 | 109 |
| One binary feed on 20 servers | Before | 74, 119 | 353 | 156 |
| | Now | 54, 87 | 312 | 73 |

In the quietest pair, with only the first four changes and packing still shared out by one thread, the first row's median went from 23 to 19 ms. The changes were not measured apart.

We expected the copies that were removed to save a third of the CPU of binary feeds. They saved nothing that shows: packing is cache misses on results that other cores made, and the rest is system calls.
What is left over the roofline is that packing, the single network thread, and six changes of thread. An engine that wrote records as it finished each query would remove the first.

One large feed is slow because one thread encodes its event and one connection carries it. Several feeds use several cores.

## Single streams

With 8,000 JSON streams on one server, an event costs its event loop 29 µs. Two fifths of that is the `send` call, which on loopback also delivers it, and an eighth is TLS.
It was 34 in an earlier run with the same code there, so that is the noise. The floor is one system call for each stream, so the only large gain was to use every core: a server now has an event loop for each, up to eight, where it had one for every two.
The city's 50,000 streams cost about 1.5 core-seconds a tick, and 10,000 on four cores take about 70 ms to write.

## Not built

| Option | Why not |
| --- | --- |
| Send replies with the copy, and a word when it is held | It would save about 5 ms between separate machines, for one more message between every two servers |
| A standing request in place of one a tick | Requests travel while the regions load, so no result waits for them |
| Code each result against the last tick's | A third of the bytes, but reading one tick would need a chain |

Forty servers in one process did not run well enough on that machine to be timed, and 100 need more file descriptors than it allowed.
