# Behind the documented nginx, positions that were answered "not saved" were saved

Status: fixed.

Found by an independent check, by a model that wrote none of the product. A server crashed with requests in hand, and a second refused their copies: 60 of 160 were in the export. Later checks found that failed reads and waiting exports made it refuse positions, and that its error log held phones' tokens.

**Cause.** nginx repeated a write that a server had read, and passed on only the second answer. All requests shared one count of failures. The error log quotes whole URLs.

**Fix.** It repeats a write only after a 503, or if it never connected. Otherwise it answers 504, which the Java client already takes as doubt. nginx has no setting for "only if unsent" that covers `PUT` and `DELETE`, so an error page looks at `$upstream_connect_time`. Reads have a group of their own, and the error log is at `emerg`. A first version left it at `crit`, which still quotes URLs, and passed on the 503 of a query change without trying another server.

**Cost.** A write that a crashing server has read is now the sender's to repeat.

**Test.** `LoadBalancerTest`, which runs the manual's configuration.
