# A working voter was dropped while a dead one was kept

Status: fixed.

**Found by** reading, and then shown on real replicas.

**How it showed.** One replica of a shard went down while another was being moved. The move ended all the same, and left two working copies where three were to be had. The control group could likewise fall to four or three voters.

**Cause.** The placement counts on a server for 25 s after it has gone down, but the rule for dropping a voter asked only for as many working ones as the placement had servers that were up.

**Fix.** A working voter stays until that server is back or has been given up. A sick one still goes at once, since every commit would wait for it.

**Cost.** A move, and so `retire-server`, can take 25 s longer. Meanwhile the shard has four voters, and needs all three that work.

**Test.** `ReplicationTest.aWorkingVoterStaysWhileAnotherHasJustGoneDown`.
