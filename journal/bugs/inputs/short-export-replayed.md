# An export that was too short replayed as exact

Status: fixed.

Found by an independent check, by a model that wrote none of the product. An export of just a query's own ticks gave 41 of 41 results that differed from the live ones, with exit code 0.

**Cause.** The range that a query needs was cut to the file's first and last tick, so only a hole in the middle counted. A file of under four ticks was not taken for an export at all.

**Fix.** The range is not cut, and the refusal names the export to ask for. A file in which every tick has its end mark is an export, however short.

**Cost.** An export from a cluster's very first tick needs `--accept gaps`.

**Test.** `MisreadRecordingTest.anExportMustReachBothEndsOfWhatAQueryNeeds`.
