# An archive that was refused had already deleted another cluster's evidence

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** Run on the wrong folder, it exited with 2, after deleting all that was older than its default of 72 hours.

**Cause.** It deleted first, in case the disk was full, and the folder did not remember `--keep-hours`.

**Fix.** It deletes only once a cluster of the folder's lineage has answered, and still before it writes. `keep.json` holds the hours for a run that names none.

**Cost.** A full disk is freed only while the cluster answers.

**Tests.** `KeepingEvidenceTest.aRunThatIsRefusedDeletesNothing` and `aRunThatNamesNoHoursKeepsThoseOfTheLast`.
