# A flood that changed its headers passed the gateway's guard

Status: fixed.

**Found by.** The project's own notes: see [one sender's flood](../../one-senders-flood.md).

**Cause.** Programs that share a token are told apart by their headers, so that one's flood does not cost the others. A sender that changed them with each request was a new one each time, and met only the leaders' limits.

**The first fix** charged a new program's first batch to one debt for all of its token's new programs. A flood that used each set of headers twice still had 17 of 24 batches read. Batches under 1 KiB, and closed ticks, passed too.

**Fix.** Headers give a sender a debt of its own, but no longer free it from its token's. Only credit does: twice the bytes that it has had saved, less what it has wasted, and no more than that may be under way. The senders without credit share their token's debts,
one for each size of batch and one for all known debtors, and its room for closed ticks.

| Option | Verdict |
| --- | --- |
| One debt for each token, and no headers | With a shared token or none, any flood would stop the fleet too. `PositionsApiTest` forbids that. |
| One shared debt for all senders without credit | A plain flood's trickle keeps it at its limit, so no newcomer or phone gets in. Hence the debtors' own. |
| Free a sender once it has saved anything | A flood saves one position with each set of headers, and then wastes 4 MiB |
| Refuse what a pool merely has under way | An independent check showed that one late batch then cost 23 of 40 honest newcomers a 429 |
| **Credit by the byte** | Built. A token wastes at most twice what it saves, and 256 KiB a second for each shared debt. |

**Cost.** Before its body is read, an honest sender's first batch looks just like such a flood's. So while one lasts, a new sender with the same token and size of batch competes with it for the trickle, where it used to get in with one repeat.
Once a batch is saved it is safe. A token for each source avoids that.

**Tests.** `FloodsTest.aFloodThatUsesEachSetOfHeadersTwiceIsRefusedToo`, `andOneOfSmallBatches` and `andOneForClosedTicks`. Its other tests say who must still be served.
