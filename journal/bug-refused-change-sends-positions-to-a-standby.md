# A refused change sends the Java client's positions to a hung standby

Status: open. Found by an independent check by a model that wrote none of the product.

**How it shows.** An owner and its enlisted standby have one server each, and the standby hangs. A client that also changes queries had all positions of up to 6 ticks in 20 `late`.

**Cause,** by reading. The owner's refusal of a change makes the client suspect it for positions too. [Separate connections](bug-held-changes-made-positions-late.md) did not cover that.

**To try.** Keep suspicion and reply times apart for positions.

**Test.** None yet.
