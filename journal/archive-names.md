# Names in the archive

**Problem.** Vehicles and queries now have names, and the cluster forgets a name minutes after its last position. An incident is looked into days later, and must say who the follower was.

| Option | Against it |
| --- | --- |
| One table of names for the folder | It never expires, or needs a count of references. Copying an incident's files would need it too. |
| A series of names beside each shard's | A crash can leave a tick without its names, and two files must expire together |
| A frame of its own before a tick's | Readers take every frame but the queries' for positions, and a part has only one frame |
| **A fifth column in a tick's frame** | Each file repeats every name |

The column has the vehicles whose name differs from that of their last position in the file. A frame without news has no column, so numeric fleets write the bytes that they did, and the frames of earlier formats need no other reader.

`incident` names a match by its latest position. Two names with one number are two features in `paths.geojson`. A stranger with the number of the rider's name is not the rider, and one with the number of an excluded name makes the result `incomplete`, as in the cluster.
So does a number that passes to another name within a window, which a shard's renewal allows.

**A trap.** `CheckedJson` asked for a checksum only in the newest format. Raising the format to 6 would have let a damaged file of format 5 pass as one from before checksums.

**Tests.** `NamesTest` and `ArchiveCommandTest`.
