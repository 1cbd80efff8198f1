# An upgrade moved saved positions to other roads, if an OSMnx line ran from v to u

Status: fixed.

Found by an independent check, by a model that wrote none of the product. With 3 of 60 lines reversed, a folder of 0.3.0 opened without a word, and 19 of 595 acknowledged positions were exported on other roads.
`incident` on the earlier archive died of an exception.

**Cause.** Positions are stored by edge index, and a folder names its graph by the bytes of its files. [An earlier fix](osmnx-line-reversed.md) made other edges from the same bytes. It gave the caches new versions, but not the data.

**Fix.** Such tables have another fingerprint, so servers, `cluster` and `incident` refuse the earlier data and say why. With the file `roads-of-0.3.0` in the graph folder they are read as before, and the data opens whole.
All other graphs keep their fingerprints.

**Rejected.** Refusing alone would leave released data that no later release opens. Choosing the reading by the folder's stamp fails for a server with an empty disk. The positions cannot be converted, since some of their edges do not exist.

**A flaw in the fix.** A second check found that caches of unreleased builds held the new roads under the old fingerprint, so the caches have new versions again. Data of those builds, from 2b3b339 to 03d5adc, on such tables
is refused, and the marker would misread it. No release wrote any.

**Not covered.** A backup of 0.3.0 that holds only `DATA/raft` has no stamp, so no graph is checked for it.

**Cost.** OSMnx tables with a `geometry` column are parsed at each start. Not timed.

**Test.** `MisreadGraphTest.onlyTablesThatEarlierReleasesMisreadHaveAnotherFingerprint`.
