# `backup` overwrote the file of `--ca`

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** A slip in `--out` replaced `ca.pem`, with exit code 0.

**Cause.** Only files under `--cluster` and `--data` were guarded.

**Fix.** It replaces only a backup or an empty file.

**Cost.** A backup whose first lines are damaged must be deleted by hand.

**Tests.** `BackupCommandTest.replacesOnlyABackup`.
