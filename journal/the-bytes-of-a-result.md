# The bytes of a result

## The count

At the peak with a zone lost, each server sent 81 MB a tick and wrote 68. Sending, the kernel and the tunnel took 24% of the cores, and matching 27%. So on those machines a byte costs about 12 ns, at its two ends together.

The bytes are from counters on the small rig, for k = 10 and ids of 63 bits. Lists are scaled to ten servers. The time is from a profile of one of the ten in calm ticks, scaled by matching's 6.7 µs for 62% of Java's samples, which is rough.

| For each result | Sent, bytes | Written | Java, µs | The least, and why |
| --- | ---: | ---: | ---: | --- |
| The gateway lists its feeds' queries | | | 0.19 | Nearly none: few change |
| It sends that list to every region | 36, **now 1 to 6** | | 0.04 | The same |
| The record is put into a part, with 13 bytes of table | | | 0.07 | One copy in memory |
| The part goes to its holder | 148 | | | 135, for promise 3 |
| It goes again if that is slow | 9 | | | None |
| Both holders move it to files | | 296 | Not seen | 270, unless they had 3 GB more memory |
| Regions pick it out for its gateway | 122 | | 0.23 | 41: only a gateway in the finder's zone cannot hold the copy |
| The gateway looks it up, and packs its event | | | 0.39 | Two cache misses |
| It goes to the subscriber | 132 | | 0.05 | 132, in the client's format |
| **All** | **447, now 415** | **296** | **1.0** | **About 310 sent** |

So the network takes about 5 µs of a result's 16 there, and Java's own passes about one. A healthy tick sent under one and a half times the least. **The waste was in the bad ticks,** which could least afford it.

## What was removed

Most figures are from the rig's counters, for all servers together. The rig's share on time differs too much from run to run to show any of these by itself, and its total CPU is its cores.

| Waste | Change | Before | After |
| --- | --- | ---: | ---: |
| The list went to every region in every tick | Stores keep it. A gateway sends what was added, and a new list when a sixteenth has changed. | 4.1 to 5.0 MB a tick | 0.8 to 1.2 |
| The roll call sent the open queries to every server | It names the list, unless few are open | 1.0 to 1.3 MB a tick | 0.1 to 0.5 |
| A region that had found little was next asked for all that it had, by every gateway | Gone, with the reason for it | Replies up to 3.8 times the copies | 0.9 |
| Each result that was given up was a record of 27 bytes, all in the last part | Over a quarter of a search are left out, and the gateway makes them up | 12.6 MB copied with 18% on time | 7.2 with 19% |
| The gateway made two objects for each missing result, at its last moment | It writes the 12 bytes | 74, 90 and 81 ns in a loop | 27, 27 and 23 |
| Stores made each list's filter again, partly on the loop that sends the copies | It is copied | 2.5% of Java's samples on the ten | Not measured again at that load |
| A copy that took 120 ms was sent again, and on the ten machines most last ones took 100 to 250 | It waits three times the usual, up to 500 ms, while its holder is heard from | A quarter of the copies' bytes, on links of 130 Mbit/s | A tenth, in one run each |

**What it costs.** A search that leaves results out proves no rider absent, so that tick's `no_path` results are `incomplete`. That is why a few are still sent, and those of another team's share.

## Repairs in spare time

**The largest waste is still there.** After a loss each store copies a minute of results again at 30 MB a second, just as the heirs are cold. On the rig that was 100 to 134 MB a tick for about eight ticks, four times the ticks' own copies.

A patch (`benchmarks/paced-repairs.patch`) keeps that pace while a quarter of a tick is spare, and goes down to a tenth of it with none. Spare is what was left at the gateways' [last moment](the-last-moment.md) when a tick had come whole.
It sent 10 to 14 MB a tick. Its gain in results was not shown: with it and the standing list, three seeds had 49%, 30% and 73% on time, against 58%, 52% and 35%.

It is out because it weakens promise 3. Under overload the results from before a loss would keep one copy, some until they expire, and a second loss in that minute would lose them. The promise allows that only within a few seconds.

## Not built

| Idea | Saves of 415 bytes | Why not |
| --- | ---: | --- |
| The gateway that wants a result holds its copy | 81, or 57 with a zone lost | Each cut becomes a part for every gateway, and each of those needs a reply to all the others, since only all parts prove a rider absent. It is the largest gain left: about 6% of the CPU on those machines. |
| Ids in 8 bytes, and silences in bits | 35 | The gateway would recode what it now copies |
| Only the changes since the last tick's result | 75 | Two more lookups and a decoding at each end, and a copy must stand alone |
| The holder makes the table itself | 13 | One more pass on the holder. Making it only when it is read would slow the resumes after a loss. |
| No files | None sent | They take no time that shows, and 3 GB of memory would |
