# Judging an event at its last slice

**Problem.** A result's status is in its own bytes, which leave long before a large event's end. So [events that began in time ended late as `exact`](bugs/results/large-events-ended-late-as-exact.md).

| Option | Verdict |
| --- | --- |
| Only finish each event before the next begins | It leaves one late event for each event loop, and all those of slow readers. Kept as a part. |
| Mark events late within a margin of the deadline | No margin covers a reader or a pause. |
| Switch to the late encoding between two results | The subscriber acts on whole events, and would still get `exact` ones late. |
| Change the event's type in its last line | A reader that only splits lines would take it for whole. |
| **Read the clock before the last slice** | Chosen |

If the deadline has passed by then, the stream is broken off, and the resume gets the event as `late`. A stream [in pieces](events-in-pieces.md) needs no break. Its large event goes as an early piece and an empty last one, and one byte of that makes all of it late. The first slice is the short one, so the last always has that byte.

**Breaking off alone would never end.** Take a reader that needs 600 ms for an event, and begins one 400 ms before its deadline. It is broken off, reads the event again, and begins the next too late as well. So each stream remembers how long its socket took, and an event that would end late is marked so from the start.
Only the socket's time counts. Counting the wait for a turn would keep a stream late, since late writes go last.

It first allowed a quarter more than the last write, which marked about 40% `late` for a reader with 110 ms to spare. The margin now halves with each steady write, down to a twentieth, and rises to twice any change. That has only its stepped test.

If such an event proves quick, its last slice waits for the deadline, so that `late` is true too. Holding back the whole event would have been simpler, but that reader would then end each event 600 ms into the next one's time, and never catch up.

These cases were reasoned, and `LastSliceTest` plays the chosen rule on simulated time. On a real server, late `exact` events went from 369 in one run to none in two.
