# An upgrade replayed a refused change, and lost the confirmed one

Status: fixed, before any release.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Under 0.7.0 a `PUT` got 412, and the client's next one was confirmed. After an upgrade in place the refused query stood, and the confirmed one was gone.

**Cause.** [A fix](late-copy-turns-away-the-next-change.md) changed which requests count as changes, in the belief that no released log had such entries. So the entries since the last checkpoint applied differently.

**Fix.** Those verdicts depend on `Draft.rules`, as all newer ones do.

**Cost.** None.

**Test.** `ReleasedFormatsTest.aLogOfRelease070GetsItsRepliesAndReachesEachOfItsCheckpoints` replays 490 entries that 0.7.0's classes applied, and compares each reply and four checkpoints.
