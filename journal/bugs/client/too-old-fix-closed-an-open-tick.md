# One fix that was too old made the client take an open tick for closed

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** After two of five servers were killed, 304,298 timely fixes were `LATE` and 250,830 accepted. One fix in each call of 500 was over its greatest age.

**Cause.** `Outbox` took any `LATE` for the close, and put that tick's later batches behind the outage's repeats.

**Fix.** For a batch with a greatest age, the reply's `Tailwatch-Closes-In` must say so too.

**Tests.** `SendingTest.aFixThatIsTooOldPutsNoBatchOfItsOpenTickBehindABacklog`
