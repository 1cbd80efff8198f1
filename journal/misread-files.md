# Files that are well formed and wrong

## The problem

Users' files gave `exact` results for the wrong question: offsets as shares of an edge, ticks written `20231114225903`, milliseconds at 10 Hz. The checks
of the time guessed from the gaps between ticks, with five constants. They missed those files, and refused a valid one in which parked cars reported every
ten minutes.

## What replaced them

| Sign | Why it holds |
| --- | --- |
| Nearly all vehicles that travel make under 0.1 m a tick | A walker makes 1.4 m a second, and a car 0.06 m a millisecond. Gaps no longer matter, and parked cars do not vote. |
| No offset is over 1 m | Shares and kilometres both are below that |
| Read as a clock, the step from `…59` to the next `…00` is like the others | Counted ticks do not skip 40 at each hundred |
| Over half the positions are invalid | Catches feet, another graph and swapped columns, whatever the cause |

We hoped that speed alone would do. It does not:

- Shares of an edge keep the right mean speed, as each vehicle jumps a whole edge at every junction. Where every bend is a node, nearly every step is such a jump.
- Clock digits are wrong in one step of sixty.
- Too fast proves nothing, since any jump is valid and a tick may be a minute.

What is lost: milliseconds go unnoticed if no vehicle gets 15 m from its start in three moves.

## Elsewhere

- The geometry check refused a graph although only coordinates are harmed by it. It now refuses those positions instead.
- Mirrored rows had to be equally long, but SUMO's lanes differ. They may now differ by 2%, up to 5 m. A pair that says it is one-way is two roads.
- The JDK's gzip reader drops whatever follows the data without a word. Commons Compress does not, and brings bzip2.
- A second decimal mark made rows invalid, and which rows depended on their order. It now refuses the file.
- HTTP and files each had a parser for a position, and disagreed about exponents in quotes and about a bad value in the unused form. `PositionFields` is the one.

## Five more, and what tells each from a sound file

| Input | It gave | Sign or cure | What we rejected |
| --- | --- | --- | --- |
| Offsets counted from where the vehicle entered, or from the `to` end | The wrong follower, with nothing refused | Each crossing of a junction votes for the reading under which the vehicle keeps its pace. It takes 4 votes, and ten to one. | "Too fast" by itself, since any jump is valid. Vehicles that jump at random vote for neither reading. |
| Times through a 32-bit float, or cut to minutes | 63% `conflict`, and a parked car first | Most rows conflict, *and* all ticks share a factor | The share of conflicts alone: a log at 10 Hz has 90%, and is sound |
| Two exports joined | Ticks with no reports, so everybody seemed parked | An export ends each tick with an empty batch. If nearly all ticks do, one that does not was lost. | Refusing any gap: the format allows them, and a gap that no query needs harms nothing |
| A bearing of 0 for "none" | A waiting car on the flyover above it | 0 is ignored at a `speed` under 1, or where the track does not go north | Ignoring every 0, which would break senders that mean north |
| A bollard | Two streets 60 m apart that are 3 km apart by car | The road is cut there, unless nothing else leads to the roads behind | Always cutting: the part behind is then dropped, and the cars that are in it have no road |

A server sees one position at a time, so a bearing of 0 with no `speed` still counts as north there.
