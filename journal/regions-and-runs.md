# How regions get their paths and finish a query together

> **Partly overturned.** Lost results are no longer computed again, and a joiner no longer rehearses: see [two-copies](two-copies.md) and [forty-regions](forty-regions.md).

**Problem.** A path has one owner, but a query near a border needs paths from several. Any server may die between any two
messages, and a careless handoff corrupts rankings without a trace.

## Pull, not push

Regions ask shards, and gateways ask regions. Each request says what the asker holds and what it wants, and the answer is
a function of the sealed log. Push was not built. It needs a subscription table on the sender, which is state that has to
survive the sender's death, and a second protocol for catching up. With pull, these are all the same request:

- the next tick;
- a change of owners;
- a dead server's region, spread over the others;
- a new server's first load;
- computing a lost tick again.

It costs no latency, since the request is already waiting when the seal commits. It does cost one message for each pair of
region and shard in every tick.

## Who merges

| Option | Why not, or why |
| --- | --- |
| Copy every path within reach to the query's region, and merge nothing | One jump of a rider, or a tenth neighbour across the bay, would copy a district while the tick waits. Not built. |
| A merger chosen by query id | Every query crosses the network twice, though most need one region. Not built. |
| **The rider's region merges** | It has the rider's window already. Chosen. |

The first plan was to send each neighbour a guessed guard and search again when the guess failed. With 50,000 queries some
guess fails in every tick, so every tick would pay for two rounds. Instead the rider's region searches first. Its own
k-th score is a true upper bound, so one round is certain to settle the query. A guess (the last k-th score plus a quarter)
is used only where neighbours supplied matches last time, since the local bound is loose there.

A probe carries the rider's whole window, about 200 bytes. Sending only the newest position would save little and would
make the neighbour's answer depend on what it had been sent before.

## Keeping regions in step

A region holds one tick, so it cannot move on while another may still probe it. All regions wait for each other at the end
of a tick. Keeping two ticks would avoid the wait, but in a healthy tick it ends most of a second before the next closes.

The wait is a matter of speed only. A probe names its tick and map, and a region that has moved on says so; the query is then
incomplete. That is why timeouts, repeats and reordering in the wait cannot give a wrong answer.

## Lost results

A subscriber may resume 60 ticks back, on any server, after the server that computed its results has died. Copying each
region's results to a second server covers one death, but not a power cut of all, nor ticks that nobody computed during an
outage. So recomputing from the log was needed anyway, and it is the only mechanism. It is a second run of the same code.

It is expensive, because it loads every path again. The common case, a stream that moves when its gateway dies and needs only
the tick in flight, avoids it: after a loss all regions search their current tick again, and a backfill is not ordered for
the first second.

## What went wrong

- A returning server took over its region a fixed eight ticks after it came up. On 5 machines of 4 cores with the full city,
  its JVM was still cold, and the return made 3 ticks stale: as many as the crash. It now follows its future region under a map
  that is never in force, and takes over when it has kept up for a whole epoch.
- Maps first started two ticks after they were decided, wherever that fell. One that starts in mid-epoch makes every shard
  work out its keys again, so small corrections now wait for the epoch.
