# A lone founder that is rolled back to before the cluster grew serves alone

Status: open.

**Found by.** Reading, while [founding](bug-founded-twice.md) was mended. It shows on real replicas in a test.

**How it showed.** A cluster of one grows to three. All stop. The founder's volume is rolled back to a snapshot from before that, and so is its configuration, or that is read-only. It starts first, and leads alone.

**Cause.** Its files are then, byte for byte, those of a cluster of one that has restarted. It waits a second for a call, and nobody calls.

**Fix.** None yet. Only a word from outside the machine can tell the two apart, such as an order at every start of a lone server.

**Test.** `FoundedOnceTest.aLoneFounderThatIsRolledBackWithItsConfigurationLeadsNothing`, expected to fail.
