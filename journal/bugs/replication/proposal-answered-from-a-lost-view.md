# A starting server could answer a change from a lost control state

Status: fixed.

**Found by.** Reading. It has been shown only on simulated voters.

**How it showed.** After a restore, a server starts and sends a change before it has any view, so the leader has nothing to object to. It then takes its first view from a voter that was not restored. If that state's version is the higher, as after a clock that was ahead, the server takes the change for shown. It gives out the lost version and lists the lost queries, without a change that it has just acknowledged.

**Cause.** A proposal waited only for a version, which says nothing across two histories. A snapshot also named no place in the log, so one voter's word could cover another's state.

**Fix.** The leader's reply names its term, and the proposal waits until the view has got there too. A view gets to a term only by way of a voter that would have told it that it is undone.
A snapshot names its place, and a voter gives none to a view that it knows to be undone.

**Cost.** A few bytes in three messages between servers.

**Test.** `UnrestoredVoterTest`.
