# Replicas that never joined

One start of 40 new servers in three left a shard with two replicas, and `problems` was empty. A start of 100 left 34 servers unready.

A group's thread had one bounded queue, for other servers' requests and for its own next steps. While a replica opened slowly its leader's calls filled the queue, the step that weighs the answers
about a fence was dropped, and nothing asked again. Now only requests are refused. A timeout on the step would have hidden the fault, and left the same one in the elections.

We looked for every other wait that might never end.

| Wait | Now |
| --- | --- |
| Ratis closes a log under its lock, and joins a thread that may want that lock. A test hung on it. | We take that thread over, and only interrupt it. |
| A change of voters whose replica fails. While it was open, no other group on the server could feed a replica. | It is dropped when the replica no longer leads. |
| An exception from Ratis at every step, which was taken for a harmless race each time | After 5 s it is logged, and is a line in `problems`. |

The next such fault will have another cause. So `problems` also lists what is missing, whatever the reason: a server that is down or unready, and a group that lacks a replica.

## After a power cut

Three servers on two pinned cores each, with a full log of 150,000 vehicles, saved a position 8.4 s after their start. They had a majority after 2.5 s and their logs open after 4.1 s, and replaying took the rest.
Three waits on the way were removed:

- Logs are read while the server still waits for a majority.
- Replaying begins with the fence, and not at the next look.
- A replica with a shorter log counts towards the majority that misses a leader. The leader usually dies with one entry more than a follower, and such an election waited for Ratis's timer.

The machine was too busy to show their gain. By the timers they save up to 1.5 s, and the reading of the logs as well when servers start at different times.

Replaying before the fence would overlap more. It was built and taken out, since a disk that has been rolled back must apply nothing, and the tests of such disks hold us to that.

On 40 machines the links took 4 to 5 s to come up. The 156 handshakes cost the network thread only 1.2 core-seconds on a quick machine, with no part standing out. It shares two cores with the compilers, which
used 5 core-seconds in the same time. Putting off the bulk connections would save half of the handshakes, and was not worth a special case.
