# Two seeds failed through faults of the simulation

Status: fixed. No server's code and no check has changed.

**Found by** the simulation, in 2,000 new seeds.

| Seed | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 741335 | "Elected in group 0 without committed entries" | A stopping leader was cut off from its successor. The model counted the votes, then committed more with the third voter, and then elected without counting again. | Votes are counted after the last commit, in both kinds of handover. If the successor loses, an ordinary election follows. |
| 741536 | `HELD_UP`: a stream was silent for 10 s | Its server lost power, and its retirement ended meanwhile. The model recorded the end of the outage, but left the machine without power, so nothing broke the connection. | The machine gets its power back when the outage ends. |

**Real servers cannot elect that way,** by reading. A handover or a `Takeover` only starts an election. Each voter compares the candidate's last entry with its own as it votes, in Ratis or in `ReplicaGate.grantsStranger`.

**Tests.** `FoundBugsTest.aSuccessorThatIsCutOffFromItsStoppingLeaderIsNotElected` and `aStreamOfAServerThatRetiredWithoutPowerEnds`. The two seeds now draw other faults.
