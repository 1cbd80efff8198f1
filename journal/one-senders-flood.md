# One sender's flood

**Problem.** Beside a fleet of 20,000, a second sender posted 3M new ids a second for 25 s. The leaders refused them for memory, but only after each body had been read, decoded, split and sent on, and each
refusal was listed in a reply of 2.6 MB. That took the cores from everyone. Both senders had no token and one address, as they would behind a proxy or with a shared token.

**Design.** `Floods` keeps a debt for each sender, and a debtor's body is dropped as it comes. [The manual](../docs/memory.md#a-flood) has the rule. A suspect's positions that are still read travel in batches of their own.

| Option | Why not |
| --- | --- |
| A rate for each token | Needs a setting, and does nothing for a shared token or none |
| Count `late` and `unavailable` as waste | After a fault every honest sender has a backlog of those, and its current positions would be turned away |
| Mark only the connection | A flood has hundreds, and each would get a full body through first |
| A window of bytes in flight that grows with saved ones | Senders that fail over to another server would start small just when requests hang |
| Sample a body's vehicles against known ones | The gateway would have to learn them from every good request |

These were reasoned, and not built.

**Measured.** Three servers with heaps of 512 MB and both senders shared four cores of a busy machine. One run a row, watched for 40 s.

| Version | Flood | The good sender's positions not saved | Results exact and on time |
| --- | --- | ---: | ---: |
| Release 0.4.0 | 3M a second | 4.8% | 58.8% |
| A debt, with 512 KiB forgiven a second | The same | 1.8% | 87.2% |
| 256 KiB, and bytes in flight counted from a debt of 512 KiB | The same | 0 | 97.5% |
| | The same, with the memory already full | 0 | 100% |
| | 1M a second in batches of the good sender's size | 0 | 100% |
| Batches apart, and half the reserve kept | 3M a second | 0 | 92.9% |
| | 1M a second, as above | 0 | 100% |

In the first run at 1M, a newcomer that came each second was still refused in 8 of 39. It shared a batch with the flood, which took the reserve. Batches apart alone left 5 of 39, since the flood still kept the reserve next to empty. So a suspect also leaves half of what can be saved up, and then none was refused.

## Its first seconds

The results that were not exact fell in one to four ticks at the flood's start, and not when the memory was already full. There were two causes. A flood's first vehicles are valid and there is room
for them, so the fleet grew eightfold in a second. And about fifty requests of a megabyte were read before the first refusal came back.

| Option | Verdict |
| --- | --- |
| Pace all new vehicles | Reasoned. Counted as waste, the refusals would turn away the known vehicles of a sender that only adds a city. Not counted, they leave a flood to be read in full until memory is gone. |
| Pace a new sender's bytes | Reasoned. A fleet whose senders are redeployed, or fail over, would lose positions. |
| Refuse a round whose newcomers alone exceed the room | Reasoned. It helps only heaps as small as this test's. |
| **Pace a new sender's new vehicles, and read only its first megabyte until that has an outcome** | Built: `Strangers`, `NewcomerPace`. Known vehicles and known senders are never paced. |

One run a row, as above. The flood's own JVM starts cold at that moment, which matters where it shares the servers' cores.

| | Flood on the servers' five cores: exact and on time | Flood on two cores, servers on three: exact and on time | Its latest result, ms after the close |
| --- | ---: | ---: | ---: |
| Before | 96.6% | 100% | 730 |
| The pace alone | 98.8% | | |
| And the first megabyte, and one text for each run of equal refusals | 99.9%: 6 results in one tick; 100% in a second run | 100% | 240 |

The price is a real fleet that joins through a new program: it loses its own first seconds. A sender that fails over is looked at vehicle by vehicle for 20 s, and may wait once for a round.
A debt now ends one request past its limit, not 1 MiB past it, so that such a fleet is not shut out for 4 s at a time.

## A known program, and closed ticks

Two floods still got past: one from a program that was known already, and one for closed or expired ticks, whose refusals are no sender's fault. That one was decoded, and answered with 4.7 MB a batch, ahead of matching.

| Option | Verdict |
| --- | --- |
| Pace any sudden growth at the shard's leader | Reasoned. A fleet that returns after its vehicles have expired looks the same there. |
| Put a program on trial again at four times its busiest second | Built first. In one run two whole batches got in unpaced, probably since repeats at the start had raised that peak. |
| **At four times its mean over about ten seconds in which it was heard** | Built. Until something of its is saved, a sender on trial also has only 4 MiB under way. |
| Hold closed ticks to a rate | Reasoned. A sender that must work through a backlog in order might never reach the present. |
| **Answer them at matching's priority, 1 MiB at once, and refuse the rest by the tick alone** | Built: `Backlogs`. It begins after 4 MiB that saved positions have not paid off, so stragglers never meet it. |

3M positions a second for 25 s, from the fleet's own address and headers. The flood and three servers shared three cores. One run a cell: results exact and on time, over 30 ticks.

| Version | New vehicles | 20 ticks back | Expired |
| --- | ---: | ---: | ---: |
| By the busiest second. Another cluster ran on these cores, so this overstates the harm. | 22% | 46% | 30% |
| With the bound of 4 MiB, and `Backlogs` | 96%; 92% in a second run, with 0.3% of the fleet's positions lost | 100% | 100% |
| By the mean | 100%, the latest 160 ms after its close | | |

**What is left.** A known program that changes its ids without sending more is not paced. A sender that changes its headers has [an entry of its own](bugs/memory/flood-with-changing-headers.md).

## New senders

A token's senders count together until they have [earned credit](bugs/memory/flood-with-changing-headers.md).
