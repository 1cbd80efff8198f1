# A firewall stops one server's connections to another, and nobody stands aside

Status: open.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** Server 2's peer port did not admit server 1, while 2's connections to 1 worked. All three servers stayed ready for as long as the cut lasted. Server 1 refused the positions of the shards that 2 led as `unavailable`, and a query that needed both was `incomplete` in every tick. No data was lost.
With the cut both ways, or from 2 to 1, server 2 stood aside.

**Cause.** Each server has its own connections. Server 2's calls get replies, and `PeerWatch.answered` takes any reply as proof of both directions. So 2 holds 1 up although it gets no beat from it, and has no far end in `Verdicts.mustStandAside`. Server 1 holds 2 lost, but wins the tie by its lower id.

**Not tried.** A reply proves only the caller's own links. `answered` could excuse missing beats for `PATIENCE` at most. Or a peer could count as a far end once its report, relayed by a witness, has missed this server for longer than `GIVING_WAY`. Either must spare an overloaded server whose beats are queued.

**A lead.** Twice, on starved cores, results stayed `incomplete` with the cut from 2 to 1, although 2 stood aside. Server 1 may have led the control group, and still held 2 up for the same reason.

**Test.** `BlockedDiallerTest.oneStandsAsideIfTheBlockedServerHasTheLowerId`, expected to fail. It steps the failure detectors, and gives them the replies itself. The same cut from the higher id passes.
