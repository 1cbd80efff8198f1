# Why the covering team is slow just when it is needed

Half the city on five servers of 2 cores lost 387 results in 215 ticks of pauses and stolen time. Of those, 370 were in the tick after one server stopped, though the other team was whole and had loaded the tick by 200 ms.
It took 834 ms, where it usually takes 400. Its matching cost what it always does. The rest of each surviving process took 1.2 to 1.5 core-seconds, against 0.5.

On servers of one core, the optimising compiler was the largest part of that rest: 100 to 250 ms a second, two minutes into the load. It runs at nice 0 and matching at 4. We suppose that a fault leads into branches which compiled code has left out, but did not log that.

| Option | Verdict |
| --- | --- |
| A low priority from the start | [It lost](warm-up.md#the-compilers-turn): cold code on full cores stays cold |
| Faults in the warm-up | Not built. It would need a whole cluster in each process. |
| Nice 10 for that compiler, once the server has had paths for 45 s and there are teams | Kept as `benchmarks/yielding-compiler.patch`. Teams form only with time to spare, so it can compile in the pauses. It gained nothing at full size. |

## What it gains

300,000 vehicles on five servers of one core, side by side on a busy machine, with the same pauses and a crash at random moments of a tick. These two pairs did not wait for teams to lower the priority. Faults that met either cluster before its second team kept up are left out.

| One run each | Ticks' worth lost | The latest result after each, ms |
| --- | ---: | --- |
| Seven faults, nice 0 | 0.035 | 864, 737, 762, 860, 676, 856, 483 |
| Nice 10 | 0 | 758, 444, 643, 659, 668, 631, 623 |
| Another six, nice 0 | 0.016 | 397, 635, 733, 602, 807, 897 |
| Nice 10 | 0 | 754, 459, 680, 795, 451, 635 |

The whole city on five servers of 4 cores, in [one bad hour each](runs/bad-hours.md#with-the-heap-touched), lost nothing either way.

| | Latest result of a tick, ms: mean | The worst | Ticks over 600 ms | Cores |
| --- | ---: | ---: | ---: | ---: |
| **Nice 0, as shipped** | 396 | 639 | 3 | 8.7 |
| Nice 10 | 415 | 676 | 6 | 9.3 |

Servers of 2 cores, where the loss was seen, were not compared. They are the case to try it on.

## What stands in the way

- The priority cannot be raised again, so it would stay low after teams have merged. An overload that needs new code then waits longer for it. That was not measured.
- One team gains nothing.
