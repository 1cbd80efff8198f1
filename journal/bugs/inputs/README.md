# Bugs: inputs

Positions, road maps, CSV files and `replay`. [The list of areas](../README.md) explains each status.

| Entry | What went wrong | Status |
| --- | --- | --- |
| [late-fix-is-a-conflict-at-a-successor](late-fix-is-a-conflict-at-a-successor.md) | A fix that was `late` is a `conflict` when it is repeated at a successor | open |
| [older-fix-follows-a-renewal](older-fix-follows-a-renewal.md) | A vehicle's first fix in a new group is compared with none | limit |
| [saved-fix-is-late-after-a-renewal](saved-fix-is-late-after-a-renewal.md) | Fix times and refusals do not cross a renewal, a resharding or a switch whole | fixed |
| [accepted-fix-lost-its-time](accepted-fix-lost-its-time.md) | A standing vehicle's second fix in a tick was accepted without its time | fixed |
| [repeat-after-an-outage-was-late](repeat-after-an-outage-was-late.md) | After a long outage, a saved fix's repeat with no tick was `late` | fixed |
| [repeat-after-the-close-saved-no-name](repeat-after-the-close-saved-no-name.md) | A repeat after the close was accepted without its name | fixed |
| [repeat-without-a-tick-was-a-new-report](repeat-without-a-tick-was-a-new-report.md) | A repeat with no tick was a new report | fixed |
| [clock-ahead-saved-nothing](clock-ahead-saved-nothing.md) | A phone whose clock was 1.6 s ahead saved nothing | fixed |
| [exclusion-matched-nobody](exclusion-matched-nobody.md) | An exclusion that matched no vehicle passed in silence | fixed |
| [fix-passed-by-its-spelling](fix-passed-by-its-spelling.md) | A fix that was ten minutes old, or 2 km wide, was saved because of its spelling | fixed |
| [label-refused-every-row](label-refused-every-row.md) | A label in `vehicle_name` refused every position whose id was a name | fixed |
| [older-fix-beside-its-name](older-fix-beside-its-name.md) | A batch saved a vehicle's older fix, if one gave its name and another its number | fixed |
| [placeholder-id-merged-phones](placeholder-id-merged-phones.md) | Phones that sent `"null"` for their id became one vehicle | fixed |
| [unseen-mark-made-another-vehicle](unseen-mark-made-another-vehicle.md) | A no-break space made the rider a second vehicle, in its own list | fixed |
| [bearings-and-datum](bearings-and-datum.md) | Bearings in radians, and positions in another datum, gave exact and wrong results | fixed |
| [carpool-lanes-left-out](carpool-lanes-left-out.md) | Carpool lanes were left out of an import | fixed |
| [coordinates-waited-for-the-warm-up](coordinates-waited-for-the-warm-up.md) | A ready server with one thread refused timely coordinates as late | fixed |
| [csv-columns-misread](csv-columns-misread.md) | Row names and joined files shifted a CSV file's columns, and a pipe hung its reader | fixed |
| [empty-tick-was-refused](empty-tick-was-refused.md) | A position with an empty `tick` was refused | fixed |
| [import-kept-a-ferry](import-kept-a-ferry.md) | The import kept a ferry that was also tagged as a road | fixed |
| [import-misread-the-map](import-misread-the-map.md) | graph import dropped open roads, cut the wrong ones, and retired ids of unchanged roads | fixed |
| [import-opened-footways](import-opened-footways.md) | The import opened footways and bus traps to cars | fixed |
| [import-replaced-another-graph](import-replaced-another-graph.md) | An import with `--keep-ids-from` replaced another graph unasked | fixed |
| [killed-replay-left-servers](killed-replay-left-servers.md) | A killed replay left its servers running | fixed |
| [largest-part-hid-a-wrong-graph](largest-part-hid-a-wrong-graph.md) | largest-part turned a graph that the checks refuse into one that passes | fixed |
| [long-number-spoiled-its-batch](long-number-spoiled-its-batch.md) | A number of over 1,000 digits spoiled its whole batch | fixed |
| [mark-hid-a-column](mark-hid-a-column.md) | A byte-order mark after `sep=` hid a column | fixed |
| [new-csv-checks-locked-data-out](new-csv-checks-locked-data-out.md) | New checks of CSV rows locked an earlier release's data out | fixed |
| [numbers-misread](numbers-misread.md) | Thousands were read as fractions, and ticks with three decimals were dropped | fixed |
| [old-fix-saved-as-current](old-fix-saved-as-current.md) | An old fix was saved as current if its time had another form | fixed |
| [ordinary-clients-refused](ordinary-clients-refused.md) | Half-closed checks, large cookies and other collectors were refused | fixed |
| [osmnx-lengths-unchecked](osmnx-lengths-unchecked.md) | OSMnx tables passed with lengths in any unit | fixed |
| [osmnx-line-reversed](osmnx-line-reversed.md) | An OSMnx line that ran from v to u was joined to the wrong ends | fixed |
| [osmnx-units-among-winding-streets](osmnx-units-among-winding-streets.md) | An OSMnx table in another unit passed if many of its streets wound | fixed |
| [outputs-overwrote-inputs](outputs-overwrote-inputs.md) | Commands overwrote their inputs, and left half an output | fixed |
| [replay-waited-for-itself](replay-waited-for-itself.md) | replay waited for ticks that only its own close would admit | fixed |
| [right-time-refused](right-time-refused.md) | A position was `invalid` for a time that was right | fixed |
| [short-export-replayed](short-export-replayed.md) | An export that was too short replayed as exact | fixed |
| [unknown-speed-was-rest](unknown-speed-was-rest.md) | A speed of −1 counted as at rest | fixed |
| [upgrade-moved-positions-to-other-roads](upgrade-moved-positions-to-other-roads.md) | An upgrade moved saved positions to other roads, if an OSMnx line ran from v to u | fixed |
| [wrong-fix-saved](wrong-fix-saved.md) | An older fix, or one that disowned itself, was saved | fixed |
