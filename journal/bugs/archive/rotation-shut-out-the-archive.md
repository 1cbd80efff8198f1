# Rotating `all` shut the archive out until the servers had the file

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** `token rotate --name all` changed the operator's folder, and the servers got `tokens.json` 480 ticks later. The archive exited after 105 ticks, and at each restart, and 56 ticks of evidence were lost. `backup --cluster` got 401 meanwhile.

**Cause.** Commands take one secret from the folder: the new `all`, which no server had. The servers would have accepted `all.old`.

**Fix.** The archive also asks with the secret that its token has replaced, for as long as the folder lists that. It [counts as refused](archive-took-an-outage-for-a-refusal.md) only if both are.

**What is left.** `backup`, `status`, `switch` and the like fail with 401 until the file is copied, and change nothing. Each would have to try a second secret. Always taking the old one is no cure, since servers may have dropped it before this folder does.

**Cost.** A running archive keeps to the old secret until that is removed, so the audit log names that token meanwhile.

**Tests.** `ArchiveCommandTest.anArchiveKeepsToTheOldSecretUntilTheServersHaveARotatedOne`, and `aBackupWorksBeforeTheServersHaveARotatedSecret`, expected to fail.

**How it ended.** While the folder lists an old secret, a command asks every server for its status with the new one, and takes the old one if any answers 401. All servers have the old secret until all have the new, so one of the two works everywhere. A retry after each 401 would have needed two tokens in every client. The test is now `commandsWorkBeforeTheServersHaveARotatedSecret`.
