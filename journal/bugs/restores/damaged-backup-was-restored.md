# A backup with a flipped bit restored another rider

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** Rider 4242 came back as 4243.

**Cause.** The last line only counted lines.

**Fix.** Backups and `restore.jsonl` have format 2, with a checksum. The reader writes each line's values again to take it, so line ends and layout do not count. All of a backup is checked before anything is written. Servers still give format 1, which a standby of 0.5.0 reads.

**Cost.** Each line is read into a tree first, by a standby too; not measured. A backup cannot be edited, nor restored by 0.5.0.

**Tests.** `BackupTest.everyFlippedBitIsRefused` and `otherLineEndsAByteOrderMarkAndAnotherLayoutAreNoDamage`.
