# The largest valid request to add queries got 503, and a feed's name could be half a character

Status: fixed.

Found by an independent check, by a model that wrote none of the product. Ten thousand queries with feeds of their own and distant ids passed the size of a log entry. A name with a lone surrogate was stored as another name.

**Cause.** The test of the size gave all queries one feed and close ids, which the log writes briefly. Encoding a lone surrogate gives `?`.

**Fix.** An entry may be 128 KiB larger. Server and client refuse such a name. `openapi.yaml` also had one operation id twice, and lacked `counted` for feeds.

**Cost.** 128 KiB of buffer for each replica.

**Test.** `ControlStateTest.theLargestRequestFitsOneEntry`, `QueriesApiTest.refusesWhatWouldBeSilentlyMisread` and `ReusedIdTest.aFeedsNameThatCannotBeSentEndsNoOtherFeed`.
