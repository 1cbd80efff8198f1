# A restored cluster gave an `added_version` out again, to another rider's query

Status: fixed.

Found by reading. After a restore or `accept-loss`, a stream or an end that named a lost query's version could reach the next query with its id. An `unchanged_since` from the lost
history, once the count had passed it again, let a delayed change undo a later one. Two clusters counted from 0 alike.

**Cause.** The version was the number of commands applied, and a restore takes that back.

**Fix.** The leader begins every entry of the control log with a `Leap` to its time in microseconds, whose last three digits come from the cluster's id. The time is in the entry, so replicas agree. A version never falls, and
no clock takes it past 2^53. Servers that follow the log are told which version each command applies to, where they used to count.

**Fix that was not enough.** An independent check let the leader's clock leap an hour ahead. Versions never fall, so for that hour they only counted, and a restore repeated them. The state now keeps such a lead
and adds it to each later `Leap`, so versions rise with the time all the same.

**Not chosen.** A leap only when the history changes needs the leader to have heard of the change before its first entry. One at each takeover leaves room for a client's change just before it.

**What it rests on.** If the clocks are set back across a restore, or one leapt ahead after the backup was made, the lost versions lie ahead. One can then come again only if the same id is added in the very same millisecond.

**Cost.** About 45 bytes in each entry, and 5 for each query in a checkpoint. The checkpoint has format 7. Versions have 16 digits.

**Test.** `LostHistoryTest`.
