# With added servers not yet started, one crash made every result incomplete

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Servers in zones a, a and b got two more, in b and c, that had not started. When the one in b died, positions were saved, but no result was delivered.

**Cause.** `Twins` counted the unstarted servers when it decided that copies must survive a zone. The two that were left could then not copy to each other.

**Fix.** It counts only the servers that count towards the majority.

**Cost.** None.

**Test.** `TwinsTest.soDoesOneThatWillOnceItsAddedServersStart`.
