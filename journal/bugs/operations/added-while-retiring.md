# `add-server` said "Added" of a server that was retiring

Status: fixed.

**Found by** an independent check by a model that wrote none of the product, by reading.

**How it showed.** After an interrupted `retire-server`, `add-server` for the same host would succeed, and the server would leave all the same.

**Cause.** A retiring server is still a member, so the request passed for a repeat of its addition.

**Fix.** The request is refused with 400 until the server has left. Stored entries apply as they did.

**Test.** `MembershipTest.aServerThatIsStillRetiringIsNotAddedAgain`.
