# One room for events

**Problem.** [Admitted feeds with long names](bugs/memory/feeds-with-long-names-exhausted-the-heap.md) ended servers. A match is charged 42 bytes for its delivery. With the longest name it takes over 3,000 as JSON, and three times that while it is encoded.

| Option | Verdict |
| --- | --- |
| Charge each query for the longest names | A query with k = 10 would cost 90 kB more, against about 4. Names also come after their queries were admitted. |
| Give the present's batches turns, as resumes have | A batch has all of a tick's feeds, so it would still be made at once. Its size is a guess while the cache of names is empty. |
| Encode slice by slice | Each subscriber would encode for itself, on its event loop. |
| Wait for more room while holding a draft | Two groups can wait for each other. |
| **Grant bytes to each group of events, and let it grow or start again** | Chosen |

A group claims its likely bytes in the `EncodingRoom`, a sixth of the heap. It asks for more before each step that could take them: a round of names at their longest, the copy of its names, and its encoding. If it gets none it drops its drafts and waits again at the front, with the size that it has learnt.
One that is too large is halved, by streams and then by ticks, and a single event that would never fit is refused. While there is room, the only new work is a lock and, for JSON, one pass over the names.

Claims of up to a sixteenth of the room have a quarter of it besides, so riders pass large feeds. An event that is over the room by itself goes when it is nearly alone, and then takes up to three eighths of the heap. Within that, one of over half of the room [goes beside its feed's last](bugs/memory/slow-reader-holds-the-room.md).

**A wrong guess.** The first version reckoned three bytes of JSON for each byte of UTF-8, where three-byte characters take two. Each 48 MB event then seemed to fill the room of a 600 MB server by itself. It delivered 2.3 GB in 30 s, and 5.0 GB with the true count. The unbounded code delivered 5.4 and 2.1 GB in two runs that it survived, on a shared machine.

**Not counted.** An event that several streams hold, and that becomes late, is encoded a second time outside the room.

Only these one-run figures were measured. The city was not run again.
