# One voter of two vouched for itself

Status: fixed.

Its rule was too narrow: see [former voters](former-voters-proved-a-snapshot.md).

Found by the simulation, in one of 500 seeds with emptied and rolled-back disks. A disk went back to a time when its group had two voters. Its partner of that time had no files, and the server with the later log was down.
The old disk's word was taken for proof, so the group would have gone on without acknowledged entries. One rolled-back disk is enough for this, since a partner that has been dropped deletes its files.

**Cause.** When all voters answer, a replica's own word counts. Of two voters, that alone is enough.

**Fix.** Where one of two has no files and the other has restarted, every server must answer, as for a sole voter.

**Cost.** With a server dead, a disk lost and its partner restarted, a shard waits for a new generation, and the control group for a restore.

**Test.** `FenceTest.aRestartedVoterOfTwoWhosePartnerHasNoFilesHearsEveryServerFirst`.

The same trace showed a server that had just returned being seated and dropped in turn, until the placement next looked at who was dead. A server that is up is never taken for dead now: see `MovesTest`.
