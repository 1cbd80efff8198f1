# Fix times in the log

**Problem.** With `max_age_ms` a fix counts for its batch's tick, and its own time ended at the gateway. So [uploads that overtook each other](overtaken-uploads.md) moved vehicles back in `exact` results, and a batch with no tick could not be repeated.

## The rule

A vehicle's saved times never decrease with the tick. A fix that would break that is `late`, whether the other fix is in an earlier tick or a later one. An equal time passes, since senders repeat their latest fix in each tick. The shard's state machine decides, so every replica agrees.

Three real servers took 6,850 uploads of 300 phones in 50 s, 0.2 to 5 s late and with no tick. Each row is one run.

| | Saved | Moved a vehicle back | Saved ones that a repeat with no tick called `accepted`, 8 s or more later |
| --- | ---: | ---: | ---: |
| Before | 83.7% | 529 | 0 of 4,434 |
| Now | 77.2% | 0 | 4,148 of 4,148 |
| Now, with a server killed, and all restarted before the repeats | 77.8% | 0 | 4,380 of 4,380 |
| Now, for 95 s, with a switch to a standby after 58 s | 76.6% | 0 | 8,795 of 8,795 |

The model had said 76.9%. But for the switch, every repeat with its tick got its first outcome. The CPU that times take was not measured.

A time is stored as it was stated. Clamped to its arrival, an overtaken fix from a clock that is ahead would look newer. The gateway takes a time at most 10 s after its tick, so one wrong fix silences its vehicle for about that long.

## What a replica keeps

| Option | Against it |
| --- | --- |
| Each vehicle's newest time alone | It cannot place a fix between two ticks, know a repeat, or be copied tick by tick |
| Every time on the heap | 4 bytes for each of 240 ticks is more than twice what a vehicle is charged |
| **Open ticks in maps, sealed ones as columns in the scratch, and each vehicle's newest sealed time on the heap** | Sealing a tick walks its times |

No verdict reads a column, so none waits for the disk. A timed vehicle is charged 100 bytes, a quarter of a vehicle's room, and [every vehicle](bugs/memory/timed-fixes-stopped-a-shard.md) 32 more for each tick of close delay beyond the first. The log takes under 2 bytes more a fix, and the scratch 4.
Batches without times travel and are logged apart from those with, in the same bytes as before.

## A replay must refuse the same fixes

A checkpoint is a mark in the log, and a replay from it lacks the expired ticks. It would save a fix that was refused because of one of those.

| Option | Against it |
| --- | --- |
| Put each vehicle's newest expired time in the checkpoint | It keeps every id on disk for longer than promised. It is also exact only while all saved times are in order, and copies from another cluster need not be: the replay would refuse what was saved. |
| Compare only within a fixed number of ticks | It still needs those times, and ties the format to the retention |
| **Put the refusals whose cause has expired in the checkpoint** | |

A replay has fewer fixes, so it never refuses more. With those refusals it never refuses fewer. They are those of about `max_age_ms` of ticks. `ReplicaTimesTest` restores a replica after every entry, and compares its replies.

## Repeats

The first guess was that a refusal needs no memory, since its cause stays. But a newer fix may then fill the tick, and the repeat would be a `conflict`, or `accepted` if the vehicle stood still. Judging the order before the conflict flips the other way, once a later fix is saved.
So each tick keeps, for a vehicle, the newest time that it refused as too old and the oldest that it refused as too new. Those stop changing when the tick is filled. The checkpoint's refusals are the same bounds.

A fix with no tick that is refused is then sought in all ticks, by its leader and off the loop, since that changes nothing and reads columns. The same time with another place is a `conflict`. Calling it `late` would let a sender guess the place without spending its ration.
A tick keeps one time for a vehicle, so [the same place at another time](bugs/inputs/accepted-fix-lost-its-time.md) is a `conflict` too.
A repeat that names a tick is judged for that tick alone, so that `accepted` still says where it is.

## Reshardings and standbys

Copies carry their times and are not judged. A standby asks for them with `Accept`, because 0.7.0 refuses a parameter that it does not know, and a header holds when the owner changes its release.

A new shard takes positions for its first tick before the last old ones are copied. A timed fix would then be judged against too little, so it waits at the leader until the copies are in, which no seal precedes anyway. After 1.8 s it is `unavailable`.

## What is left

- After a new generation of a lost shard, or an upgrade from 0.7.0, a vehicle's first fix is compared with none. [Fix times across groups](fix-times-across-groups.md) has that, and the search for a repeat in earlier groups.
- Refusals are not copied. So at a successor, a repeat for one of the old cluster's ticks is `conflict` where it was `late`, if another fix has filled that tick. That was 150 of about 11,500 repeats. Neither is saved.
- A position without a time, or without `max_age_ms`, is compared with none.
- What `partial=true` reads from a lost generation's files, beyond the first 64 MB of its log, is replayed from a later start, and may have a fix that was refused.
