# One host's failing links put three good servers aside

Status: open.

Found by an independent check, by a model that wrote none of the product. Of seven servers, one lost three links, 5 s apart. The three stood aside, and the shard that they held had no leader until the links were mended. It came with [the fix for overlapping cuts](bug-cuts-that-standing-aside-does-not-mend.md).

**Cause.** A server now stays aside, and no longer counts among those who miss the host. So each later one meets it one against one, and loses by id. Replicas that stand aside also start no election.

**Fix.** None has been tried. Those aside should count for their end.

**Test.** None yet.
