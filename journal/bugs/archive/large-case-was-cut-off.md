# A case within the limit was cut off after its 200

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** With a heap of 800 MB, a case of 56 MB ended after 262,144 bytes, and the agent was told no cause. With any heap, a third large case cut off one that was being downloaded.

**Cause.** An unsent reply is charged to the gateway's budget, which is 48 to 128 MB, and the oldest gives way. The archive's heap also held each case three times over.

**Fix.** A case goes from its process into a file without a name in the archive's folder, and is sent from there. A larger budget would have cured the first symptom, but left a small heap to die of a case, and the archive with it.

**Cost.** Up to 64 MB of the archive's disk for each unsent case. While 16 are unsent, a new one gets 429.

**Tests.** `ArchiveGatewayTest.theLargestCasesArriveWholeWhileOthersAreBeingDownloaded` and `clientsThatDoNotReadHoldFewCasesAndOnlyUntilTheyLeave`.
