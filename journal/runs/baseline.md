# The baseline

Commit `5f73dcc888266c1684cadce4f5903b5b8425e2b7` is the first on which the full city ran from end to end. Later versions
are measured against it with the same `bench` and `replay` commands.

Its first run, on 5 virtual machines of 4 cores with TLS, steady traffic, seed 1, 45 ticks after 60 of warm-up:

| Figure | Value |
| --- | --- |
| Exact and on time | 100% of 2,250,000 |
| Close to receipt | p50 97 ms, p99 147 ms |
| Acknowledgement | p50 33 ms, p99 80 ms |
| Exact distances a tick | 3.9 million |
| Matching CPU a tick | 655 ms |
| Process CPU a tick, all servers | 4,437 ms |
| Largest resident memory | 5.9 GB |
| Stale ticks at the cold start | 13 |
