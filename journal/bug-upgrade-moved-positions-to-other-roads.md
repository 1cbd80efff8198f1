# An upgrade moved saved positions to other roads, if an OSMnx line ran from v to u

Status: fixed.

Found by an independent check, by a model that wrote none of the product. After an upgrade in place from 0.3.0, 19 of 595 acknowledged positions were exported on other roads. `incident` crashed on that release's archive.

**Cause.** [Reading such lines rightly](bug-osmnx-line-reversed.md) makes other edges of the same files, and a graph is known by its files' bytes. The log stores edges by index.

**Fix.** What 0.3.0 wrote is known by its stamp's place or its archive's format. For that, an OSMnx table is also read as 0.3.0 read it. If the edges differ, the server or `incident` refuses, and changes nothing.

**Not chosen.** A new fingerprint for such graphs would also refuse folders that were written under the right reading. Keeping the wrong reading for old folders would keep their wrong distances.

**Cost.** Such a cluster has to be moved. The first start after an upgrade reads an OSMnx table twice more.

**Tests.** `MisreadGraphTest.onlyALineFromVToUGaveEarlierReleasesOtherEdges` and `ArchiveTest.refusesOnlyAnArchiveWhoseReleaseMisreadTheGraph`.
