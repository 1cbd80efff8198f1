# After a restore, a resume with no version passes to the id's previous rider

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it shows.** An id goes to another rider after the last backup, and the cluster is restored with `--keys-from`. That rider's subscriber resumes with `Last-Event-ID` alone.
It gets some `incomplete` events, and then the revived query's list as `exact`. Only a response header names the rider. A stream that names `added_version`, or has a phone's token, is refused.

**Cause.** The revived query covers every tick. Nothing in the backup says that its id was used again.

**Why no fix was built at first.** The restored cluster gets the same request from this subscriber as from one whose query never changed.

| Option | Against it |
| --- | --- |
| Refuse a resume with no version from a tick after the backup | Every restore ends the streams of all programs that use each id once. A browser never reconnects after a refusal, so those riders go unwatched. |
| Put the version in the event's id | Programs read that id as the tick, as the API promises |

**Fix.** We took the first option, since a rider who sees an error is better off than one who sees a stranger's list. [A stream with no version](../../streams-without-a-version.md) has the rule, and the same fault in feeds.

**Test.** `BackupCommandTest.aResumeNeverPassesToTheRiderThatARestoreRevives`.
