# Variables with several lines, a line end or no value were misread

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** `TAILWATCH_JAVA_OPTS` lost its second line. An empty `TAILWATCH_TOKEN` overrode the folder's token. A newline after `TAILWATCH_DATA` made a second, empty data folder.

**Cause.** The launcher read one line, and the commands took values as they came.

**Fix.** The launcher splits at all white space. `Environment` strips each value, and takes a blank one as absent, for the token too.

**Cost.** A path in a variable cannot begin or end with a space.

**Tests.** `LauncherTest`; `BackupCommandTest.variablesMayBeEmptyOrEndALine`.
