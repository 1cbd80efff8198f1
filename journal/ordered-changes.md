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
| `DELETE` with `as_of` finds no query, and so no feed | Its row has no floor to raise | A floor for all feeds |
| Each ride has a feed of its own | Floors would fill the heap | Past 10,000 feeds, those over an hour old join the floor for all |

We took out each of the first four in turn. The random histories below then failed, at seeds 1, 83, 31 and 41. The histories of three records passed without any of them, so a model of one name in one feed is not enough.

## Other choices

- **An end at or below the floor that finds no query leaves no row.** Resetting a week's offsets would otherwise fill the cluster for an hour.
- **Ends have a sixteenth more room than starts.** The end of a start that did not fit must be recorded, or a copy of the start would apply later.
- **A replacement begins at once,** even with a later `from_tick`. Refusing it, as a versioned replacement is refused, would depend on when it arrived, and leaving a gap would leave a rider unwatched.
- **A restored cluster forgets no row for an hour.** An old backup's rows have had their time. Forgetting them at once would raise the floor past records that the lost cluster read after the backup.
- **A row has 64 more bits of its name's hash, and not the name.** That tells two names apart, takes 9 bytes, and keeps no name longer than its query.
- **Large requests go in parts** of at most 1,000 changes or about 256 KB. A request that must apply whole has to fit one entry, which is 3 MB of queries and names, and otherwise gets 413.

## Tests

`ChangeOrdersTest` sends any three of nine records, and then all three again, against a model that forgets nothing. After each record comes one of: nothing, an end over HTTP, forgetting, a checkpoint, a switch or a restore. That is 157,464 histories.
It also runs 4,000 random histories with two clashing names, three feeds and untimed queries, and after every step delivers every earlier change again, to the owner and to its standby.
In the simulation one client uses an id again by `as_of`, under all faults, and a planted end that ignores its time is caught.
