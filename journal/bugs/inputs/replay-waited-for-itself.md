# replay waited for ticks that only its own close would admit

Status: fixed.

Found by an independent check, by a model that wrote none of the product. With a long window and a small heap it stood for two minutes, and failed without a cause.

**Cause.** It closed no tick of a stride until all twelve were stored. A cluster whose room for open ticks is full stores only the next few.

**Fix.** After 250 ms it closes the ticks at the stride's start that are stored. A failure now quotes the cluster's problems. A fleet that does not fit at all still takes two minutes to fail.

**Test.** `ReplayTest`.
