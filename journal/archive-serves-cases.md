# How does an agent get a ride's evidence without a shell?

**Problem.** In a trial as a ride-hailing firm, `incident` needed a shell on the archive's machine, which opens every vehicle's history and leaves no audit line. It refused ISO times, and with `--rider` the rider's own driver came second, in 372 of 480 seconds. The archive had no port, so only a log line told that evidence had stopped. The map had no street names.

The options below were weighed by reading the code. Only the chosen ones were built.

## Where a case is worked out

| Option | Why not |
| --- | --- |
| A route on the cluster's servers | They have four minutes of positions, and their cores have deadlines |
| A thread of the archive | With 2M vehicles a case takes 4 GB, and sizes its work to the whole heap. The launcher exits on running out of memory, so one agent's question could end the archive, which loses ticks for good after 200. |
| A second command over the same folder | Safe, but a second service to run, and its metrics would not be the writer's |
| **A child process for each case** | Chosen. It costs a JVM's start. |

The child runs under `nice -n 19`, with [the memory that the archive cannot take](bugs/archive/large-case-could-kill-the-archive.md), and asks the kernel to kill it first. It is killed when its client leaves or nine minutes pass, and ends by itself when its input closes, so a killed archive leaves none behind. The request goes by that input: arguments show in `ps`, and lose their letters in an ASCII locale.
The writer's heap holds the map's tiles. The answer [waits in a file](bugs/archive/large-case-was-cut-off.md), and is refused at 64 MB. The gateway takes 256 connections, so that a flood cannot use up the writer's descriptors. The two still share the disk, and nothing ranks their reads and writes.

## Who may ask

- A case has results and paths, so it needs `watch` and `vehicles`. `export` would have been the exact fit for history, but would let an agent's token read the whole fleet from the cluster.
- The tokens are in a file of the archive's own. The cluster's file would put its admin secret on another machine, and would give every user of the live map days of history without anybody deciding so.
- There is no mode without tokens, not even on loopback as a server has: any local user could then read a folder that is private to the archive's.
- The token is checked again when the case is ready, since that can be minutes later. The audit line is written before the answer, and names the rider even if the agent gave only the ride.

The audit log, token file, connection limit, TLS options, road tiles and page are the gateway's own. Only the check of a bearer token is new, since the servers' also knows phones' tokens and the majority's time. The page is the live map's `index.html`, with another script at `/app.js`.

## Alerts

The archive reports the seconds since it last wrote a newer tick. One stuck shard does not show there, but the archive exits after 100 ticks of that, and `up` does. Missed ticks are an age and not a counter: they are mostly found just after a start, before the first scrape, and `increase` never sees such a step.

`TailwatchPositionsRefused` fired at 0.1%, while [phones](fixes-as-they-come.md) have 3% conflicts, or 17% when their uploads overlap, and the trial had 2.7% late after tunnels. A higher limit for all would hide two devices with one id in a strict fleet. So the allowance is 25% conflicts and 5% late, of only the positions that came with `max_age_ms`.

## Street names

A column in `edges.csv` would change the fingerprint whenever a street is renamed, and so need a move to a new cluster. `streets.csv` has label points, about 200 m apart, and names no edge. A tile gives the first label in each of its quarters and of the quarters around it, so neighbours agree without a layout pass. Labels of adjacent quarters can overlap.

## One run

On Monaco's map, with one server, a window of 10 and 303 named vehicles, Chromium showed a ride of 28 ticks 1.7 s after the agent asked. The planted follower was first, and listed in all 28. The import wrote 1,754 labels.
With a case's process frozen for 4 s, the archive's newest tick was 0.5 s old, and that process was gone 7 s after its client left. A case whose process was killed got 503.

Later the README's steps ran on the same map with three servers, the default window, and 302 phones that sent JSON with `max_age_ms` and no tick. 97% of their fixes counted. Chromium showed the follower first on the live map, and a ride of 61 ticks 2.3 s after the agent asked.

## A large fleet

Scoring 2M vehicles took 0.5 s a tick on four cores, so a ride of a quarter of an hour would reach the nine minutes. Nearly all of that went on vehicles that were never near.

| Option | Verdict |
| --- | --- |
| An index by place, written with the files | Not built. It costs every tick of the archive, for the few rides that are opened, and old files lack it. |
| Keep the last windows of every vehicle, and read once | Not built. That is the 4 GB. |
| **Find who came near, and score only those** | Chosen. It reads the files three times, but twice only passes over the unwanted vehicles' codes. |

A vehicle that was never within R of the rider scores over W × R. So a list whose k-th score is no higher is exact. Other ticks are tried again, with R at 500 m, 1.5 km, 6 km and then without limit. A trail query needs only its own limit of 100 m.
Searches stop at 10 R, and a list counts only if none of its own distances was cut short.

The everyday city with UUIDs, a ride of 300 ticks, `incident --rider` on four cores of a busy host, one run each:

| | Seconds | CPU |
| --- | ---: | ---: |
| Every vehicle | 210 | 368 |
| Those that came near, for the same rider | 28 | 83 |
| Two other riders | 29, 21 | 89, 64 |
| The first rider, by trail | 19 | 56 |

The first two wrote the same bytes. What is left was not profiled, but inflating each tick's codes three times is its floor. A rider who is alone in the country still needs every vehicle scored.

```sh
java -cp 'benchmarks/target/classes:cli/target/lib/*' io.tailwatch.tools.archive.LargeArchive build/graphs/everyday-1 archive 2000000 420
./tailwatch incident --archive archive --graph build/graphs/everyday-1 --rider NAME --from 120 --until 419 --out case
```

## Not done

- The writer's lag during a large case was not measured.
- `token add` does not know the archive's file.
