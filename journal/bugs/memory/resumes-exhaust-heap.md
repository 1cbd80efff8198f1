# Twelve resumes of a large feed ran a server out of heap

Status: fixed.

Found by an independent check by a model that wrote none of the product. One JSON event was 46 MB. Twelve subscribers resumed, each from its own tick, and the server died within seconds.

**Cause.** The outbox counted an event only once it was encoded, so eight batches began while it was empty, and each took three times its event's size. On the manual clock nothing bounded their number.
Nothing bounded one event either, up to an overflow past 1 GB.

**Fix.** A batch reserves its expected bytes once it knows its queries. A large one that is not the present's waits for its turn, and gives up its place meanwhile, so riders' resumes pass it.
Slow readers of large events are closed after two ticks once three such events are held. A stream whose one event would take over an eighth of the heap is ended, and those that would need that event get 429 for 10 s.

The first version judged a whole batch, which was bounded by its results and not their matches. A model that tested the fix found a feed of 10 MB events refused when it resumed 12 ticks back.
A batch is now bounded by its matches, and the limit is on one event.

Encoding slice by slice would need no such limit, but each subscriber would then encode for itself, on its event loop.

**Cost.** Resumes of events over about 13 MB go one or a few at a time. The size is reckoned for 64-bit ids, so a feed with short ids is refused at about half of the limit.

**Test.** `LargeEventsTest`.
