# A server whose saved log does not fit its heap could not start

Status: fixed.

Found by an independent check by a model that wrote none of the product. Servers that [open ticks had run out of heap](open-ticks-before-the-first.md) died again after a restart. Admission now stops that load, but a log that is already saved does the same to a heap that was made smaller.

**How it shows.** One server on the manual clock, with `-Xmx6g`, accepts six open ticks of a million vehicles. Restarted with `-Xmx96m`, which is enough for an empty log, it ends within seconds with `OutOfMemoryError`. The saved positions are out of reach until the heap is raised.

**Cause.** The memory account limits what is admitted. Replaying the log puts what was admitted earlier back on the heap, without asking for room.

**Fix.** A server's replicas share a `ReplicaRoom`, which is all that the collector and the buffers leave. A machine weighs its table around each batch. If the room is
exceeded it closes itself for good: it serves nothing, offers no checkpoint, and fails every later entry. The replica is opened again every 10 s, as after any failure, but this one
never counts against its files. `problems` names the shard and the heap. A replica that is being tried again stops an eighth short, so that it closes none that fits. The
account takes a fleet's excess over what it would admit out of the region's room, which had a floor that assumed an admitted fleet.

**Designs that lost.** Waiting inside `apply` holds the lock that closing the replica needs. Skipping entries while still voting would let the log grow without end, and
keep a leader that can answer nothing. Serving from open ticks in scratch files is a second store, for a case that one flag mends.

**Cost.** A shard that fits on no majority serves nothing until a heap is raised. Each try replays the log as far as it fits.

**Later.** A replica's checkpoint is weighed before it is read, and one of over a quarter of the heap closes the replica in the same way. `LargeCheckpointTest` shows that. The queries were [mended too](queries-larger-than-the-heap.md).

**Test.** `SmallerHeapTest`, which also finds every position after the heap is raised again. `ShardMachineTest.aReplicaWithoutRoomServesAndForgetsNothingAndLeavesTheRoomToTheOthers`
and `aCheckpointThatDoesNotFitIsNotServedInPart`. `MemoryAccountTest.aFleetThatWasAdmittedUnderALargerHeapTakesItsRoomFromTheRegion`.
