# Making bench's figures true

## The clock

`bench` sent by its own machine's clock, and the client library judged lateness by it. On virtual machines that clock was up to 130 ms from the
cluster's. With mobile delay about 0.2% of all positions leave in each 20 ms before the close, so runs without a fault showed 99.3% to 99.9% saved.

| Option | Verdict |
| --- | --- |
| Correct only the latency, by an offset taken every 10 s | What it did. Sending and the verdict `late` stayed wrong. |
| Trust the server's verdict | Leaves out the network and the subscriber. |
| **Give the sender and the client one clock that follows the cluster's** | Built. Five exchanges a second; the one with the smallest error bound counts, and ages by 1 ms a second. |

On the same machines the offset was then -36 to -80 ms, moved by 14 ms in four minutes, and was known to within 7 ms. In 97 of 98 ticks
before a fault, every timely position was saved.

Events were also booked on their streams' own threads, so that with 160 feeds on 4 cores one event's bookkeeping delayed the next one's receipt.
One other thread does that now.

## Samples

Samples were drawn before the run, and dropped if the result was incomplete or an outcome in its 2W ticks was unknown. One fault left none.
Now each tick keeps a few answers for each kind of rider, and the choice is made afterwards. Unknown positions are sent again once their tick is over,
so that this saves nothing for a sender that does not repeat.

The oracle then had to be quicker. For the everyday city, on one core of a busy machine:

| Step | Before | After | By |
| --- | ---: | ---: | --- |
| Generating a tick again | 0.28 s | 0.28 s | Overlaps the rest |
| Storing a tick | 0.38 s | 0.29 s | Looking up the vehicles in a pass of its own |
| An answer | 2.2 to 6.3 s | 0.9 to 6.1 s | Leaving a vehicle once its reported slots pass the k-th score |

We guessed that the scan of 2M paths was the cost, but it was half: the rest is Dijkstra, at 120 ms for each node that the rider passes. The claimed k-th score
is a horizon for those searches that keeps the comparison exact. It does nothing for costly riders, whose scores span the map, so they are a third of the samples.

The aim was 30 s for the city's 64 samples. A virtual machine of 4 cores takes 0.5 to 0.9 s for each tick of the run, so a minute or two. It is bound by CPU: generating and storing every tick
again, and up to 120 whole searches for a flickering rider.

Keeping the positions instead of generating them again would take 32 MB a tick, and touching fresh memory stalls the sender.

## Keeping up

One core generates a clean city in 0.13 s and an everyday one in 0.28 s, so five cities cannot be one fleet. A part is now fleets of at most 2M, generated side
by side: 10M vehicles on the tenfold map take 0.5 s a tick on five cores, after 37 s of preparation.

When three small servers started cold and slowly, the client's repeats starved the generator, and `bench` fell 3.5 s behind. Every batch was then late, and reading 2M refusals a second kept it
there: for 15 ticks nothing was saved. It now generates eight ticks ahead, and a batch that it has itself kept past the close is counted as lost but not sent. That case has not been run again.

## A surge

`--surge 100000` nearly triples the everyday city's queries, all on costly riders, for 20 ticks. On 5 × 4, one run each:

| Commit | Ordinary riders on time | Saved meanwhile | Disturbed ticks after it | Marked down |
| --- | --- | --- | --- | --- |
| `605912b` | 73% | 99.6% | 1 | One, after a pause of 408 ms, 14 ticks later |
| `a0f8836` | 80% | 99.8% | 9, each 98% on time | None |

The aim is 99%, every position, and 3 ticks. In the second run searches had from about 120 to 770 ms after the close, which is 13 core-seconds, and used 4 to 7. Events then
took 160 to 360 ms more to arrive, so some were late whatever their rider. Afterwards one region still needed twice the mean.
