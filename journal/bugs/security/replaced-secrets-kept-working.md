# Removed secrets kept working while the tokens file was broken, blank or missing

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Every secret was replaced by hand, with one comma too many. Ten seconds later the old ones still read paths, and their streams stayed open. A missing, blank or unreadable file also changed nothing.

**Cause.** A broken text counted as an edit only if it still held one of the old secrets, and no time limit applied to a file that could not be read. Streams were reviewed on the workers that matching can fill.

**Fix.** A secret works only while it is seen, whole, in the file. It is dropped once a broken text has lacked it for a second, which leaves time for a copy to finish. If no text has been read for 3 s, or a broken one leaves no token, the server answers 503, ends its streams and is unready. That goes by the time of the last read, so a read that hangs counts. The review has a loop of its own. The parser reads bytes, so a file saved as UTF-16 is valid rather than a revocation of everything.

**Cost.** A server without its tokens file serves no client, where it went on. The file is read four times a second.

**Test.** `SecurityTest`: `secretsThatWereAllReplacedAreGoneEvenIfTheEditBrokeTheFile`, `aFileThatIsAwayForLongerThanAReplacementTakesOpensNothing` and `aServerThatCannotTellWhichTokensHoldRefusesThemEndsTheirStreamsAndIsUnready`. They replace a test that demanded the old behaviour.
