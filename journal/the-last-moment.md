# A gateway's last moment

## The problem

Under overload half of the lost results had been computed, and came `late`. At twice the peak on ten separate machines, with a zone lost, none was on time and 50% were late, also after the zone's return.

We took the writes for the cause, since they ended 180 ms after the last copy. A trace of each batch on the small rig showed otherwise. **Writes took 20 to 100 ms, and the fetch had ended at 1,000 to 1,300.**

- Nothing was called `incomplete` until most servers had answered a roll call. That begins at 833 ms, carried a list of all open queries to each server, and is held for searches that are ending. With a zone lost, "most" is nearly all that are left.
- [The earlier stop](events-in-pieces.md) acted only if most results were in, and writes had needed over 80 ms.
- A stream whose write ended late began its next tick late, and was then taken for a resume, which waits for everything. Its batch was one of many in place of one, each asking every server. So it stayed behind.
- A piece left only once half of the results were in, so in a bad tick all went in the last burst.

## The design

**Every batch that is held to its deadline has a last moment:** the cutoff, or sooner by what `LastWrites` has measured. The fetch ends then, whatever is missing, if the gateway is *in touch*. That is, a majority is up, and it has most of its results or another server has answered it in the last third of a tick.
A gateway that is cut off or whose bulk links have stalled still waits, and its subscribers move. So does a resume whose holders may have stalled.

| Proof that it is not cut off | Verdict |
| --- | --- |
| The roll call, as before | It is slowest just when it is needed |
| The roll call, begun sooner | Not built. It adds messages while the cores are full. |
| No quiet server among a majority | With a zone lost, one pause of 140 ms anywhere undoes it. Heartbeats also pass while results cannot. |
| **A majority that is up, and a recent reply** | Chosen. A gateway that is cut off in the last third of a tick may call that tick's rest `incomplete`, where its subscribers would have got it `late` elsewhere. |

In the last quarter of a tick before that moment, each further eighth of the results leaves as a piece. A stream that was open at the close is held to the deadline even if it has slipped, until a tenth of a tick before the last moment.
Requests tell the stores when their gateway stops, and [searches stop](when-searches-stop.md) by that.

## Measured

Six servers of one core, 450,000 vehicles and 300,000 queries by night, with a zone lost for most of the run. The machine was busy with other work. All samples equalled the oracle.
"New" is the last moment and its pieces alone.

| Seed | Old: late | On time | New: late | On time |
| --- | ---: | ---: | ---: | ---: |
| 2 | 14.0% | 33% | 0.3% | 68% |
| 4 | 5.0% | 79% | 1.0% | 52% |
| 5 | 14.6% | 26% | 2.5% | 35% |

The share on time mostly shows whether that run had warmed up before its fault: one later build gave 30% with seed 4, and 73% with seed 5. In the last two new runs most late results were those of the loss's own tick, whose feeds resume elsewhere and are owed them.
On the ten machines at twice the peak, with the zone away, one run had 30% on time and 1.0% late, against none and 50%. Holding slipped streams has only its stepped test.

## How much to leave

**A wrong guess.** A late tick costs far more than an early stop, so the first version went by the second longest of eight ticks' writes. After a loss it stopped at 667 ms for six ticks while writes took 20.
We replayed 2,329 overloaded ticks of single gateways, whose writes took 23 ms at the median, 76 at the ninth tenth and 258 at the last hundredth:

| Time left for writes | Ticks that overran | Stops sooner by, ms |
| --- | ---: | ---: |
| 100 ms | 5.5% | 0 |
| **1.25 times the median of five, and 40 ms** | 4.8% | 3 |
| The same of the second longest of eight | 4.2% | 20 |
| The same of the longest | 2.6% | 57 |
| 150 ms | 2.8% | 50 |
| 200 ms | 1.4% | 100 |

Long writes are the collector's pauses, and one does not foretell the next. On the ten machines too, what stayed late was one gateway that wrote at 1,004 to 1,066 ms while the others wrote at 915.

So only a fixed margin helps, and it is cheap only under lasting overload, when regions begin the next tick late anyway and can use the time. After three ticks that each lack a fifth of their results, a gateway stops 20 ms sooner in each tick, up to 80, and goes back in the same way.
That costs less than a fifth, so it cannot keep itself going.

| One run each, in turn | Without: late | On time | With: late | On time |
| --- | ---: | ---: | ---: | ---: |
| The ten machines at twice the peak, with a zone away | 1.6% | 49% | 0.4% | 53% |
| The same again | 1.0% | 58% | 0.1% | 64% |
| The first, in the 33 ticks after the zone's return | 7.9% | 51% | 0.8% | 44% |
| The second, likewise | 4.6% | 50% | 1.6% | 42% |
| Four servers of one core with 400,000 queries, and no fault | 0.7% | 23% | 0.2% | 45% |
| The same with another seed | 0.3% | 5% | 1.0% | 34% |

Much of what was late after the return had been written by 950 ms, and was held up in `bench`'s own machines. The margin covers that too.

## What stands in the way

- A pause that is longer than the margin still makes its gateway's whole tick late, early pieces too.
- A lost gateway's feeds get one to three ticks `late`, since they take that long to resume. With those, the last two runs on the ten machines had 1.3% and 1.1% late from the loss to their end.
- In one of them a few streams stayed up to 2.7 s behind for a dozen ticks after the loss. That was not traced.
- A stream that has slipped past the last moment fetches its tick by itself. Fetching for it from the close, before its last write has ended, would save one late tick after a long stall. It needs a second cursor for each stream, and was not built.
