# The release checks of 0.7.0

A model that wrote none of the product ran these on 7824a65e. Later commits change the Kafka sink, whose runs name theirs, and three lines of `PathRoute`, which no run here had.
They ran side by side on one virtual machine of 32 cores, which was nearly full. [The promises were checked apart](check-of-0.7.0.md).

**Two wrong answers were found and fixed, both in the Kafka sink.** Seed 31 fails on four cores.

## Faults and the simulation

| Run | Cores | Outcome |
| --- | ---: | --- |
| `faults --faults all` | 8 | Passed, in 54 minutes: 61 steps, 13.0M saved positions and 216,127 answers of the oracle. Most steps had two teams. |
| The three zone faults | 8 | Passed, with one stale tick after the start and one in `zones-apart` |
| Seed 31, `majority-down,long-outage` | 4 | **Failed 3 of 3,** with `NO_RECOVERY`, and `HELD_UP` 31, 35 and 71 times |
| The same once more, beside d8e8f431 | 4 each | **Both failed** in that way, with 79 and 75 stale ticks. d8e8f431 also delivered one result late as `exact`. |
| Seeds 100000 to 104999 | 4 | Passed |

No run of seed 31 reached `long-outage`. The first was not well 60 s after its start, and the rest 60 s after `majority-down`. None lost data or gave a wrong answer.
[Earlier runs](../backlog-on-busy-cores.md) mostly failed with `HELD_UP` alone. The pair shows that no change since d8e8f431 is the cause. It does not tell a slow host from an earlier change.

## Earlier releases

The tests' fixtures have no file of 9273aba3, only a control log of 16a7ad5a, and archives that a test writes itself. So all seven releases were built and run.
Each ran three servers with 60 vehicles and 21 standing queries, and its own `archive` and `backup` if it had them, and was then killed.

| Release | Data folders | Archive | Backup |
| --- | --- | --- | --- |
| c7d8627, 55da99f, c06c42b | Whole | Had none | Had none |
| 49c645b, e565b5a | Whole | Whole, and goes on | Had none |
| 9273aba3, 16a7ad5a | Whole | Whole, and goes on | Restores |

That holds on both clocks. All queries stood, the export had all 1,440 positions, and later results and `incident` equalled brute force. On the manual clock, `backup --data` of each folder restored too.
With four clusters on four cores, the wall-clock runs of 49c645b, e565b5a and 9273aba3 first met an `incomplete` result. Each passed its one repeat, on two cores of its own.

## The upgrade through a standby

Three servers of 16a7ad5a, three of the new build, `archive` and `bench` shared the cores. Other queries came and went throughout.

| Cores | Vehicles | Exact and on time | At the switch |
| ---: | ---: | ---: | --- |
| 8 | 20,000 | 100% of 76,000 | No gap. All 3.8M positions were accepted. |
| 4 | 10,000 | 99.38% | **The first tick was stale, and a fifth of the next.** A new server stood still for 364 ms just then. |
| 4 | 20,000 | 89.95% | It shows nothing: the standby fell 31 s behind, and the load ended at the switch. A build shared those cores. |

No run lost a query or a tick's event, or differed from the oracle. One query's `exact` results were also compared with the archive's, across the switch.
A new server took three to four times an old one's CPU, averaged over a run in which it started cold and the old ones stopped early.

## The README

Its demo, `replay` and HTTP commands work as written from a fresh clone of bc10d5d9, and from its archive with the checkout moved away. `./run-tests` was left to CI.
In an earlier trial, on 293449ed at a load average near 200, the HTTP commands got 503 just after `Ready`.

## The older bugs' cases

Most had one or two cores, and time ran out before all had run.

| Cases of | All | Hold | Fail | No longer apply | No verdict | Not run, or stopped |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 0.5.0's bugs | 84 | 72 | 1 | 2 | 5 | 4 |
| 0.3.0's bugs | 66 | 41 | 0 | 2 | 5 | 18 |
| Odd inputs | 12 | 11 | 0 | 0 | 0 | 1 |

- **The one that fails** is known: [a pause and then a death](../bugs/replication/pause-then-death-stops-a-majority.md) stop two servers of three.
- Six that hold first gave no verdict, and were repeated on more cores. In four of them a standby had not become whole.
- Those that no longer apply force a switch, follow a standby, or grow a cluster of one. All three acts are refused. With three founders, one of the last two holds and the other gave no verdict.
- Copies of folders taken one after another now count as holding: they do not start, but `backup --data` restores their query.
- **No verdict is no pass.** Those cases never reached their trigger or a well cluster, and the causes were not traced. They are of an early way back, one ride too many in Kafka, a refused leader, three kinds of resume, gzip refusals, and three kinds of empty or partial data folder.
- Most that were not run need minutes or four cores: full heaps, rolling restarts, leaders' handovers and forty servers. The odd input, of phones, has no verdict of its own.

Changed steps: cases found a cluster at a terminal, name a version when they use an id again, skip `resumed` records, use no state topic, and expect `--force` to be refused. [Others were changed before](check-of-sites-and-direct-writes.md).

### `carry.late.ms`

| Plugin | Timely positions in their own tick | Timely positions saved just after a late one |
| --- | ---: | ---: |
| 293449ed, whose placement 7824a65e has too | **0 of 15** | Not run |
| bc10d5d9 | 15 of 15 | **0 of 8** |
| 063bb466 | 15 of 15 | 8 of 8 |

[That bug](../bugs/kafka/kafka-carried-timely-positions.md) had been fixed in 0.6.0. It was marked obsolete when the setting went, and came back with the setting. The fixes' changes to tests loosen nothing.
Four other Kafka cases ran with the plugin of bc10d5d9, and the rest with that of 063bb466.

## What went wrong in the checking

- Seven cases at a time on four cores gave no verdict for a third. One core for each was too little for cases with a standby.
- In that trial, on 293449ed, one of 20 ticks before a switch was `incomplete` when resumed, as the README allows.
