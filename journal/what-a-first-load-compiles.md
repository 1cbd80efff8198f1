# What a first load compiles

A fleet that starts at once [disturbs about 22 ticks](ten-cities.md) on twenty machines. We guessed that the warm-up misses much of the matching code. This is a count, and nothing was changed.

One new server with the trained cache had three cores, and met 200,000 vehicles and 5,000 queries of everyday traffic 11 s after its warm-up. One tick was stale.
These are the optimising compiler's jobs in one run, from `-Xlog:jit+compilation=debug`.

| Code | Before the load | In its first 22 s, new methods | Methods compiled again |
| --- | ---: | ---: | ---: |
| `engine` and `roads` | 421 | 94 | 20 |
| `region` and `paths` | 154 | 103 | 11 |
| `log`, `consensus` and Ratis | 34 | 109 | 3 |
| `gateway`, Netty and Vert.x | 39 | 256 | 1 |
| The rest, mostly the JDK | 1,235 | 449 | 56 |

So the search is a tenth of the jobs under load, and few of the warm-up's methods are compiled again. More made-up matching could save only that tenth, and part of the next row.
The network and the log have three times as many, and need the [rehearsal of a whole cluster](quick-start.md#what-remains) that was never built.

Jobs differ widely in cost, and we did not time them. One server sends no probes and copies no results, and this load has no crowd, so a throng still meets cold code.
