# On Kubernetes, a backup of over 1 MiB could not be restored

Status: fixed. **Found by** a review of the manual, which stated the limit.

**Cause.** A server looked for `restore.jsonl` only beside `config.json`, and the chart makes that folder from a Secret.

**Fix.** The chart mounts the claim `restoreClaim`, and names its file with `--restore-file`. Looking in the graph folder would need no option. But clusters share that, and a restored one deletes the file that it finds.

**Cost.** The pods keep the claim until they are restarted without it.

**Test.** `BackupCommandTest.theFileToRestoreMayBeOnAnotherVolume`.
