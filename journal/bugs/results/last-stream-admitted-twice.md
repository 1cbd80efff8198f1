# Each server can give out the cluster's last place for a stream

Status: fixed.

**Found by** [the check of names and rides](../../runs/check-of-names-and-rides.md).

**How it shows.** Three servers with room for 1,191 streams each should admit 2,382. In one of two trials they admitted 2,383. After a `kill -9`, 790 of that server's 791 subscribers resumed, and the last got 429 from both other servers.

**Cause.** `StreamRoom.left` assumes that the others have opened as many streams as this server has [since they told](../../room-for-streams.md). It does not count the one that is being opened, so each server that sees one place left takes it.
The excess was less than the number of servers.

**Fix.** A server admits a stream only while more places are left than servers with a lower id are up. Counting the new stream for every other server would have left the last places unused.

**Test.** `StreamRoomTest.onlyOneServerGivesOutTheLastPlace`. Its crowds now allow no excess.
