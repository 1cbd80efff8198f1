# Which server holds a result's second copy

> **Partly overturned.** Repairs and second tries now yield to overload: see [the-bytes-of-a-result](the-bytes-of-a-result.md).

[Copy first](copy-first.md) put each result on the next server that was up. Three things were wrong with that.

| Fault | How it showed |
| --- | --- |
| A store dropped copies without a word | A server started with 25 MB free and had room 8 s later. Its budget stayed at 2.5 MB. When its neighbour was killed a minute after, a tenth of the delivered results were gone. |
| The next server may be in the same zone | By reading |
| A slow twin cost 40 ms in every tick | By reading. Nothing remembered it. |

## A store that cannot keep its copies

The budget is now read from the disk at each move. That mends the case but not the kind, since a disk can stay full.

| Option | Verdict |
| --- | --- |
| Refuse a copy that does not fit | It fits when it comes, and is pushed out later |
| Tell the twin of each drop | With a full disk something is dropped in every tick, so about a tick's results always have one copy |
| **Say beforehand that this store does not count** | Built. At three quarters of its room, others stop choosing it and copy again what it holds. It returns 60 ticks later under a new name. |

The first two were reasoned, not run. A server that is stopping or retiring says the same, so its results are on two others before it goes.

A stepped test with a small heap then failed: repairs came in faster than they were moved to files, the heap filled, and the receiver called itself short of room, which would have
spread. A repair is now acknowledged only when the last part has been moved, and a sender counts what is still on its way.

## Zones

"The next server in another zone" sends a whole zone's copies to one server if ids run zone by zone. So the servers stand in a ring by zone, and each takes the one that is as far on
as the largest zone is long. Each is then the twin of exactly one. A zone that is cut off makes no copy inside itself, and so delivers nothing that would be lost with it.

## A slow twin

Sending every part to two twins would hide a slow one wholly, for twice the bytes on the critical path. That was not built. A part goes to another server, in a third zone, after three times the
usual wait, and a twin that is overtaken is avoided for 10 s. In the stepped test a twin that is 100 ms slow costs one tick 10 ms and the next nothing.

The first version capped that wait at 40 ms and repaired for any twin that was suspected, as before. Forty stores in one process, on a machine with three times more work than cores, then sent 70% more parts than they had
in one run. In another they allocated eight times the usual bytes on their links. Both remedies added to the load that caused them. The cap is now 120 ms, and a repair waits until the twin is lost. That overload was not repeated afterwards.
