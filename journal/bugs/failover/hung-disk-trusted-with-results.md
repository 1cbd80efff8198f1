# A server whose disk hung was still trusted with copies of results

Status: fixed.

**Found by.** Reading.

**How it showed.** In a test, a store whose files stood still said nothing for as long as its heap had room. Its twins would have made no other copy, though no result in those files could be read.

**Cause.** A store counted as short only by the bytes that it held.

**Fix.** It also counts as short while one move to a file has taken over 5 s.

**Cost.** After such a stall the store has a new name, so its twins copy their last minute again.

**Test.** `KeptResultsTest.aServerWhoseDiskHangsIsNotTrustedWithCopiesThoughItsHeapHasRoom`.
