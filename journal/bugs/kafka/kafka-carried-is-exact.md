# Results say `exact` of positions that `carry.late.ms` has moved

Status: obsolete. See [kafka-without-state](../../kafka-without-state.md). Until then: fixed. Found by a model that wrote none of the product, reading the code and the journal.

**How it showed.** The manual lists it: with this setting, which is off by default, a score may be 1,800 m off.

**Cause.** The setting saves a place as that of a later tick.

**Why no fix keeps the setting.** The manual promises that a carried position is saved in the open tick, and that a result over all saved positions is `exact`. A saved position is a vehicle, an edge and an offset,
in the log and in `positions.bin`. So a carried position and a timely one at that place are the same bytes, and every server must give both the same result.

| Way out | Why not |
| --- | --- |
| Store each position's age | It changes the log, the archive and `positions.bin`, which outside programs read. |
| Let the source mark results | Subscribers over HTTP and `incident` would still say `exact`. A carried vehicle may be missing from any list, so one slow device would make every ride's results stale. |
| Remove the setting | A fleet that relies on it would lose its late positions at the upgrade. |

The last was built, and run with a real broker. A van 10 m behind the rider reported 4 s late. With the setting it led the list. Without it the van was in no list, and the result still said `exact`. That is worse for the rider, so the setting stays.

A slot of a path takes the latest position at or before its tick. So no slot has an older place than it would have if the position were refused. What is false is the vehicle's `silent_ticks`, by up to the setting.

**How it ended.** The setting was deleted after all, and a value other than 0 is refused with its cures. A longer close delay keeps the van above in its list, and in its true place. A fleet that cannot wait dates its positions by their arrival, which is its own statement of their time.

Later the API itself came to take [a vehicle's latest known place](../../fixes-as-they-come.md), and the setting became the old name of `tailwatch.max.age.ms`.

**Test.** `PositionsIntakeTest.withAGreatestAgeEveryDeliveryNamesTheTickOfKafkasTimestamp` and `aPositionIsSavedInItsOwnTickOrInNone`
