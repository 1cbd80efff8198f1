# How any name passes through a URL

**Problem.** An id may be any text, and a query's id is a step of a path. Reading the router and the route table gave four ways in which a name would reach something else.

| Name | What would happen | What is done |
| --- | --- | --- |
| `%E9` and `%E8`, from a Latin-1 client | The decoder reads both as U+FFFD, so two rides become one | A path that is not UTF-8 is 400 |
| `.` and `..`, also as `%2E` | The router drops the step, and `./results` shows the query that is named `results` | They are routed by their number |
| `version` and `history` | A `GET` of either is an older route | `query_name` says that the query is meant |
| `a/token` | The audit log's line reads as a request for a token | The line has the number in its path, and the name in a field |

Browsers and proxies rewrite dots before the server sees them, and some refuse `%2F`. So the Java client sends the number in the path and the name as `query_name`.

**What lost.**

| Option | Against it |
| --- | --- |
| Forbid those names | A fleet's ids are not ours to choose, and Kafka takes them |
| Move `/v1/queries/version` | Every client of 0.6.0 asks there before each change |
| Send only the number | A name that lost a clash would end the other name's ride |
| Route without normalising the path | `//v1/queries`, from a base URL with a slash at its end, works today |
| Put names in a phone's token | It goes in a URL. Two names of 1,024 bytes would add 2.7 kB to a path that may need 3 kB. Its version already binds it to one query. |

**What we missed.** On a real server, a listing of 10,000 queries with the longest names was 63 MB, and was broken off each time for passing the memory for requests. An archive could never have got past it.
A page now ends after four million characters of names. A feed's listing has no pages, so it is refused.

**Cost.** In a URL or a JSON string, `007`, `+7` and `7.0` were the number 7, and are now names. `after=-1` was refused, and is now a name too.

**Tests.** `QueryNamesTest` in the gateway, and `RidesTest`.
