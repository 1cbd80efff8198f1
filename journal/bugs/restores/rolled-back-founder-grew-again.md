# A rolled-back founder that was given a new server joined two histories

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md).

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

**Found by** reading, while [the lone founder](lone-founder-rolled-back.md) was mended.

**How it showed.** On real servers, a founder is rolled back with its configuration to before it grew, and a new server is added to it. Then the two former servers start. All three were ready, the founder listed queries 1 to 4, 100 and 101, and the others 1 to 4. No loss was reported.

**Cause.** The new server's empty disk vouches for the founder. A sole voter was the one replica that did not [leap its term](snapshots-joined-histories.md) as it resumed, so both histories used the same terms.

**Fix.** That exception is gone. A lone start leaps like any other, and once the founder has grown again it is a restore of volume snapshots: the former servers set their logs aside and report the loss.
While the founder is alone the leap does not date its list of members. It must still take the list of servers that it has forgotten, and give way to them.

**What no fix can keep.** The founder and the empty server hold, byte for byte, what they would at a first growth, which must work. Both histories then have acknowledged entries at the same indexes, and one must go.

**Cost.** A lone server writes each vote file once more as it starts. The list of members changes its version once more at the first growth.

**Test.** `FoundedOnceTest.aRolledBackFounderThatGrowsAgainIsARestore`.
