# Proof and repair as state machines

## The problem

`consensus` was over fifty files in one package. What a restarted replica may trust, when files are rebuilt and where replicas move was decided in the midst of calls to Ratis, the disk and the clock, with the states hidden in flags.
Only real clusters could test that, at several seconds for each order of events. The simulation had models of its own instead: a disk was proven when enough voters were in reach, and only a voter with every entry could be elected. They could not be wrong, so they could find nothing.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Run Ratis in the simulation | It has its own threads and clocks, so no seed would replay. |
| Make the models more exact | Two copies of each rule, of which the tested one is not shipped. |
| Give the decisions a record of all that they might read | A failed replica throws when it is read, and the old code took care not to. They get a view that only reads. |
| **Decisions that take events and the time, and return steps** | |

| Class | Decides | Its shell | In the simulation |
| --- | --- | --- | --- |
| `Proof` | Whom to ask, the fence, the leap, deletion, the stop | `FenceFinder` | Yes |
| `Moves` | Feeding, seats, drops, handovers | `ReplicaMover` | Yes |
| `Upkeep` | When files are tried again, and whether they or the disk are at fault | `ReplicaKeeper` | [Only later](bugs/replication/former-voters-proved-a-snapshot.md) |

Each lists its states and legal moves in one enum, and throws at any other move.

## What the simulation checks

A simulated replica has a term, a doubt and a fence, and holds a first part of the one committed log. Votes go by the logs and the fences. A run fails at a fence below an entry that the replica acknowledged, at a leader that lacks a committed entry, and at a false alarm of the tripwire.
`PlantedBugsTest` has a proof that takes a silent voter to agree.

Raft is still a model. A change of voters commits in one step, so nothing that needs two sets of voters at once is tried. `Succession`, `Takeover` and `DiskCheck` are models too.

## What it found

**A former voter could be shut out for good.** The first 200 seeds had it once. A dropped voter keeps its files. After a power cut it leapt its term by its own clock, 34 ms after the last voter had. Its fence then refused their leader.
A voter's later term ends a lead, but Ratis ignores that of a replica which it is still feeding. So the shard stayed on two replicas, and that server unready. No data was at risk.

A replica that is no voter leaves the leap to the voters, and a leader steps down for a joiner's later term. `ProofTest` has the first, and `DeadVoterTest` the second on real replicas. Both fail without their fix.

## Wrong guesses

- *A new replica can show the same fault.* The first test raised a spare's term, and passed without the fix: Ratis does not raise the term of a replica that knows itself to be no voter.
- *A disk can be emptied in a group of two like any other.* Nothing is lost, but with no leader it waits 3 s before it fetches a snapshot, which is all that a run allows after a fault. The limit stayed, so there a disk is only rolled back.
