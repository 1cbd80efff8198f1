# The client and the load generator

All figures are from one shared 32-core machine with a load average of 35 to 135, so they compare only with each other.

## Is the JDK's HTTP client fast enough?

The city is 1,000 requests of 2,000 positions a second. Against a sink that only reads the body, one run each, as the mean
of the last three of six 5 s rounds:

| Set-up | Client CPU, ms a second |
| --- | --- |
| Defaults | 1,049 |
| Two carrier threads | 1,050 |
| Callbacks on the selector thread | 920 |
| Both | 793 |

Every set-up kept pace. The profile was flat, with the connection pool at 7% and encoding at 5%. The defaults stay: the
saving is a quarter of a core at most, and all decryption would move to one thread. The first 10 s cost two to five cores,
so a short run says little. `bench` as a whole took 1.65 cores and 7.6 GB while offering the full city to a cluster that
was refusing most of it.

Streams are dearer than they look. With 1,000 of them and a keep-alive every 200 ms, `bench` took 0.83 cores at only 20,000
vehicles. So it now stretches the period with the number of streams.

## When to leave a server

A tick closes 500 ms after its last batch is sent, so a paused server has to be noticed in much less. A timeout that short
on each request would send everything twice just when the cluster is slow. The client instead leaves a server that has
answered *nothing* for 200 ms, which an overloaded one does not do, and keeps the first attempt alive. Streams race a second
connection in the same way, so a false alarm delays nothing. Only this design was built.

With one of five servers stopped for 7 s under 50,000 vehicles and 3,000 queries, the slowest acknowledgement took 430 ms,
no position was refused and no result was stale. That is one trial.

## Retries after an outage

The first version repeated each batch on its own, at least once a second. In a full-city run on the overloaded machine the
cluster fell behind and the client's backlog filled. That is 8,000 batches, all for closed ticks, which allows eight
times the normal request rate, and the client itself turned away 39 million fresh positions. Now only 32 old batches are
repeated at a time, a 429 gets the longest pause at once, and a batch gives back its room as its positions settle.

## Checking without keeping the positions

Five minutes of the city are 10 GB. `bench` keeps only a bit for each refused position and a digest of each tick. After the
timed part it generates the traffic again from the seed and feeds the oracle what was accepted. In the overloaded run above,
where most positions were refused, all 31 samples were right, and checking them took under 30 s.

## Compilation dominates a server's first minutes

After 85 s of light load, one server had used 77 s of CPU, and 31 s of that was in the JIT compilers. Process CPU from a
short run therefore overstates the steady cost.

## Closing several ticks at once in replay

Stack samples found `replay` waiting for a tick's close 14 times in 17, so closes were sent five at a time. Side by side on 150
small ticks that took 7.6 s against 7.9 s. The servers set the pace, and closes stay one at a time.

## Its bounds in 0.7.0

Towards the 15 million unsettled positions, each batch counts as 24 more. Positions have their own connections, so no change delays them. A batch whose tick is about to close does not wait to share a request.
