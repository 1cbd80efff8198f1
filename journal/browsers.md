# Browsers as subscribers

A phone's page follows its query with `EventSource`, which reconnects by itself and resumes with `Last-Event-ID`. But it gives up for good at any status other than 200, and a fault gives 503.

| Option | Verdict |
| --- | --- |
| Give pages a script that reconnects | Every page that uses the plain API stays broken |
| Close the connection with no reply | It is for each browser to decide whether that is worth another try, and nothing names the cause |
| Answer every stream with 200 | Programs and load balancers rely on the 503 to move |
| **Answer 200 only to an `EventSource`** | Built. It is known by its `Accept`, its `Cache-Control` and a header that only browsers add. The stream has `retry:` and the cause, and ends. |

Its default wait of 3 s would make a result late at each move, so it is told 250 ms.

A preflight carries no token, so it cannot be judged by one. With tokens, a site's origin protects nothing either, since a browser adds no token by itself. Any origin may therefore call such a cluster,
unless the token names one. A cluster without tokens stays closed to other sites.

## Tried

Chromium followed one query from another origin, with TLS and a token for that query, both straight from one server of three and through nginx. One run.

| Fault | Straight | Through nginx |
| --- | --- | --- |
| SIGTERM and a start of that server | 11 late, while it was away | All exact |
| `kill -9` and a start | 2 late | All exact |
| The other two paused for 6 s | 8 incomplete | The same |
| All three killed for 20 s | 27 incomplete | **It gave up**, at nginx's own 502 |

No tick was skipped or repeated. The [example](../docs/load-balancer.md) now turns that 502 into a stream that ends, and in a second run both pages came through all four faults.

## The map

Its wrong displays had one cause: it took the last thing that it had seen for the last thing that had happened. It now keeps the run of ticks that results have proved to be without a position, and
names a last position only if that run reaches back to it. Paths keep their ticks, so an old one can no longer win by being longer.
