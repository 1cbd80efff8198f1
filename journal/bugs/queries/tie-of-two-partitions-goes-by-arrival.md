# A tie across two partitions goes by the order of arrival

Status: fixed. Found on real servers by a model that wrote none of the product, in [a check under faults](../../runs/check-of-teams-and-resharding.md).

**How it shows.** Three changes of one id have the same `as_of`: a start in one partition, and an end and then a start in another. The manual says that the higher offset is the newer, so a ride should stand.
It does not if the first partition's start arrives first. The later start is then `superseded`, so its sender is told. One topic that is keyed by ride never has this case.

Of 200 sets of two or three changes, each sent in every order, 18 differed from the manual. In none did a ride stand although a partition's last change was an end, and no later copy changed an outcome.

**Cause.** An id's row keeps one partition and offset. An end that ties with another partition's change drops them, so that two partitions' copies cannot end and start the id in turn. Every start of that time then loses.

**Fix.** The row keeps each partition's last change of its time, for up to 16 partitions. The ride has ended if any of those is an end.

**Test.** `OrderedChangesTest.aStartFollowsItsOwnPartitionsEndThoughAnotherPartitionsStartCameFirst`, and a seeded test of every order beside it.
