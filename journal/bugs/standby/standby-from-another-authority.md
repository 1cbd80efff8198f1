# `init --standby-of` made a standby that its owner would refuse

Status: fixed. Found by an independent check by a model that wrote none of the product, in reading the code.

**How it showed.** With no `ca.key` in the owner's folder it succeeded, and said only that clients need the new `ca.pem`.

**Cause.** It made a new authority, as for a restore. The owner's servers do not trust that one.

**Fix.** It refuses before it writes anything, and says to put the key back or to replace the owner's authority first.

**Cost.** None.

**Test.** `SwitchCommandTest.aStandbyNeedsItsOwnersAuthority`
