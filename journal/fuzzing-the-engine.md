# Fuzzing the engine with small thresholds

**Problem.** Two wrong `exact` results, [a rider's old slot](bugs/results/rider-got-its-old-slot.md) and [an unsorted trail layer](bugs/results/trail-layer-was-not-sorted.md), lay in lines that the tests ran.
Hotspots, hidden crowds and broken-off searches switch on only past hundreds or thousands of paths, so no quick test had them meet handoffs, probes or reused slots. An independent check found both within a minute, with 86 thresholds turned down in a copy of the source.

| How CI gets small thresholds | Verdict |
| --- | --- |
| Patch the classes as they load | The compiler copies constants to where they are used, so nothing is left to patch |
| Read each from a property | 86 switches in the product, which nobody should set, and no longer constants for the interpreter |
| Fleets of thousands, with the real thresholds | Brute force then takes most of a minute for a seed |
| **Compile a copy in the test** | A few seconds. A threshold that is renamed fails the test by name. |

Each block of 1,000 seeds has its own class loader, and its own choice of which classes get small thresholds.

**Bounds.** After a search the fuzzer holds what the watch remembers against the true scores: its deferred and tracked candidates, and its hotspot's tally. Seed 3119 finds the old slot in that way.
The bounds that are computed afresh in each search, of the forest's trees and the trails' outlines, are judged here only by the results, and by their own tests.

With the fixes, seeds 10000 to 19999 passed: 25 million results.

**What it finds,** with both fixes taken out: the old slot in 4 of 240 seeds, and the unsorted layer in 8 of 200 that choose trails on a wide map.
My first choice of seeds missed the second in 100 such seeds, in a block where only some classes had small thresholds. So CI's seeds are ones that are known to find each.
