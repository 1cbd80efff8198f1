# An import with `--keep-ids-from` replaced another graph unasked

Status: fixed.

Found by reading. `graph import --keep-ids-from A --out B` wrote over whatever graph B held, and over its list of issued ids, and exited with 0.

**Cause.** An import's only guard asks whether it retires most of the earlier graph's ids. With another folder as the earlier graph, nothing looked at B.

**Fix.** Such an import writes as `graph generate` does: files that differ from those in B need `--force`. The same command can still be repeated.

**Cost.** Importing a newer extract into the same B takes `--force`, or no `--keep-ids-from`, which keeps B's own ids.

**Test.** `OutputsTest.anImportThatKeepsAnotherFoldersIdsReplacesAGraphOnlyIfForced`.
