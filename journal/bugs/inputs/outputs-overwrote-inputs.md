# Commands overwrote their inputs, and left half an output

Status: fixed.

Found by an independent check, by a model that wrote none of the product. `replay --out graph/edges.csv` emptied the graph, and one name for `--out` and `--report` garbled the results. `record` and `graph generate` replaced files unasked. An import of the wrong extract over a folder retired every id for good.

**Cause.** Each command opened its outputs by itself, at once, and only `replay` compared them with any input.

**Fix.** `Outputs` compares all names first. A file is written under another name, and renamed when whole. Different files in a folder need `--force`, and so does an import that retires most ids. An import first finishes a write that a crash cut off between its renames, so the ids' history is kept.
The launcher names a folder that has two releases' jars.

**Tests.** `OutputsTest`, which also shows that `check` takes a blank line and refuses two results on one; `MisreadGraphTest.aWriteThatWasCutOffBetweenItsRenamesIsFinished`.
