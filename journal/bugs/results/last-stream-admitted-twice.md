# Each server can give out the cluster's last place for a stream

Status: open.

**Found by** [the check of names and rides](../../runs/check-of-names-and-rides.md).

**How it shows.** Three servers with room for 1,191 streams each should admit 2,382. In one of two trials they admitted 2,383. After a `kill -9`, 790 of that server's 791 subscribers resumed, and the last got 429 from both other servers.

**Cause.** `StreamRoom.left` assumes that the others have opened as many streams as this server has [since they told](../../room-for-streams.md). It does not count the one that is being opened, so each server that sees one place left takes it.
The excess is less than the number of servers, and `StreamRoomTest` allows it in its crowds.

**A possible fix,** not tried: count the new stream for each other server too.

**Test.** `StreamRoomTest.onlyOneServerGivesOutTheLastPlace`.
