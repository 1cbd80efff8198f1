# A stream from before a ride's start skipped to its last replacement

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** A query was replaced by one with the same rider. A stream with no version, from the tick before the first one began, started at the replacement. Eight results were skipped with no error.

**Cause.** A tick that no query of the id had was taken to mean the newest.

**Fix.** It means the next query to have a tick. If several riders have had the id, the request is refused as before.

**Test.** `ManualStreamsTest.aStreamFromBeforeARidersFirstQuerySkipsNoneOfItsTicks`.
