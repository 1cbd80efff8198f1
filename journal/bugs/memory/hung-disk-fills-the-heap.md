# While its disk hung, a server's leaders filled its heap

Status: fixed.

Found by reading the bounds of the buffers, which added up to more than the account's 160 MB, and then shown on a real server.

**How it showed.** One server of 500 MB and 12 shards had 90% of the vehicles that it admits, and 24 senders repeated their positions as fast as they could. Its `fsync` was made to hang. The live heap grew by about 6 MB a second, and within a minute the server ended with `OutOfMemoryError`.

**Cause.** Each shard's leader let 16 MB of positions wait for their entry, and as much for a seal, and held each batch two or three times over. A request gives its memory back when it times out, but its entry stays. Nothing bounded the sum over the shards.

**Fix.** A server's leaders share a 32nd of the heap for entries, and as much for lookups. A shard takes no more than it leaves free, and may always have one batch. In the same run the live heap now stays under 280 MB through a hang of 90 s, and saving resumes after it.

**Wrong guess.** The suspects were the 64 MB of calls to each server and the 48 MB of Ratis for each replica. Clusters of three and five servers of 500 MB took the same flood while a minority was paused, all but one were paused, links were cut, and a minority ran for a tenth of the time.
Nobody died, and the most that a full collection left was 383 MB. A call ends with its time limit, and the positions in it come from requests, which have one budget. Ratis gets only what a leader has taken. So those bounds are as they were, and no test adds them up.

**Cost.** With a heap of 500 MB, a server that leads four shards lets about 3 MB wait in each, where it was 16. That is over ten ticks of a full fleet. Past it, positions are refused as busy.

**Test.** `SavingFaultsTest.whileItsDiskHangsAServersLeadersTogetherHoldASmallPartOfItsHeap`.
