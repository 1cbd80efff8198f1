# The manual against the brief

> **Partly overturned.** Force and `carry.late.ms` are gone: see [no-force](no-force.md) and [kafka-without-state](kafka-without-state.md).

An independent check by a model that wrote none of the product compared the manual of 0.5.0 with the customer's brief, and with itself. It listed 18 places where the manual promised less, and 20 where two documents disagreed.

## Where the manual promised less

| The limit | Outcome |
| --- | --- |
| A position may be accepted just after the close, or be `late` if its server failed | The brief holds. The first arrived before the close, and counts in that tick. The second was never acknowledged, and its repeat arrived after the close. |
| An `unknown` position may count | No fix is possible. Saving and replying are two steps, and a fault can come between them in either order. Replying first would lose acknowledged data. A repeat gives the truth. |
| A crash is survived only by three servers with honest disks | No fix is possible. One of two cannot tell the other's crash from a cut, and the brief makes it refuse then. |
| Positions are kept for four minutes | They are kept while any result needs them, and the [archive](archive.md) keeps them longer. For an old generation's, see [its entry](bugs/replication/renewal-strands-saved-positions.md). |
| The Kafka sink skipped records | [Fixed](bugs/kafka/kafka-skipped-records.md) |
| `carry.late.ms` moves positions | [Its entry](bugs/kafka/kafka-carried-is-exact.md) |
| Two owners after force | Fixed by a lease. For what force can lose, see [its entry](bugs/standby/force-loses-what-was-not-copied.md). |
| Disks that go back together | [No fix is possible](bugs/replication/disks-that-go-back-together.md) |
| A standby dropped positions off its map | [Fixed](bugs/standby/shorter-edge-dropped-positions.md) |
| Only `exact` and `late` results are the exact top k | The brief holds. Its fourth promise allows results that are marked stale. To mend a stale tick later would repeat it, which its third forbids. |
| A resume over 60 ticks back is `incomplete` | The brief holds: each tick still has one result, rightly marked. Some bound is needed, and `incident` computes older ones. |
| An ended query is forgotten after 120 ticks | Some bound is needed. The subscriber is told, by a 404 or `partial`. |
| Kafka may repeat results, or lack a ride's last | The second is [fixed](bugs/kafka/kafka-forgotten-rides.md). Without Kafka's transactions no source can write a record and its offset in one step. `only.changes` is off by default. |
| A delayed change can undo a later one, and a restore lacks newer queries | The first is [fixed wherever the cluster can know](bugs/queries/plain-copy-undoes-a-later-change.md). A backup cannot hold what came after it; a standby does. |
| Lateness is judged at the write | [No fix is possible](bugs/clocks/frozen-machine-writes-late-as-exact.md) on the server |
| Results stay `exact` when the sender stalls | The brief holds: they are exact over what was acknowledged. No server can tell a stalled sender from silent vehicles. Each result gives the silent ticks of its rider and matches. |
| A cut-off server refuses only after 2 s, or after a suspend later | A cut shows only as silence, which takes time. Meanwhile that server can acknowledge nothing without a second replica. |
| Positions are saved for 30 ticks without the control voters | The brief holds, since that takes a majority of servers. The manual had put two cases in one row. |

## Where documents disagreed

| Subject | What is true |
| --- | --- |
| Most servers away | Positions are refused within 2 s |
| A list when shards are missing | [Its entry](bugs/results/empty-list-without-shard-and-region.md) |
| Lost results on the manual clock | Both. A subscriber can wait for the last 60 ticks, and 100 are computed again. |
| A lossy server in `problems` | [Its entry](bugs/failover/lossy-server-keeps-its-work.md) |
| Who learns places | The privacy page: [results](bugs/security/results-locate-strangers.md) and [guesses](bugs/security/guessing-a-place.md) tell too, and no fix is possible |
| Suspends, and whether `exact` means written or delivered | Written. A server cannot know when bytes arrive. The Java client judges by arrival. |
| A passed `until_tick` | `openapi.yaml`. The changelog's line is of an older release. |
| Feed names | 128 bytes |
| 408 | It means that the sender had hung up. A slow upload is 429. |
| How long positions stay | 225 ticks at least, and they go in spans of 16. Files on disk go within five minutes. |
| The close | A position must arrive by it, and need not be saved by it |
| Trails after a restore or force | Three windows |
| A planned switch | [Its entry](bugs/standby/successor-lacks-earlier-ticks.md) |
| Old data folders | They open, and the changelog's tables name the steps that some need |
| Two of five lost | They recover if the cluster was healthy. For the rest see [a power cut](bugs/replication/majority-waits-after-a-power-cut.md) and [a pause](bugs/replication/pause-then-death-stops-a-majority.md). |
| A feed's `positions` | `openapi.yaml` |
| Exports at once | Four are sent, and 32 may wait |
| Unknown parameters | Those that only get past caches are allowed |
| `detail` | An `unavailable` position has it too |

These were settled by reading the code, and the manual now says the same in each place.
