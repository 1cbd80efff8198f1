# A replaced machine that woke kept knocking out its replacement

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** A hung machine was replaced, and woke later. A third of all ticks were `incomplete` for as long as it ran, and one more crash stopped the cluster.

**Cause.** It could still call out under the server's id. Each of its connections closed the replacement's, and each of its heartbeats looked like a restart.

**Fix.** A caller is refused while the connection to its server's address leads to another process, or if it is [known to have been replaced](replaced-machine-made-a-second-majority.md).

**Cost.** A server that restarts within about a second of a silent end is heard once the others have dialled it again.

**Test.** `ReplacedMachineTest`.
