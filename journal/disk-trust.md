# Trusting a disk

Since 0.4.0 no disk is taken at its word: see [the rolled-back volume](bugs/replication/rolled-back-disk.md) and [the second founding](bugs/operations/founded-twice.md). The rules below are those up to 0.3.0.

## The problem

Raft assumes that a disk forgets nothing. Let A and B hold 600 entries and C hold 100. If B returns with an empty disk
or an old copy and votes with C, 500 acknowledged entries are gone. `DiskTrustTest` does this, and with the fence taken
out the leader's count is:

| B's disk | Entries left of 600 |
| --- | --- |
| Empty | 100 |
| An old copy | 100 |
| The same old files, as from a volume snapshot | 100 |
| Later segments missing | 121 |

With the fence, B and C wait and say why, and all 600 are there when A returns.

## Options

These were reasoned through, and only the last was built.

| Option | Why not |
| --- | --- |
| Rebuild every replica at every start | Copies gigabytes for a restart, and cannot recover from a power cut. |
| A gossiped counter alone | Misses a copy taken since the last beat, and misses the case above: C was down, so it saw no later counter. |
| Remove the doubted replica and add it again | Needs a leader and commits, and throws away a log that is nearly whole. |
| Always ask enough other voters | Exact, but B and C could never resume without A. |
| **Ask the other voters, and fall back on evidence about the disk** | |

Every start asks the other voters for their term and last entry. If enough answer, that bounds all that the replica can
have promised, and no opinion of the disk is needed. Evidence matters only when they do not answer, and then any sign of
a fault means waiting.

## What cannot be known

Stop all three at entry 100, and start B and C: they must resume. Now let A and B go on to 600 first, and restore B's
copy: they must not. The bytes on B's and C's disks are the same in both cases, so no protocol can tell them apart. The
file system can, since a copy of a file has another inode and creation time, and the ledger records its own. A snapshot
of the volume keeps even those. For that the counter remains, which works if a server that saw it rise answers.

The price is that a cluster whose folders were all copied needs every voter of a group present once.

## A snapshot beside a laggard

The counter was not enough. Cut C off, snapshot B, let A and B go on for 2 s, kill both and restore B: C saw no later counter, B was taken
at its word, and 12,407 acknowledged positions went without a word in any log. Yet B and C must resume after a power cut that A
does not survive. B's disk is the same in both cases.

| Option | Verdict |
| --- | --- |
| Never take a disk at its word | Exact, but every power cut with one dead machine needs an operator. |
| A counter outside the volume, as in `/run` | Says nothing after a reboot, which is when volumes are restored. |
| A mark for a clean stop | A power cut leaves none, and a backup of a stopped server has one. |
| B records that it ran without C | Misses a snapshot taken just as C is cut off. |
| **Every replica records how it last saw the group** | Built, as `IndispensableVoters`. |

C's own life is the evidence that was missing: in a power cut it ends with the others', and in the double fault it goes on in
silence. The first version made every such survivor wait for both others, which also stopped the commonest double fault, two
killed processes of which one returns. A closed port shows that a voter is not committing, so that case resumes. Two silent machines
cannot be told from a cut, and now wait where they used to resume.

What is left cannot be closed: kill C and snapshot B in the same moment, and all the disks are those of a power cut. "The same moment" is 1 s,
plus up to 0.6 s to notice and record it. Less would turn a ragged power cut into a wait. `RollbackTest` has each case; five of its
eight failed before.

For that remainder the loss is made loud. A group that resumes without proof leaps 1,000 terms, since B may have forgotten a vote, and
two leaders in one term would leave logs that differ where Raft cannot see it. Every replica records where such a term began. A returning
replica that had seen a later index committed in an earlier term has proof of the loss. Before, it truncated its log in silence.

A wrong guess: that a follower can see from an append that it is behind. Ratis caps the commit index at the end of the batch, so
every follower seemed in step. The appender now sends the real one.

## Founding

"Found the cluster when nobody remembers it" has a race: A founds it, and B, asking a moment later, takes its own empty
disk for a lost one. Two such servers would wait for ever. So an empty disk first gets a random id, and the founding
lists the founders' ids. A server that finds its id there knows that it has promised nothing yet.

## Damage

A file that fails to load is kept until a leader that has committed without it sends a seed, because the cause may be a
full disk shared by every replica. For the same reason a half-written last entry is no fault: a power cut can leave one
everywhere. It differs from damage in that all from its checksum on is zeros or missing.

## The rules as built

A replica that starts takes no part until it has a *fence*: the highest term and last entry of enough other voters (both
others of 3, or 3 of the other 4). It then votes only for a log that reaches the fence, and stands for election only
once its own does. So it cannot help to undo anything that it acknowledged, whatever its disk has forgotten.

| The disk | Noticed by | If too few other voters answer |
| --- | --- | --- |
| Shows no fault | | It is taken at its word after 1 s, unless an *indispensable* voter is away. |
| Is a copy | The ledger's inode and creation time | It waits. Copies vouch for each other once all voters answer. |
| Is older than the one last used | A counter in the ledger, which the other servers remember | It waits. |
| Is empty | Its id is not among the founding disks | It waits. |
| Has a damaged or missing file | Checksums, and the committed index in the ledger | It waits. |

A disk that was rolled back below the file system, as by a volume snapshot, shows no fault. So each replica also records how
it last saw its group, and a voter is indispensable if any replica that answers names it:

| The replica was last | It names | For example |
| --- | --- | --- |
| In step, with all voters up | Nobody | A power cut, after which one server never returns: the others resume. |
| In step, with a voter away for over 1 s | The voters that were up | One of three is long dead: the other two can restart together, but neither can resume with the dead one. |
| Out of step, knowing that too many voters had stopped to commit anything | Nobody | Two processes end: the survivor resumes with either. |
| Out of step for over 1 s otherwise | The voters that it last worked with | It is cut off, or two machines of three lose power: both are needed again. |

## When a rolled-back disk still loses entries

- A rolled-back disk loses entries only if the one other replica that holds them stays away, no server that answers saw a
  later counter, and the snapshot was taken
  - within about 2 s of the third replica's being killed or restarted, which leaves the same disks as a power cut; or
  - while the group was stopped; or
  - as the third replica was cut off by a firewall that refuses connections, as an ended process does; or
  - while the intact replica was away, and it returned only after the third had lost touch.

  When the intact replica returns, it logs an error and reports `saved data was lost`, if at least a second's entries are missing.
