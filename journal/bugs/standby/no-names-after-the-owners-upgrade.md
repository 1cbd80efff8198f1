# After its owner was upgraded in place, a standby copied no names

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** After the switch, `exact` results listed 24 to 30 of 30 cabs with no name.

**Cause.** The copier reconnected with the description of 0.6.0, which is up to a second old, so it asked for no names. That stream then stayed open.

**Fix.** `ShardReader`, which the archive uses too, asks the same server for its description again once a stream without names is open, and drops the stream if the server has them. An upgrade ends every stream, so that leaves no gap. A header in the reply would have been simpler, but 0.7.0 sends none.

**Cost.** One more request for each stream from 0.6.0.

**Test.** `HttpClusterTest.aStreamIsNotTakenFromAServerThatHasLearntNamesSinceItWasDescribed`.
