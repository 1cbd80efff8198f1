#!/usr/bin/env python3
"""Tabulates when each step of the ticks ended, what the cores did, and why the last server was last.

    benchmarks/phases.py FOLDER

The folder and those below it hold server-ID.log and, from sample.py, server-ID.samples. Ticks must last a second,
and servers log their steps: TAILWATCH_JAVA_OPTS=-Dorg.slf4j.simpleLogger.log.io.tailwatch.server.trace=debug
"""
import argparse
import bisect
import gzip
import json
import math
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from statistics import mean, median

TICK_MS = 1000
STEPS = ["SEAL", "LOAD", "SEARCH", "MERGE", "COPY", "WRITE"]

# A region that lacks one of these was broken off, after five sixths of the tick.
REGION_STEPS, BROKEN_OFF_MS = ["LOAD", "SEARCH", "MERGE"], 833

# Each ends with its step, on each server by itself.
PHASES = {
    "LOAD": "Close to load (waits for shards)",
    "SEARCH": "Own search",
    "MERGE": "Probes (waits for other regions)",
    "WRITE": "Delivery (waits for the last region)",
    "NEXT": "Pause (waits for the next close)",
}
THREADS = {
    "matching": r"matching",
    "collector": r"GC |G |VM Thread",
    "compiler": r"C[12] ",
    "sending": r"vert.x|feed|streams|results",
}
USES = [*THREADS, "log and rest", "outside", "stolen", "disk", "idle"]


def quantile(values: Iterable[float], share: float) -> float:
    ranked = sorted(values)
    return ranked[max(0, math.ceil(share * len(ranked)) - 1)]


def table(head: list[str], rows: Iterable[list[str]]) -> None:
    for row in [head, ["---"] + ["---:"] * (len(head) - 1), *rows]:
        print("| " + " | ".join(row) + " |")
    print()


class Server:
    def __init__(self, samples: Path, close_delay_ms: int) -> None:
        self.name = samples.stem
        self.close_delay_ms = close_delay_ms
        with gzip.open(samples, "rt") as lines:
            self.samples = [json.loads(line) for line in lines]
        self.times = [sample["ms"] for sample in self.samples]
        self.cores = self.samples[0]["cores"]
        self.ends: dict[int, dict[str, int]] = {}
        for tick, steps in re.findall(r"Tick (\d+): \{(.*)}", samples.with_suffix(".log").read_text()):
            ends = {step: int(ms) for step, ms in re.findall(r"(\w+)=(-?\d+)", steps)}
            if self.times[0] < self.close(int(tick)) < self.times[-1] - 2 * TICK_MS:
                self.ends[int(tick)] = (dict.fromkeys(REGION_STEPS, BROKEN_OFF_MS) if "START" in ends else {}) | ends

    def close(self, tick: int) -> int:
        return (tick + 1) * TICK_MS + self.close_delay_ms

    def used(self, tick: int, start: float, end: float) -> dict[str, float]:
        """The milliseconds of that part of a tick by what the mean core did, and the megabytes sent and written."""
        start, end = start + self.close(tick), end + self.close(tick)
        uses: dict[str, float] = defaultdict(float)
        for index in range(bisect.bisect(self.times, start), bisect.bisect_left(self.times, end) + 1):
            before, after, sample = self.times[index - 1], self.times[index], self.samples[index]
            share = (min(end, after) - max(start, before)) / (after - before)
            machine = Counter(sample["machine"])
            for thread, micros in sample["running"].items():
                use = next((use for use, names in THREADS.items() if re.match(names, thread)), "log and rest")
                uses[use] += share * micros / 1000 / self.cores
            for use, state in ("stolen", "steal"), ("disk", "iowait"), ("idle", "idle"):
                uses[use] += share * machine[state] / self.cores
            for total in "sent", "written":
                uses[total] += share * machine[total] / 1e6
        uses["outside"] = end - start - sum(uses[use] for use in USES)
        return uses

    def gauge(self, tick: int) -> float:
        index = bisect.bisect(self.times, self.close(tick))
        return float(median(sample["gauge"] for sample in self.samples[max(0, index - 10): index + 30]))

    def phases(self, tick: int) -> Iterable[tuple[str, int, int]]:
        start = 0
        for step in PHASES:
            end = max(start, min(TICK_MS, self.ends[tick].get(step, TICK_MS if step == "NEXT" else start)))
            yield step, start, end
            start = end


def ends_of(servers: list[Server], tick: int, step: str) -> dict[Server, int]:
    return {server: server.ends[tick][step] for server in servers if step in server.ends.get(tick, {})}


def print_steps(servers: list[Server], ticks: list[int], slowest: list[int]) -> None:
    def cells(step: str, of: list[int]) -> list[str]:
        ends = [list(found.values()) for tick in of if (found := ends_of(servers, tick, step))]
        return [f"{median(quantile(each, share) for each in ends):.0f}" if ends else "" for share in (0.5, 0.9, 1)]

    head = ["Step ended, ms after the close", "Half", "90%", "Last", "Slowest ticks: half", "90%", "Last"]
    table(head, ([step.title(), *cells(step, ticks), *cells(step, slowest)] for step in STEPS))


def print_uses(servers: list[Server], ticks: list[int]) -> None:
    totals: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    turns = [(server, tick) for server in servers for tick in ticks if "LOAD" in server.ends.get(tick, {})]
    for server, tick in turns:
        for step, start, end in server.phases(tick):
            for use, amount in server.used(tick, start, end).items():
                totals[PHASES[step]][use] += amount / len(turns)
    totals["The whole tick"] = {use: sum(uses[use] for uses in totals.values()) for use in [*USES, "sent", "written"]}

    def row(phase: str, uses: dict[str, float]) -> list[str]:
        ms = sum(uses[use] for use in USES)
        shares = [f"{uses[use] / max(ms, 1):.0%}" for use in USES]
        return [phase, f"{ms:.0f}", *shares, f"{uses['sent']:.1f}", f"{uses['written']:.1f}"]

    head = ["A server's phase", "ms", *(use.capitalize() for use in USES), "MB sent", "MB written"]
    table(head, (row(phase, uses) for phase, uses in totals.items()))


def lag_by_cause(servers: list[Server], tick: int) -> tuple[Server, dict[str, float]]:
    """The server whose search ended last, and the milliseconds by which each cause put it behind the mean."""
    loads, searches = ends_of(servers, tick, "LOAD"), ends_of(servers, tick, "SEARCH")
    last = max(searches, key=lambda server: searches[server])
    used = {server: server.used(tick, loads[server], max(loads[server], end)) for server, end in searches.items()}

    def excess(*uses: str) -> float:
        return sum(used[last][use] - mean(each[use] for each in used.values()) for use in uses)

    slowness = used[last]["matching"] * (1 - mean(server.gauge(tick) for server in searches) / last.gauge(tick))
    return last, {
        "Loaded later": loads[last] - mean(loads.values()),
        "More work": excess("matching") - slowness,
        "A slower machine": slowness,
        "Its host took its cores": excess("stolen"),
        "The collector": excess("collector"),
        "Other threads took its cores": excess("compiler", "sending", "log and rest", "outside"),
        "Cores stood idle": excess("idle", "disk"),
    }


def print_causes(servers: list[Server], ticks: list[int], slowest: list[int]) -> None:
    lags = {tick: lag_by_cause(servers, tick) for tick in ticks}
    rows = [
        [cause, *(f"{mean(lags[tick][1][cause] for tick in of):.0f}" for of in (ticks, slowest))]
        for cause in lags[ticks[0]][1]
    ]
    table(["The last search, ms behind the mean", "All ticks", "Slowest ticks"], rows)
    print("Last most often:", Counter(last.name for last, _ in lags.values()).most_common(3))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--close-delay-ms", type=int, default=500)
    parser.add_argument("--ticks", type=int, nargs=2, default=(0, sys.maxsize), metavar="TICK", help="first and last")
    options = parser.parse_args()
    servers = [Server(path, options.close_delay_ms) for path in sorted(options.folder.rglob("server-*.samples"))]
    known = sorted({tick for server in servers for tick in server.ends})
    known = [tick for tick in known if options.ticks[0] <= tick <= options.ticks[1]]
    ticks = [tick for tick in known if ends_of(servers, tick, "SEARCH") and ends_of(servers, tick, "WRITE")]
    slowest = sorted(ticks, key=lambda tick: -max(ends_of(servers, tick, "MERGE").values()))[: len(ticks) // 20 + 1]
    print(f"{len(servers)} servers, {len(ticks)} ticks. The slowest are the {len(slowest)} whose merges ended last.\n")
    print_steps(servers, ticks, slowest)
    print_uses(servers, ticks)
    print_causes(servers, ticks, slowest)


if __name__ == "__main__":
    main()
