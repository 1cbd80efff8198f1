# Kafka as the log's peer

Saving is half of the product, and a replicated log is a solved problem. So we timed the best-known one with the same positions.
**Both cost about 1.1 µs a position at this size.** Tailwatch does more for it, and Kafka is cheaper once it need not look inside a batch.

Three servers took 1.2M positions a second, on the same seven cores of a busy virtual AMD EPYC, one system after the other. Each row is one run.
Figures are the CPU time of the servers' whole processes, with their compilers, at an age of one to three minutes.

| Servers | A record is | Synced before the reply | ns a position | The clients' |
| --- | --- | --- | ---: | ---: |
| Kafka 4.4.0 | A position | Yes | 1,110 | 870 |
| | A position | No, as by default | 980 | 730 |
| | 2,000 positions | Yes | 830 | 120 |
| | 2,000 positions | No | 600 | 90 |
| Tailwatch at d54a8ef5, without matching | A position | Yes | 1,100 | Not measured |

Both have the same 16 bytes, five partitions or shards, three replicas, TLS on every link, a wait of up to 100 ms for company, and one reader of everything.

| Where they differ | Kafka | Tailwatch |
| --- | --- | --- |
| A reply waits for | All three replicas | Two |
| The way in | The producer sends to each partition's leader | Any server, which passes positions on |
| Work on a position | None but a check of its framing | Its edge is checked, the first of a tick wins, and each replica stores it by vehicle |
| The reader | Gets the log's bytes | Each region gets its own paths. Their keys and 1,000 queries' results are in the figure too. |
| TLS | The JDK's | BoringSSL |
| Warm-up before the timing | 45 s for the first row, and 11 more for each other, on the same brokers | 50 s, and then 45 s timed against Kafka's 20 |

Neither figure is a slope. Tailwatch's is [0.7 µs with 3M positions](direct-writes.md), since much of it follows entries and time. Kafka was not run at that load, and its figure would fall too.
Its later rows also have older, better compiled brokers, so the gaps between its rows are too wide if anything.

```sh
mvn -q -Dquick -pl kafka-tests -am test -Dsurefire.failIfNoSpecifiedTests=false -Dtest=PeerBenchmark
benchmarks/pinned.py --graph build/graphs/country-over-4 --servers 3 --cores 5 --load-cores 2 --warmup 50 --ticks 45 \
  -- --scenario country-day --mobile-delay --vehicles 1200000 --queries 1000
```

The second needs the graph that `benchmarks/scorecard --shrink 4 day` makes. Our run gave each server 4.8 GB and told it of two processors.
