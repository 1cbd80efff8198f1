# Streams that had had no event were refused the room that was kept for them

Status: fixed.

Found by an independent check by a model that wrote none of the product. Of 847 subscriptions to rides that were yet to start, 198 and 274 still lacked results 22 s after a server's loss.

**Cause.** The client and `follow.py` sent `Last-Event-ID` only after an event, so a server took the stream for new. And `StreamRoom` kept a lost server's places for 60 ticks, even once it was back.

**Fix.** Once a server has agreed to a stream, both resume from the tick before its first. Nothing is kept once all servers are back. A program that reopens with `from` alone still counts as new, since nothing tells it from one that is.

**Cost.** None.

**Test.** `SubscriptionTest.aStreamThatWasAgreedToResumesEvenBeforeItsFirstEvent` and `StreamRoomTest.nothingIsKeptForTheStreamsOfAServerThatIsBack`.
