# One reader for a fix, and one judge of an id

**The problem.** HTTP and CSV shared `PositionFields`, the gateway alone read times, and the Kafka sink had a reader of its own. Of six fixes sent both ways, five got different verdicts. Each earlier fix had mended one door, for the input that was shown.

## Where a fix is judged

| Option | Verdict |
| --- | --- |
| The sink sends every field on, and the server judges | Rejected. Edges go in the binary form, which has no fields and takes a tenth of JSON's CPU. The client's `Fix` would need open fields. |
| Copy the gateway's checks into the sink | Rejected. That is how the two came apart. |
| Move the reader to `model.fix`, which the plugin already has | Chosen. Only the comparison of an edge with coordinates needs the graph, and stays in `roads`. |

Each door now only finds fields and hands over their values. `EveryDoorTest` runs one table through all four against a real server.

These differences stay, since each is a format's own:

- A CSV cell loses its spaces and has no null, so `12 ` is 12, and `NA` is an empty cell.
- In a file only `tick` gives a row's time. A recording has no `max_age_ms`, so judging other columns would refuse every export of phones' fixes.
- Kafka takes a negative or a very long whole number as a name, and refuses one with a point.

## Where an id is judged

`Names.check` looked like the place, since every name passes it. But so do the names in logs, checkpoints, backups and archives, and the client's request to end a query. A stricter check there would lock out stored data. So `Ids.fault` is asked only for a position and for a query's start. A ride's end is never judged.

The Java client asks nothing itself: an exception would cost a whole batch, where the server refuses one position.

The named binary form hashes names without making strings. To keep that, a name is compared with the placeholders only if its length, first and last byte fit one.

The list goes by exact spelling. Ignoring case would refuse riders called Nan or Nil.

## A clock that is ahead

| Option | Verdict |
| --- | --- |
| Take the fix as made on arrival | Rejected. A repeat would get another verdict, and a fix that was overtaken would look newer than the one that passed it. |
| Allow all of `max_age_ms` after the tick | Rejected. One time that is an hour ahead would be newer than all of its vehicle's fixes for an hour. |
| Allow `max_age_ms`, up to 10 s, and keep the time | Chosen. The 10 s are a judgement, and no phones were measured. |

## Words in place of numbers

HTTP took any letters for "unknown", and so took `AIxA`, which is a decimal in base64. The sink took capitals only up to three, and so refused `HIGH`. Now any letters are a word, unless they are four or eight in a mixture of cases that no word has.

## What was checked

Both CSV files were written again in 120 ways, as people and spreadsheets save them. 54 gave the same results. The rest were refused with a cause, or had another id or value in them. Seven of those were replayed, and each named its bad row or its unmatched id. Two spellings of an umlaut stay two names, since the stored numbers depend on the bytes.

A cluster of 0.7.0 saved queries and positions under `null`, ` x` and two more such names. After an upgrade in place they were served, backed up and ended.

The reader's speed was not measured again.
