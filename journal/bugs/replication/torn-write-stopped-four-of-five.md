# One torn write left four of five servers waiting for the fifth

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** Five servers with five replicas lost power, and one stayed away. On another, the control log's last entry lacked two bytes. Nothing was served until the fifth started.

**Cause.** A log whose end is unreadable is in doubt, and its word counted only once every voter had answered. Each whole replica then had two witnesses, and needed three.

**Fix.** One such log counts if the whole ones are enough without it, and the others are enough without the asker. So either of those two disks may be short, beside the server that is away.

**Rejected.** Taking a checksum that is right as far as it goes for whole: it mends one kind of tear, and not sectors that were saved out of order. Letting the torn replica fetch entries without a leader proves no more, and needs a new protocol.

**Cost.** An entry is no longer safe from three faults at once: one holder away, one damaged and one rolled back. Two torn logs of four still wait for the fifth server.

**Test.** `FenceTest.fourOfFiveBearOneTornLogAndNoWorse`.
