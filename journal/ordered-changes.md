# The cluster orders an id's changes by their time

**Problem.** Kafka delivers records again, and out of order across producers. The rides sink kept its own marks in a topic to stop an old start from reviving a ride. Those marks and the cluster's table could disagree,
after [an end over HTTP](bugs/kafka/kafka-redelivery-after-an-end-over-http.md), [a forgotten ride](bugs/kafka/kafka-forgotten-rides.md) or a restore. Each fix was a special case in the connector.

**Rule.** A change carries its own time, `as_of`, and the id's [row](first-query.md) keeps the newest. A start applies only if it is newer than the row, and an end if it is no older.
Forgetting a row raises its feed's *floor* to the row's time, and no start at or below the floor applies. So every change that the cluster has answered stays covered by a row or a floor, and no copy of it can ever have an effect.

## What one row for each id does not cover

| Case | What would go wrong | What is kept |
| --- | --- | --- |
| A start is refused, since another name or feed holds the id | Once the holder has gone, a copy would apply, though its end was refused too. Noting it on the holder's row would turn away the holder's own end. | A further row for that name and feed |
| An id passes to another feed | Forgetting the row would raise only the new feed's floor | The old feed's time moves to a further row |
| A query with no time follows an ordered end | A copy of that end ties with the row, and would end it | The row says that its time is an end's |
| The same, once that end has been forgotten | Nothing shows that the end is a copy | An end at or below the floor leaves a query that has no time |
| `DELETE` with `as_of` finds no query, and so no feed | Its row has no floor to raise | The row for a day, and then a floor for all feeds |
| Each ride has a feed of its own | Floors would fill the heap | Past 10,000 feeds, those over an hour old join the floor for all |

We took out each of the first four in turn. The random histories below then failed, at seeds 1, 83, 31 and 41. The histories of three records passed without any of them, so a model of one name in one feed is not enough.

## Other choices

- **An end at or below the floor that finds no query leaves no row.** Resetting a week's offsets would otherwise fill the cluster for an hour.
- **Ends have a sixteenth more room than starts.** The end of a start that did not fit must be recorded, or a copy of the start would apply later.
- **A replacement begins at once,** even with a later `from_tick`. Refusing it, as a versioned replacement is refused, would depend on when it arrived, and leaving a gap would leave a rider unwatched.
- **A restored cluster forgets no row for an hour.** An old backup's rows have had their time. Forgetting them at once would raise the floor past records that the lost cluster read after the backup.
- **A row has 64 more bits of its name's hash, and not the name.** That tells two names apart, takes 9 bytes, and keeps no name longer than its query.
- **Large requests go in parts** of at most 1,000 changes or about 256 KB. A request that must apply whole has to fit one entry, which is 3 MB of queries and names, and otherwise gets 413.

## Changes that have no time

At first such a change counted as made at the row's old time, so [an older start undid it](bugs/queries/older-start-revived-after-an-end-without-a-time.md). Now it counts as made when the cluster applied it, for an hour.

| Option | Against it |
| --- | --- |
| Date it by the version that it names | That may have been read long before, as when it is the query's `added_version`. A plain change has none. |
| Allow for clocks by dating it a second earlier | A request that a pause holds for less then undoes it unseen. With no allowance a slow clock gets a 412, which it sees. A time in whole seconds stands for its whole second. |
| Put the time in the id's own row | Forgetting that raises a floor. Every plain end would, and one that finds no query, even a watcher's, would raise that of all feeds. |
| A new field of the row | It changes the query file, which 0.7.0 must still read on the way back |
| **A further row, under the feed `.`, which no query can have** | It raises no floor, and 0.7.0 takes it for another feed's. An addition needs none, since its version is a time. A feed's end is dated in the feed's row. |

`MixedChangesTest` makes any three changes with a version, a time, both or neither, holds up any of them, and then delivers all again. It found two histories that reasoning had missed.
An older start with the standing query's body gave it that older time, and so let in a second older start. The addition's time is now kept, unless the start has [one reserved partition](bugs/queries/queued-change-undid-a-put.md): the rides sink's upgrade needs the ride's own order, since a lagging sink adds a query after its ride's end.
The other stays. A plain end of an id that has already ended [is taken for a late copy](bugs/queries/late-copy-turns-away-the-next-change.md), and cancels no addition that was given up.

## Tests

`ChangeOrdersTest` sends any three of nine records, and then all three again, against a model that forgets nothing. After each record comes one of: nothing, an end over HTTP, forgetting, a checkpoint, a switch or a restore. That is 157,464 histories.
It also runs 4,000 random histories with two clashing names, three feeds and untimed queries, and after every step delivers every earlier change again, to the owner and to its standby.
In the simulation one client uses an id again by `as_of`, under all faults, and a planted end that ignores its time is caught.
