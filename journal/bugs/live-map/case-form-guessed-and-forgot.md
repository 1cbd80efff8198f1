# The form for a past ride guessed at a time, and mixed up its messages

Status: fixed. **Found by** an independent check by a model that wrote none of the product, in a real browser.

**How it showed.** The autumn's repeated hour was always the first, unsaid. One case's complaint stood over the next, and a reload lost the case. Two ids on one line of "Leave out" left nobody out.

**Cause.** `new Date` picks one of two meanings, and moves a time that has none. The form and the file chooser each cleared only their own message. The report's warning of an unmatched id was in small grey print.

**Fix.** A repeated time needs a choice, and a skipped one is refused. Any new case clears every message. The tab keeps the form, and a reload asks again. Warnings stand out, and a line with a comma that matches nobody is told to be split. A name may hold a comma, so the page does not split it.

**Cost.** A reload works the case out again, and leaves another audit line.

**Tests.** `ArchiveBrowserTest.aTimeThatTheClocksSkippedOrRepeatedIsNotGuessed` and `anExclusionThatMatchesNobodyIsAWarningAndNoMessageOutlastsItsCase`.
