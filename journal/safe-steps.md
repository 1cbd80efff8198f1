# Every step of a change is safe by itself

**Problem.** Placements kept the zones' rule, but the way from one to the next did not. [A zone that was lost on the way](bugs/replication/change-of-replicas-crowded-a-zone.md) took acknowledged positions with it.
Three more bugs lay where a change met a fault, and each long operation had its own objections.

## The voters

| Option | Against it |
| --- | --- |
| Make the places for three a subset of those for five | Every existing cluster's replicas would move, and a repair during the change would still be unchecked |
| Drop from the fullest zone, and add to the emptiest | Any four voters in three zones have two in one, whose loss stops the group |
| Go from any voters to the wanted ones in one joint change | Up to five replicas catch up at once, and one that is slow holds up a repair |
| **Judge each candidate by one rule, and take two at once where one would break it** | A leader feeds two replicas at once |

Only the last was built. `ZoneRule` lets no step leave a group more exposed than it is now, or will be in its place. There are three grades: it goes on without any zone, it would only stop, or a zone commits alone.
Between two safe sets there is always a safe way, since the sets with at most so many in each zone form a matroid. Without zones nothing changes: one voter at a time is as safe, and comes first.

`EveryPlacementTest` runs the real placement and `Moves` in every division of up to twelve servers among zones, with ids in two orders. It changes the count, adds servers and retires them, and at each step loses a zone or two servers.
Clusters with over three zones play the repairs only with `-Dzones=12`, which also passes.

**Wrong guesses,** both found by that test within a minute.

- *Exposure is how far the largest zone is over half.* Three of four then counted as worse than three of five, though the majority is the same, and a dead server could not retire.
- *The finer the grades, the better.* In two zones a group stayed at two voters, since each way to three was worse than its place. Above "commits alone", the grade now only orders the candidates.

A retirement still waits where fewer than four servers stay up for five replicas, or its only step would give a zone the majority. It says for whom.

## Which operations may overlap

`LongOperations` decides, before a command is proposed.

| To begin | Needs |
| --- | --- |
| A repair, a retirement, a switch, or fewer replicas | No other's end. Each may be the cure. |
| More replicas | Five servers up, no zone with three of them where three replicas were apart, no tight disk, room in the heaps, and no second layout |
| A resharding | No switch, retirement or drain, every replica in place, and room on disks and heaps. It is abandoned for a switch, a lost shard or a lack of room. |

The rule was first meant for `Transition`, so that two operations could never both pass. But disks, heaps and liveness are not in the control log, and old entries must replay as they did.
Two that pass at once cost only time: no replica moves to a tight disk, and the resharding yields.

A disk says only whether one more replica fits. So five replicas can still be accepted and then wait for room, which `problems` and the command say.
