# Fix times across groups

**Problem.** A group knows only the [times](fix-times-in-the-log.md) of its own ticks and copies. Four tests that were expected to fail showed wrong answers at its edges. No option was timed: none touches a batch without times, or one that is all accepted.

## A repeat with no tick

| Option | Against it |
| --- | --- |
| Copy each vehicle's times to the new group | A lost generation gives nothing, and the copies' formats would change |
| The leader says `unknown` for whatever may lie before its first tick | A gateway repeats such a batch for over a second, and holds up its other fixes. It is also needless where the old shards still answer. |
| **The gateway sends the refused fixes to the last tick of the group before** | A second round trip for that request |

They go as fixes that are too old, which save nothing and are sought in every tick. So no message or format is new, the ration of conflicts holds, and a chain of generations is followed to its end. The search ends when the control group forgets that group.

We had thought that this needs the batch's greatest age. It needs only the earliest tick that could have taken the fix, which is 10 s before its time. The price is that a parked phone's stale fix is asked about too.

A successor cannot ask its predecessor. It says `expired`, as to a repeat that names such a tick, until the predecessor would have dropped the tick too.

## A fix that repeats a position with no time

| Option | Against it |
| --- | --- |
| Keep its time if it is in order, and refuse it if not | A refusal in a filled tick turns earlier conflicts into `late`, and a closed tick takes no time |
| Keep its time unjudged, as a copy's | It could replace a newer time, and a replay that lacks that one would refuse what was saved |
| The state machine calls it a conflict | Replicas would have to agree on which ticks 0.7.0 wrote |
| **The leader calls it a conflict, after the entry** | A name that it brought stays bound. Timed repeats cost a lookup. |

In ticks that were logged before format 5, or copied from another cluster, it is still accepted, since that position may be the fix itself.

## An older fix after a renewal

The lost generation may have saved a fix with any time up to 10 s after its last tick. To be sure, the new one would have to refuse every fix up to then. That adds 10 s and more to the outage, and a parked vehicle that repeats its last fix under a long `max_age_ms` would be missing from exact results until it moved.
No result would gain, since no path crosses a renewal. Asking the old generation first would help only where it has come back, and would put a round trip before each save. Neither was built.

## Late or conflict

A successor could judge a repeat's order again before it says `conflict`. But a fix that met a full tick may be out of order with one that came later, so that one's answer would change instead.
Calling every timed fix in a full tick `late` would be stable, but 0.7.0 promises `conflict` for a batch's other fixes. Only the refusals themselves settle it.
