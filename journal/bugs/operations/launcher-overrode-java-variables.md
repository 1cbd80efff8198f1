# The launcher's flags overrode those in `JAVA_TOOL_OPTIONS`

Status: fixed.

Found by an independent check by a model that wrote none of the product. With `-XX:MaxRAMPercentage=25` there and 2 GiB of memory, the heap was 1,232 MiB.

**Cause.** Java reads that variable and `JDK_JAVA_OPTIONS` before its command line, so every flag of the launcher won. An earlier fix had mended only the choice of a collector.

**Fix.** The launcher repeats their switches, numbers, `-Xmx` and `-Xlog` after its own flags, also for the servers that a command starts. Repeating all would load an agent twice. A lower share of the memory also bounds the heaps of those servers together, and of an archive's case.

**Test.** `LauncherTest.theUsersSettingsInJavasOwnVariablesWin`.
