# A copy of a change that names no version can undo a later change

Status: open.

Known from the project's own notes. The manual promised that a delayed copy never does.

**Cause.** Two histories give the server the same bytes in the same order: a `DELETE`, another rider's `PUT`, and the first `DELETE`'s copy; or those two and a new `DELETE`. One must be ignored and the other obeyed, so no server can get both right. Refusing changes without a version would break every program that follows the manual.

**Fix.** What can be closed is. A server drops a change whose sender has hung up, or that waited out its own pause. The documented nginx makes no copies. The Java client's `request`, `follow.py`, the walkthrough and the guide to moving name a version, and the promise says that it takes one.

**Test.** `QueriesApiTest.aPlainCopyOfAnEndLeavesTheNextQuery` is expected to fail.
