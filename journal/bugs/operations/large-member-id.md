# One request with a large member id ended every server, and every restart

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** `POST /v1/members` with the id 1,000,000,000 ran all three servers out of heap, and again at each start. A host with a line break made `GET /` answer 500.

**Cause.** Ids index arrays and bit sets, and placement replayed every id below the highest. Nothing checked an id, a host, or whether an address was taken.

**Fix.** An id is at most 9,999, a host is what a URL can hold, and the ports must be free among the members. Anything else is 400. Placement replays at most 32 unused ids below each server's.
A larger id that 0.3.0 stored stays in the control state, so that its log applies as it did, but the failure detector leaves it out and nothing else sees it. `DELETE /v1/members/{id}` removes it.

**Cost.** A cluster with more than 32 retired ids in a row moves some replicas once.

**Tests.** `OperatorApiTest.addsAndRetiresMembers`, `ControlStateTest.aJoinerNeedsASmallIdAndItsOwnAddressButWhatAnEarlierReleaseAddedStays`, `LivenessTest.aHugeIdThatAnEarlierReleaseSavedIsLeftOut`, `PlacementTest.theLargestIdGetsItsShare`.
