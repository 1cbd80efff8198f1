# A replaced machine that woke gave a cut-off server a second majority

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** A server's machine hung, and the server was started on another with an empty folder. Then the network split, one server's name for it led to the old machine again, and that woke. Both sides accepted one vehicle for one tick, 400 m apart, and streamed `exact` results.

**Cause.** A server was known by its id alone. The old process had never restarted, so it voted with no new proof.

**Fix.** Each process draws a number, and greets with it. One that another has followed at the server's address is refused from then on, in both directions. Servers pass the last three such numbers of each server on with their heartbeats.

**Rejected.** Ordering processes by their start time: one wrong clock would shut a server out. Ordering them by who called last: an old machine that reboots would displace its replacement.

**Cost.** To go back to a machine that was replaced, its process must be restarted. The old process is not stopped; it has no majority, and the others log it once.

**Test.** `ReplacedMachineTest`, with the name leading back.
