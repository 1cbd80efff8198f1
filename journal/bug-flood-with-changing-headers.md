# A flood that changes its headers passes the gateway's guard

Status: open.

**Found by.** The project's own notes: see [one sender's flood](one-senders-flood.md).

**Cause.** Programs that share a token are told apart by their headers, so that one's flood does not cost the others. A sender that changes them with each request is a new one each time, and meets only the leaders' limits.

**To try.** Count a token's unknown senders as one. A token for each source already keeps a flood from the others.

**Test.** `FloodsTest.aSenderThatChangesItsHeadersIsStillOneSender`, expected to fail.
