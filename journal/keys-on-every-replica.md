# Keys on every replica

A shard can serve a tick only if it has each path's key, which is made from 48 positions. A leader adds 8 an epoch. A replica that starts from nothing reads all 48, for 0.6 to 1.2 core-seconds with
600,000 vehicles. So a follower began that whenever a seal was 143 ms late, in case the leader was dead. It nearly never was: the leader had stalled, or the cores were full, and the keying made the next seal late too.
In a profile of the country by day, with no fault at all, about three fifths of all keying was of that kind.

## Options

| Option | A follower's cost | Its first reply, for 600,000 vehicles | Verdict |
| --- | --- | --- | --- |
| Key when a seal is late | 0.6 to 1.2 s, at the worst moments | What is left of that | Replaced |
| Key once elected | Nothing | 820 ms | Needs a longer patience with stalls, so a crash is noticed later |
| All replicas key | 120 ms an epoch, and 56 bytes a vehicle | About 50 ms | Triples the largest cost here |
| Key from every eighth position | An eighth of that | About 50 ms | Not built. No speed is assumed, so six positions bound a score eight times less tightly than 48, and queries would probe that much further. |
| Put the keys in the log | Disk, for derived data | About 50 ms | Not built |
| **Followers copy the keys** | 7 to 10 ms an epoch, and 24 bytes a vehicle | 50 to 70 ms | Built |

The times are CPU, from `log.HandoffBenchmark` on the country by day with five regions. Replies are made in parallel.

Replicas number their slots differently, but agree on the order of vehicle ids. So the message is four bytes a path in that order, with a digest of the ids. A follower asks for it, and so a restarted one has
the present epoch's keys before it is handed its lead back, which a leader's push would not give it.

**A replica answers if it has the keys or needs only one more period for them.** That one rule also covers a change of leader. The new one asks the others, and the old one goes on keying for it. Meanwhile the new one adds
one period an epoch, needs nobody after five, and the old one lets go of its memory. Only when the old leader is dead or draining are keys made from nothing. Those are a later epoch's, and are made in the background.

## The rest of the work

| Change | Alone |
| --- | --- |
| No keying on followers | About 85 of the 240 ms that a server spent each tick on keys, seals' columns, replies and loading, in the country by day |
| Keys are not sorted. A region's paths are found by one pass, with a table of the keys' upper halves. | Nothing measurable on a leader with five regions. It is what keeps a follower's copy at 10 ms. |
| 32 paths are located for a whole period together, not 1,024 a tick at a time, and columns are read a word at a time | Keys and other work ahead: 15.1 ms a tick, from 20.3 and 17.9 in runs beside it. Runs of one build differ by as much, at different times. |
| A window's live slots are joined from blocks of 8 ticks | Replies: 11 to 12 ms a tick, from 13.5. That is within the noise too. |

A position costs its leader about 50 ns: 25 for keys, 19 for the tick's replies, and 8 for fetches. The limit is about 12: a fifth of a cache miss in the table of edges, which overlap, one decoding, and one read from the
last cache for the reply. Replies are in order of vehicle id and columns in order of slot, so each of those reads is at random. Slots that all replicas agreed on would end that, and would change the stored format.

**A wrong guess.** The sort looked like a third of keying, and its removal like a gain. The passes cost about the same.
