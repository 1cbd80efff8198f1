# A restart during the restore of a rolling backup left the cluster waiting

**Found by** reading, and then shown on real servers.

**How it showed.** Three copies were taken one after another, and restored. One server was restarted before its groups had resumed. It then called its files lost, and every group asked for `accept-loss`. Nothing was lost.

**Cause.** A ledger stopped being a copy once a majority had checked it. If that majority lacked the youngest copy, the next start learned that the disk was outdated, and took it for a rolled-back volume.

**Fix.** It stays a copy until one of its replicas has been vouched for. By then its counter has leapt past all that the other copies saw.

**Cost.** A lone copy that restarts before it has resumed needs `accept-loss` again.

**Test.** `RestoreTest.aCopyThatRestartsBeforeTheRestoreHasEndedIsStillACopy`.
