# Fix times and refusals do not cross a renewal, a resharding or a switch whole

Status: open.

Found by reading, in an independent check by a model that wrote none of the product. The tests show it in a simulated log.

**How it shows.**
- A fix that was saved before its shard's renewal is `late` when it is repeated with no tick. By reading, so is one from before the ticks that a resharding or a standby copied. A repeat that names its tick is answered rightly.
- The first fix after a renewal is compared with none, so an older one is accepted. No path crosses a renewal.
- A fix that was `late` is a `conflict` at a successor, if another has filled its tick. Neither is saved.

**Cause.** A group knows only the times of its own ticks and copies, and copies carry no refusals.

**Why it is open.** No fix was built. A lost generation cannot be asked, so the first answer should be `unknown` for a fix that may lie before the group's first tick. The group would have to know the batch's greatest age to tell that from a fix that is merely old. The third needs refusals in the copies' format.

**Tests.** Expected to fail: `FixOrderTest.aRepeatWithNoTickIsNotLateAfterARenewal` and `anOlderFixIsLateAfterARenewal`, and `ReshardedLogTest.aFixThatWasLateStaysSoAtTheNewShards`.
