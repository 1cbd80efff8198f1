# A server that kept only its neighbours accepted work for over 3 s

Status: fixed.

Found by an independent check by a model that wrote none of the product. One of 40 servers lost over half of its links, but none to its six neighbours. It was ready for 3.3 s, where 2 are promised.

**Cause.** The lease takes the neighbours' word for other peers. A server asked those itself only in turn, one each 200 ms in order of id, and learnt nothing of the others from one broken link.

**Fix.** It asks every peer at once when it loses one that nobody else misses, or hears that one misses it. Turns go in a random order, so a cut of half the links is met within a few, at one end or the other.

A lease from direct round trips alone would be certain, but needs beats in proportion to the cluster's size. So the bound is a likelihood: with no other traffic, about ten tries a second each find such a cut half of the time.

**Cost.** One more round of heartbeats from a server that finds a broken link, twice a second at most.

**Test.** `FailureDetectorTest.aServerThatKeepsOnlyAMinorityOfItsLinksLosesItsMajorityWithinTwoSeconds`.
