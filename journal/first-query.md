# A change with no version reaches only its id's first query

**Problem.** A delayed copy of a change has the same bytes as a new change. Release 0.6.0 told them apart with three guesses: whether the sender had hung up, whether the process had paused, and whether the table still showed an earlier query.
The table kept that for 120 ticks in a busy cluster. [Two forms stayed open](bugs/queries/plain-copy-undoes-a-later-change.md), and [a restore forgot every end](bugs/restores/force-forgot-recent-ends.md).

**Rule.** The cluster keeps a row for each id for an hour after its end, and one for each feed that was ended. `FirstQueryRule` reads them inside the transition, so nothing can come between the check and the change.

| A change with no version | Is refused with 428 if |
| --- | --- |
| An addition | The id has a row, or its feed was ended. Stating a query that stands succeeds, [if it is the first](bugs/queries/refused-addition-blocked-an-end.md). |
| The end of an id | Its query is not the first, or an end came before that query began |
| The end of a feed | It would end such a query, or one that was added after an earlier end of the feed |

`Pauses`, `PlainChanges`, the gateway's `ChangeOrder` and the 408 are gone. A plain change takes one trip through the log, where it took two.
The check for a hang-up did sometimes stop an end that its sender had given up on. Such an end may now apply, even after the query has been stated again: that is the same bytes as a late copy of the addition, and then the end.

## What lost

| Option | Against it |
| --- | --- |
| A version on every request | It needs no line in the fault model, but breaks every program that uses each id once |
| Keep ended queries for the hour | They are charged 200 bytes and their names, name their riders, and slow every read of their feed |
| A row for every query | A first query that stands implies its row, so storing it would cost numeric users memory for nothing |
| Count the hour in ticks | Ticks may last 100 ms, and a manual clock's have no length |
| Count it by versions, which follow the leader's clock | One leader's wrong clock would forget every row. Each entry now says whether its leader was sure of the time, and only those forget. |

## How rows are held

We measured a thousand ends a second for 70 minutes, on one thread of a machine that was busy with other work. Each ride had a UUID, an `as_of` and one of eight feeds, which left 3.8M rows.

| | Heap, bytes a row | A checkpoint's rows |
| --- | --- | --- |
| An object each, in the tree that holds the queries | 61, before an index by age | Encoded one by one |
| Encoded, up to 32 in a block (chosen) | 32, or about 4 for consecutive numbers with no name or time | Copied as they are |

The whole checkpoint was 124 MB, and took 0.3 s to write and 0.9 s to read. There is no index by age: each second a sweep passes over a 300th of the blocks, in 4 ms, so a row may stay five minutes longer.
The price is that a change encodes its block again. A named change took 45 µs in all, so that load is a tenth of a core. In a profile of a shorter run, rows were a little under half of it, and a plain numeric change took 16 µs.

**A wrong guess.** Backups first had a readable line for each row. That made the file 774 MB, and it took 21 s to write. A line now packs the rows of 128 ids, which gives 192 MB in 12 s. We did not time a restore or a first copy of that size.

## Earlier releases

Replicas come to an upgrade from different checkpoints, and those have no rows. If old entries made rows as they were replayed, two replicas would differ, and later refuse different changes.
So no row is kept before the first entry of this release. `RowUpgrade` then works them out once, from the queries and recent changes that all replicas share. It does the same for what a standby copies from 0.6.0.
It cannot know what 0.6.0 had forgotten, nor the end of a feed that has no query left. That release's backups also lack the ends that found no query, and those of feeds.

A server still gives format 1 to a reader that does not ask for rows, so a cluster of 0.6.0 can follow its successor. That one refuses the file once a query has a name or an `as_of`.

## After a restore

The backup has the rows, and none is forgotten in the restored cluster's first hour. It cannot know which ids were used after the backup. A program that uses ids again names versions, so a query that is added under `unchanged_since` in that hour cannot be ended without one.
A delayed plain addition of a query that began and ended after the backup still starts it. It has the same bytes as the request with which its owner would add a missing query.

## Tests

`FirstQueryRuleTest` judges each history five times: from a checkpoint, a backup, a standby, an upgraded state and a standby of 0.6.0. `ReleasedFormatsTest` replays a log that 0.6.0 wrote from each of its checkpoints, and compares the bytes.
On real servers, a folder, a backup and a running owner of 0.6.0 each gave all of their 3,000 queries, and the way back to 0.6.0 worked.
