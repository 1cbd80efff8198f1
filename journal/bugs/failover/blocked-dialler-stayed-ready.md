# A firewall stopped one server's connections to another, and nobody stood aside

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** Server 2's peer port did not admit server 1, while 2's connections to 1 worked. All three servers stayed ready for as long as the cut lasted. Server 1 refused the positions of the shards that 2 led as `unavailable`, and a query that needed both was `incomplete` in every tick. No data was lost.
With the cut both ways, or from 2 to 1, server 2 stood aside.

**Cause.** Each server has its own connections. Server 2's calls got replies, and `PeerWatch.answered` took any reply as proof of both directions. So 2 held 1 up although it got no beat from it, and had no far end in `Verdicts.mustStandAside`. Server 1 held 2 lost, but won the tie by its lower id.
With the cut from 2 to 1, server 1 likewise held 2 up while 2 stood aside. If 1 led the control group, 2 would keep its region.

**Fix.** Replies excuse missing beats for 1.5 s at most, counted from the last beat that ended a round trip. An overloaded server whose beats are queued is still spared: each beat that arrives, however late, starts that time again, and the silence that it has asked for comes on top.
A doubt now ends only with such a beat. Otherwise, in a large cluster, each reply would end the asking of a peer that is no neighbour, and the 1.5 s would never run out.

**Cost.** This cut is mended up to 1.5 s later than one in both directions. A peer that replies but gets no beat through for about 2 s, or 3 s under strain, is now suspected.

**Test.** `BlockedDiallerTest`, with 3 and 20 servers. Three of its four cuts fail without the fix. On three real servers, cuts from 1 to 2, 2 to 1, 0 to 1 and 1 to 0 each left two servers ready, with exact results and no position refused. Server 0 led the control group.
