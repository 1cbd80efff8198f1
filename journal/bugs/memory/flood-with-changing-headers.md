# A flood that changed its headers passed the gateway's guard

Status: partly fixed.

**Found by.** The project's own notes: see [one sender's flood](../../one-senders-flood.md).

**Cause.** Programs that share a token are told apart by their headers, so that one's flood does not cost the others. A sender that changed them with each request was a new one each time, and met only the leaders' limits.

**Fix.** A new program's first batch also counts against one debt for all of its token's new programs. Those that were heard once are kept apart, so that they push out no known one.

At first that debt also refused what was merely under way. An independent check showed that one late batch then cost 23 of 40 honest newcomers a 429. Now only waste does that: see `FloodsTest.oneNewSendersLateBatchCostsLaterOnesNothing`.

**Cost.** During such a flood, a new sender with the same token has its first batch refused, and must repeat it.

**What is left.** A flood that uses each set of headers twice, as by repeating after a 429, gets its second batches read. So does one of batches under 1 KiB. Before the body is read, those look just like honest senders that repeat, or like phones. A token for each source keeps it from the others.

**Tried: charging the shared debt until a sender has saved something.** The flood that uses each set of headers twice was then refused. But so was an honest new sender's repeat, and a sender that is not read can never save.
That would lose a new fleet's positions for as long as the flood lasts, so it was not kept.

**Tests.** `FloodsTest.aSenderThatChangesItsHeadersIsStillOneSender` and `aFloodThatChangesItsHeadersIsRefusedAndCostsANewSenderOneRepeat`. `aFloodThatUsesEachSetOfHeadersTwiceIsRefusedToo` is expected to fail.
