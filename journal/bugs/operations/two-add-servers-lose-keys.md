# Of two `add-server` commands at once, the refused one deleted the other's keys

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Two commands, started 0.15 s apart, both took id 3. One succeeded. The other got 409 and deleted `server-3.pem` and `.key`, and a repeat of the first wrote none, so the server could not start.
`add-server` with a founder's address also says that it has added that server. It changes nothing. No data is lost in either case.

**Cause.** The command takes no lock on the folder. Since [a refusal leaves nothing behind](add-server-took-the-majority.md), it deletes keys by id. It takes any member at the address for an earlier run's, and issues no keys for that one.

**Fix.** The command locks the folder, so a second one waits and takes the next id. A repeat issues a key that is missing, and a founder's address is refused.

**Cost.** None.

**Tests.** `MembersTest.aRepeatIssuesTheKeysThatARefusedRivalDeleted` and `aFoundersAddressIsRefused`. Both failed before the fix. `TwoAddServersTest` fails without the lock.
