# With no server up, the documented nginx answered 200 to any `fetch` of a stream

Status: fixed.

Found by reading. A request for results got 200 and an empty stream if it had `Sec-Fetch-Mode`, as every `fetch` has, the map's too. Such a client could not tell an outage from a stream that had ended.

**Cause.** That answer is meant for `EventSource`, which gives up at an error. A server knows it by three headers, and the configuration looked at one. It also missed an `EventSource` that sends only `Origin`.

**Fix.** The configuration makes the same test as `EventSources.sent`.

**Cost.** None.

**Test.** `LoadBalancerTest.onlyAnEventSourceGetsAnEmptyStreamWhenNoServerAnswers`.
