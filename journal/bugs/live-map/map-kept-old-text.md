# The map kept another rider's id, and misplaced its label

Status: fixed.

Found by an independent check by a model that wrote none of the product. The field and its complaint outlasted Back. "No server answers" flashed while one did. "Here at" stood beside its place, or was covered on a phone.

**Cause.** Nothing reset the field. One lost request was reported as an outage. The label was centred while it had no size, and the frame left it no room.

**Fix.** The field follows the address. A first lost request is reported only if no server gives its status. The label keeps its size while hidden, and the frame allows for it.

**Cost.** An outage is named up to 3 s later.

**Test.** `MapRecordBrowserTest.theFieldAndItsComplaintDoNotOutlastTheirRider`, `oneLostRequestIsNoOutage` and `theLabelOfTheLastPlaceIsCentredUnderIt`.
