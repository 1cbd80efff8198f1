# An old folder could change the servers of a restored cluster

Status: fixed, and later also for [an old server that still runs](old-folder-passes-at-a-survivor.md). **Found by** an independent check by a model that wrote none of the product, by reading.

**How it showed.** A restore with `--keys-from` on the same hosts accepts the old folder's token. In a test, `add-server` with such a folder added a server and exited with 0, though the files that it names are another cluster's. `retire-server` and `set-zones` used that folder's ids too.

**Cause.** Only `status` and `found` compared the cluster's id with the folder's.

**Fix.** The three commands ask for the status first, and refuse another cluster's.

**Cost.** One more request.

**Test.** `MembersTest.theFolderOfAnotherClusterWithTheSameKeysChangesNoServer`.
