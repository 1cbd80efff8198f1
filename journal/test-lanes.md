# Tests on lanes

**The problem.** `.ci/run` took 50 minutes on 32 cores, most of which stood idle. `mvn -T verify` starts a module only once the tests of all that it depends on have passed, so thirteen modules ran in a line.
Tests that watch the wall clock also failed whenever something else took their cores, and four port pickers check a port and bind it later.

| Option | Verdict |
| --- | --- |
| JUnit's threads | Not tried. `cli`'s tests swap `System.out`, and threads share cores and ports. |
| Surefire's `forkCount` | Not tried. It shortens a module, but the modules still wait in their line. |
| One Maven for each module | Not tried. Each needs the others installed in a repository, or builds them again into folders that are in use. |
| **Build once, then a JVM for each class, queued on lanes** | Chosen |

A lane is four cores and a network namespace. The static checks and the trial of the release are two more jobs in the same queue. They build in copies of the sources, since the tests are using the checkout's jars.
The classes are found in the sources, and a class with no report fails the run. The JVM's flags are read from `pom.xml`, so `mvn verify` and the lanes cannot drift apart.

## Figures

One run on two lanes, beside other work on the machine's other 24 cores:

| | Seconds |
| --- | ---: |
| The build, without static checks | 21 |
| All 369 classes, added up | 4,565 |
| Of those, `simulation`; `cli`; `consensus` | 985; 803; 486 |
| The static checks, which are the longest job | 285 |
| The longest class, `PipelineTest` | 209 |

That suggested a little over ten minutes on eight lanes. But with all 32 virtual cores busy, classes that only compute took half as long again. The whole of `.ci/run`, in a fresh clone on eight lanes, took 859 s for 4,188 tests. A JVM for each class costs little: 146 classes took two seconds or less.
`PipelineTest` has since become eight classes, of 71 s at most.

## Wrong guesses

- `EndToEndTest` and `FaultsTest` were expected to need queueing by method. On four cores of their own they take 88 and 131 s.
- A strict compile after a quick one passes without checking anything, since Maven finds the classes up to date. That is one more reason for the copy.

**Limits.** The lanes share one disk, so a test that waits for fsync can still be slowed by another. The queue's order is a file that is brought up to date by hand.
