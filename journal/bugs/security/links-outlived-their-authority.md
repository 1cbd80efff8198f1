# A stolen key went on working after its authority was dropped

Status: fixed. **Found by** a review of the manual, which told operators to restart.

**How it showed.** After `drop-old-authority`, a peer with an old key still called the renewed servers, and was called by them.

**Cause.** TLS checks a peer once, and links stay open for ever.

**Fix.** `PeerCertificates` closes each link whose peer no authority in `ca.pem` has signed, and one whose handshake was under way at that moment. A standby's calls to its owner had the same mistake, so `KeyFiles` revokes their sockets.
The gateway needed nothing: clients show no certificate, and requests with a server's pass were already reviewed.

**Cost.** Honest links from before the renewal have old certificates too, so each is dialled again at that step, and its open calls fail and are repeated. Clients and the archive read `ca.pem` only when they start.

**Test.** `DroppedAuthorityTest`.
