# `backup` stopped at one server's refusal

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** It failed while its first server lacked the token, or was a standby's.

**Cause.** The refusal was thrown from inside the loop over the servers.

**Fix.** It asks every server, and fails at once only if all refuse.

**Cost.** With a wrong token and a server down, it takes 10 s to fail.

**Tests.** `BackupCommandTest.oneAddressThatRefusesOrIsAnothersStopsNoBackup`.
