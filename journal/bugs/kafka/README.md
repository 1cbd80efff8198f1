# Bugs: Kafka

The three Kafka connectors. [The list of areas](../README.md) explains each status.

| Entry | What went wrong | Status |
| --- | --- | --- |
| [shared-id-froze-the-offsets](shared-id-froze-the-offsets.md) | One id that many phones shared froze the positions sink's offsets | partly fixed |
| [kafka-records-that-only-a-timestamp-orders](kafka-records-that-only-a-timestamp-orders.md) | A ride's records that only Kafka's timestamp orders can count wrongly | limit |
| [sink-refused-a-clock-ahead](sink-refused-a-clock-ahead.md) | The positions sink saved nothing of a phone whose clock was 3 s ahead | fixed |
| [refusal-failed-a-running-task](refusal-failed-a-running-task.md) | A refused token or certificate, or a proxy's 413, failed a running Kafka task for good | fixed |
| [kafka-transaction-expired](kafka-transaction-expired.md) | With exactly-once support, an outage of the results topic fails the Kafka source | fixed |
| [kafka-corrected-start-was-dropped](kafka-corrected-start-was-dropped.md) | A start that corrected a ride was dropped if it had the same time | fixed |
| [kafka-new-sink-waited-for-an-upgrade](kafka-new-sink-waited-for-an-upgrade.md) | A new rides sink waited for brokers that it did not need | fixed |
| [kafka-old-rides-held-up-a-new-one](kafka-old-rides-held-up-a-new-one.md) | Old ride records held up a new ride | fixed |
| [kafka-upgrade-ended-rides-that-a-backup-lacked](kafka-upgrade-ended-rides-that-a-backup-lacked.md) | The upgrade ended running rides that a restored cluster lacked | fixed |
| [damaged-keys-merged-devices](damaged-keys-merged-devices.md) | Keys that a converter had damaged made one vehicle of several devices | fixed |
| [kafka-hold-skipped-timely-positions](kafka-hold-skipped-timely-positions.md) | With a hold, a busy sink skipped timely positions | fixed |
| [sink-ignored-heading-and-course](sink-ignored-heading-and-course.md) | The positions sink ignored `heading` and `course`, and chose the other carriageway | fixed |
| [sink-judged-fixes-its-own-way](sink-judged-fixes-its-own-way.md) | The positions sink saved a fix that HTTP refuses as ten minutes old | fixed |
| [kafka-end-loses-when-offsets-go-back](kafka-end-loses-when-offsets-go-back.md) | A topic that returns with lower offsets loses an end of its start's millisecond | fixed |
| [kafka-end-loses-a-tie-across-partitions](kafka-end-loses-a-tie-across-partitions.md) | Offsets of different partitions decide between a ride's start and end | fixed |
| [kafka-any-429-was-no-room](kafka-any-429-was-no-room.md) | A proxy's 429 made Kafka starts dead letters | fixed |
| [kafka-arrears](kafka-arrears.md) | The Kafka sink's arrears gave a wrong outcome, and could stop all shards | fixed |
| [kafka-dead-letter-topic-away](kafka-dead-letter-topic-away.md) | While the dead-letter topic is away, one refused record stops a Kafka sink | fixed |
| [kafka-deleted-offsets](kafka-deleted-offsets.md) | Deleting a worker's offsets made the Kafka source write every result again | fixed |
| [kafka-expired-start-superseded](kafka-expired-start-superseded.md) | An expired start superseded a ride's valid records | fixed |
| [kafka-false-changes](kafka-false-changes.md) | With `only.changes`, a restart of the Kafka source wrote false changes | fixed |
| [kafka-forgotten-rides](kafka-forgotten-rides.md) | A ride that ended during a long outage of the Kafka source lacked its last records | fixed |
| [kafka-future-timestamp](kafka-future-timestamp.md) | One timestamp in the future kept the Kafka sink late for minutes | fixed |
| [kafka-hash-refusal-undone](kafka-hash-refusal-undone.md) | A Kafka start that was refused for its id's hash can run when it is delivered again | fixed |
| [kafka-iso-times](kafka-iso-times.md) | The Kafka sinks refused common ISO 8601 times | fixed |
| [kafka-large-numeric-ids](kafka-large-numeric-ids.md) | With the example's Kafka settings, a large numeric id became another | fixed |
| [kafka-many-wrong-clocks](kafka-many-wrong-clocks.md) | Many devices with wrong clocks hold a Kafka task's offsets back without end | fixed |
| [kafka-merged-ids](kafka-merged-ids.md) | Two devices whose ids have one hash became one vehicle | fixed |
| [kafka-new-rides-topic](kafka-new-rides-topic.md) | A rides topic that was made anew lost its starts and ends | fixed |
| [kafka-null-as-default](kafka-null-as-default.md) | The Kafka sinks read a null as its schema's default | fixed |
| [kafka-old-mark-ties-with-an-end](kafka-old-mark-ties-with-an-end.md) | After the plugin's upgrade, a redelivery ends a ride that began in the millisecond of its id's last end | fixed |
| [kafka-old-track-stopped-the-sink](kafka-old-track-stopped-the-sink.md) | One device's old track stopped the Kafka sink | fixed |
| [kafka-one-wrong-clock](kafka-one-wrong-clock.md) | One server's wrong clock made every Kafka position a dead letter | fixed |
| [kafka-order-across-partitions](kafka-order-across-partitions.md) | A ride's later record was lost if it was in another partition | fixed |
| [kafka-other-tick-length](kafka-other-tick-length.md) | The Kafka source was silent after a restore with another tick length | fixed |
| [kafka-proxys-404](kafka-proxys-404.md) | A proxy's 404 failed all three Kafka connectors | fixed |
| [kafka-record-an-hour-back](kafka-record-an-hour-back.md) | A ride's record that was dated over an hour back was dropped | fixed |
| [kafka-redelivery-after-an-end-over-http](kafka-redelivery-after-an-end-over-http.md) | A redelivered start revived a ride that had been ended over HTTP | fixed |
| [kafka-redelivery-after-the-upgrade](kafka-redelivery-after-the-upgrade.md) | After the plugin's upgrade, a redelivery revived one ride and ended another | fixed |
| [kafka-refused-start-cancels-an-end](kafka-refused-start-cancels-an-end.md) | A refused Kafka start cancelled another feed's end | fixed |
| [kafka-refused-start-ran-later](kafka-refused-start-ran-later.md) | A refused Kafka start ran when it was delivered again | fixed |
| [kafka-refused-time-counted-later](kafka-refused-time-counted-later.md) | A ride's record that was too far ahead counted when it came again | fixed |
| [kafka-repeated-start-gap](kafka-repeated-start-gap.md) | A repeated start of a Kafka ride skipped ticks | fixed |
| [kafka-reset-skipped-new-records](kafka-reset-skipped-new-records.md) | With `auto.offset.reset=latest`, the Kafka sink could skip records uncounted | fixed |
| [kafka-revived-ride](kafka-revived-ride.md) | A repeated start revived an ended Kafka ride | fixed |
| [kafka-ride-took-another-feeds-query](kafka-ride-took-another-feeds-query.md) | A Kafka ride replaced or ended another feed's query | fixed |
| [kafka-ride-without-room](kafka-ride-without-room.md) | One ride too many stopped all starts and ends from Kafka | fixed |
| [kafka-second-broker-outage](kafka-second-broker-outage.md) | After a second outage of the broker, a fast Kafka task passes over open ticks | fixed |
| [kafka-second-outage-lost-open-ticks](kafka-second-outage-lost-open-ticks.md) | After a second outage, a fast Kafka task passed over every open tick | fixed |
| [kafka-skipped-records](kafka-skipped-records.md) | The Kafka sink skipped records, timely ones too, with no dead letter | fixed |
| [kafka-slightly-slow-task-goes-to-the-end](kafka-slightly-slow-task-goes-to-the-end.md) | A Kafka task that was a little too slow passed over whole ticks | fixed |
| [kafka-slow-task-stayed-late](kafka-slow-task-stayed-late.md) | A Kafka task that was a little too slow saved nothing at all | fixed |
| [kafka-standbys-close-delay](kafka-standbys-close-delay.md) | The Kafka sink judged positions by the other cluster's close delay | fixed |
| [kafka-start-in-the-ends-millisecond](kafka-start-in-the-ends-millisecond.md) | A Kafka start that followed its id's end by under a millisecond was dropped | fixed |
| [kafka-start-without-brokers](kafka-start-without-brokers.md) | A Kafka task that started in a broker's outage failed for good | fixed |
| [kafka-unreadable-bearing](kafka-unreadable-bearing.md) | The Kafka sink dropped a bearing that it could not read | fixed |
| [kafka-unstoppable-task](kafka-unstoppable-task.md) | A Kafka task that waited could not be stopped | fixed |
| [kafka-carried-timely-positions](kafka-carried-timely-positions.md) | `carry.late.ms` moved timely positions | fixed |
| [kafka-carried-every-second-position](kafka-carried-every-second-position.md) | `carry.late.ms` carried only every second position | obsolete: [kafka-without-state](../../kafka-without-state.md) |
| [kafka-carried-is-exact](kafka-carried-is-exact.md) | Results say `exact` of positions that `carry.late.ms` has moved | obsolete: [kafka-without-state](../../kafka-without-state.md) |
| [kafka-deleted-state-topic](kafka-deleted-state-topic.md) | A deleted Kafka state topic stopped the whole fleet's positions | obsolete: [kafka-without-state](../../kafka-without-state.md) |
| [kafka-idle-task-had-no-marks](kafka-idle-task-had-no-marks.md) | A restarted, idle Kafka rides task could not refill a deleted state topic | obsolete: [kafka-without-state](../../kafka-without-state.md) |
| [kafka-quiet-task-missed-a-deletion](kafka-quiet-task-missed-a-deletion.md) | A quiet Kafka task did not notice that the state topic was deleted | obsolete: [kafka-without-state](../../kafka-without-state.md) |
| [kafka-remade-state-topic-hid-names](kafka-remade-state-topic-hid-names.md) | After the state topic was made again, results named devices by numbers | obsolete: [kafka-without-state](../../kafka-without-state.md) |
| [kafka-send-waited-for-metadata](kafka-send-waited-for-metadata.md) | While the state topic's brokers were away, one new device stopped the whole fleet's positions | obsolete: [kafka-without-state](../../kafka-without-state.md) |
| [kafka-state-refused-a-clock-ahead](kafka-state-refused-a-clock-ahead.md) | The Kafka state topic refused a worker whose clock was ahead | obsolete: [kafka-without-state](../../kafka-without-state.md) |
| [kafka-state-topic-cut](kafka-state-topic-cut.md) | After the Kafka state topic lost its end, results had wrong keys | obsolete: [kafka-without-state](../../kafka-without-state.md) |
| [kafka-state-topic-outage](kafka-state-topic-outage.md) | One Kafka broker's restart stopped the whole fleet's positions | obsolete: [kafka-without-state](../../kafka-without-state.md) |
| [kafka-state-topic-with-defaults](kafka-state-topic-with-defaults.md) | A deleted Kafka state topic came back without its settings | obsolete: [kafka-without-state](../../kafka-without-state.md) |
| [kafka-write-only-state-topic](kafka-write-only-state-topic.md) | The Kafka positions sink failed if it could only write the state topic | obsolete: [kafka-without-state](../../kafka-without-state.md) |
