# `backup --data` crashed on a young cluster that had added a server

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** Before the control log's first checkpoint, it ended with `NoSuchElementException`, and wrote nothing.

**Cause.** The log does not name the founders, so it was replayed with no members. Adding one looks at the first.

**Fix.** The replay begins with a stand-in. It also no longer takes a founder that has come to follow its successor for a cluster that began as a standby.

**Cost.** None.

**Tests.** `MembersTest.aYoungClusterThatHasAddedAServerIsBackedUpFromItsFolders` and `StoppedControlTest`.
