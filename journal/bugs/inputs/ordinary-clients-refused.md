# Ordinary clients and settings were refused

Status: fixed.

Found by an independent check by a model that wrote none of the product.

**A health check that closes its sending half** got no reply, since Netty closes a connection when its input ends. A client that has gone looks the same, and streams that have been left must not count against the limit.
So a connection stays only for a reply that has not begun, and for at most 5 s.
A test that sent TLS's `close_notify` in place of the bare FIN still got no reply. TLS 1.2 demands that, and it was left so for 1.3 too.

**12 kB of sign-on cookies** got 400 at Vert.x's default of 8 KiB. The limit is now 64 KiB. Raising it alone would let unfinished heads take 80% of the heap, since a server admits a connection for each 80 KiB of it.
So a head over 8 KiB is charged like a body while it arrives, and cookies are dropped once they are decoded.

**Naming a collector** stopped the JVM, since the launcher named G1 too. Searching the user's flags would miss argument files. `-XX:+AlwaysActAsServerClassMachine` makes G1 the default on a machine of any size, and yields to any other.
Only `bench`, which wants ZGC, searches the four variables.

**The histogram of delays** ended at 10 s, so the manual's query could never advise a longer close delay. It now ends at an hour.

**Test.** `UnusualClientsTest`, `LauncherTest.theUsersCollectorReplacesItsOwn` and `PositionsApiTest.aDelayOfMinutesHasABucketOfItsOwn`.
