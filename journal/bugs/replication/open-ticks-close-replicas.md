# With hundreds of open ticks, a healthy server closed replicas

Status: fixed.

Found by an independent check by a model that wrote none of the product. It came with [the replicas' room](../memory/log-larger-than-the-heap.md).

**How it showed.** One server of 384 MB had ticks of 100 ms, a close delay of 60 s and 40 shards. It had room for 5,760 vehicles, and 4,000 reported. After a minute five shards closed for lack of memory, and stayed leaderless.

**Cause.** The room counts 2.3 kB for each open tick of each shard, most of it a page of the index that a repeat or a read of a path needs. Admission counted only the positions. Reading found two more faults.
An open tick's list grew to make room for a batch even if that was all repeats, so a fleet that was sent twice took 31 bytes a position where 20 were charged. And a full room closed whichever replica grew next,
so one swollen shard could close all the small ones and stay open itself.

**Fix.** The account takes the open ticks' own bytes off the heap before it divides it, by the table's own figure. A list never grows past a quarter more than the shard's vehicles. A full room closes its largest replica, if that is over twice the size of the one that grows.

**Designs that lost.** Counting only the pages that exist would pass until somebody read a path from each shard. Always closing the largest picks the same shard on every server, which loses its majority; among equals, chance spreads the closures.

**Cost.** Less is admitted with a long close delay: 2,800 vehicles in the case above. Nothing changes with the default delay. A replica that is pushed out holds its heap until its next entry, or until its keeper looks.

**Test.** `MemoryAccountTest.theOpenTicksOfAnAdmittedFleetFitTheReplicasRoom` fills a real table to the limit and weighs it. `ShardMachineTest.theReplicaThatFillsTheRoomIsClosedAndNotTheSmallOneThatGrowsNext`.
