# Does a heap that is full of both queries and positions run out?

Two entries left that open: the [table's limit](bugs/memory/queries-larger-than-the-heap.md) and the [replicas' room](bugs/memory/log-larger-than-the-heap.md) do not know of each other. A third asked whether [a heap that is touched early](a-settled-heap.md) outgrows its machine.

One server on the manual clock, with 16 excluded ids in each query:

| Load | Heap | Result |
| --- | --- | --- |
| 28,000 queries and 48,000 vehicles, when both were refused; then a kill and a restart | The default for a machine of 1 GiB | It stayed up in both of two runs. Peak resident memory was 864 MB. |
| 240,000 queries and 7.2M open positions of a million vehicles, saved under 6 GB | 250, 290 and 350 MB, with 3M of the positions | Exit code 2, as for a table that does not fit |
| The same, with the table at about nine tenths of its limit | 470 and 500 MB | It was up after 18 s, with all queries and vehicles |

None ran out of heap, so nothing was changed. What a start touches is within the heap's limit.

**Not tried.** A hung disk on top of that; a machine of 16 GiB; and a heap that is shrunk to over 1.5 GB, where the two limits add up to more than all of it. That takes a table of 650 MB, which only a heap of over 10 GB admits.
