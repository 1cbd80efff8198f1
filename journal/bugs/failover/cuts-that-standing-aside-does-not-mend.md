# Two kinds of partial cut stopped results, although a working majority could be chosen

Status: fixed.

Found by models that tested [standing aside](two-zones-cut-apart.md). Both lasted as long as the cut, and no saved position or right answer was at stake.

## Two pairs of five servers without zones

**Cause.** One pair stood aside, as it should. If it held two replicas of a shard and the other pair had the third, that shard had no leader.

**Fix.** While one end stands aside, the replicas' messages cross the cut by way of a server that reaches both ends, and replicas that stand aside count towards a quorum.
Heartbeats and all other calls do not cross, so leases, verdicts and the majority's time rest on direct round trips as before.

That alone is not enough. The pair commits by itself for the 3 s before it stands aside, so the third replica's log is too short to be elected. And a server without a majority sent no entries.
It now does, but only while it stands aside and the group's serving voters are too few. After a second it hands the lead to one of those. It takes no positions meanwhile.

| Rejected | Why |
| --- | --- |
| Choose the side that leaves every group a majority | With five servers, either pair usually holds two replicas of some shard. |
| Carry everything across, so that nobody stands aside | One server would carry a large part of every tick, and a lease could rest on a single link. |

**Cost.** During such a cut, the bridging servers pass on the entries for the replicas beyond it. A heartbeat's report has one more field, and there are two more topics.

## Three servers that are all cut from each other

**Cause.** Each saw two at the far end and only itself at its own, so all three gave way. None then had anyone to give way to, so all returned, and so on.

**Fix.** A server whose id is below all of a far end of several waits half a second longer, and by then has nobody left to give way to.

Random sets of cuts among 4 to 12 servers, each of which kept a majority, showed more of the kind. With that fix alone 18 of 600 never settled, such as a chain of five. So also:

- A server that stands aside returns only once it reaches all who serve.
- One that stands aside still counts as a witness that another has a majority. In a ring there may be no other.
- If neither end has given way after 6 s, the ids alone decide.

Then 250 of 250 settled within 5 s, on servers that all reach each other.

**A fix that failed.** At first a server that stood aside vouched for itself, and everybody gave way to it for good.

**Cost.** A smaller end that has the lowest id stands aside half a second later. If a cut heals in part, the end that stood aside stays so, even if it is now the larger.

## On real servers

Five servers on three cores, with packets dropped by nftables. Either cut cost four ticks at its start, and none after that or when it healed.

**Tests.** `CutPairsTest`, `StandingAsideTest`, `ThreeWayCutTest` and `LivenessTest.onlyTheReplicasMessagesCrossACutAndTheyKeepTheirCaller`.
