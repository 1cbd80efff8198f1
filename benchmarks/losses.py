"""For pinned.py: what the teams did, and what each tick that lost results waited for. It reads the servers' logs."""
import os
import re
import statistics
import threading
import time
from collections import defaultdict
from collections.abc import Sequence
from datetime import datetime
from pathlib import Path

LOGGING = " ".join(
    f"-Dorg.slf4j.simpleLogger.log.io.tailwatch.{name}=debug"
    for name in ("server.trace.TraceNews", "control.steering.Steering")
)
STEPS = ("SEAL", "LOAD", "MERGE", "WRITE")
WORST_TICKS = 6
SYNC_EVERY_SECONDS = 0.04
SLOW_SYNC_SECONDS = 0.1


class DiskProbe:
    """Times small syncs beside the servers' own. They share one disk here, so its stalls hold up every replica."""

    def __init__(self, folder: Path) -> None:
        self.slow: list[tuple[float, float]] = []
        """Each one's start and end."""
        file = os.open(folder / "probe", os.O_WRONLY | os.O_CREAT)
        threading.Thread(target=self.run, args=(file,), daemon=True).start()

    def run(self, file: int) -> None:
        while True:
            start = time.time()
            os.pwrite(file, b"x", 0)
            os.fdatasync(file)
            if (end := time.time()) - start > SLOW_SYNC_SECONDS:
                self.slow.append((start, end))
            time.sleep(SYNC_EVERY_SECONDS)

    def stalls(self, first: float, last: float) -> list[tuple[float, float]]:
        return [(start, end) for start, end in self.slow if start < last and end > first]


class Logs:
    def __init__(self, folder: Path) -> None:
        self.ends: dict[int, dict[int, dict[str, int]]] = defaultdict(dict)
        """By tick and server, the milliseconds after the close at which each step ended."""
        self.teams: list[tuple[float, str]] = []
        self.drains: list[tuple[float, str]] = []
        self.stalls = 0
        for log in sorted(folder.glob("server-*.log")):
            server = int(log.stem.split("-")[1])
            text = log.read_text()
            for tick, steps in re.findall(r"TraceNews - Tick (\d+): \{(.*)\}", text):
                self.ends[int(tick)][server] = {step: int(ms) for step, ms in re.findall(r"(\w+)=(-?\d+)", steps)}
            for at, teams in re.findall(r"^(\S+) .* The teams are now \[(.*)\]", text, re.M):
                self.teams.append((datetime.fromisoformat(at).timestamp(), teams.replace(" ", "")))
            for at, symptom in re.findall(r"^(\S+) WARN Drainer - This server ([^,;]*)", text, re.M):
                self.drains.append((datetime.fromisoformat(at).timestamp(), f"{server} {symptom}"))
            self.stalls += text.count("has stalled while")

    def steps(self, ticks: Sequence[int]) -> str:
        def median(server: int, step: str) -> str:
            ends = [self.ends[tick][server][step] for tick in ticks if step in self.ends[tick].get(server, {})]
            return f"{statistics.median(ends):.0f}" if ends else "-"

        servers = sorted({server for ends in self.ends.values() for server in ends})
        return " ".join("/".join(median(server, step) for step in STEPS) for server in servers)


def explain(folder: Path, ticks: list[dict[str, str]], faults: list[tuple[float, str]], disk: DiskProbe) -> list[str]:
    """A fault is its start and its name. Times are seconds from the first measured tick's close."""
    logs = Logs(folder)
    measured = {int(row["tick"]): row for row in ticks if row["measured"] == "1"}
    zero = min(measured) + 1.5
    changes = sorted(logs.teams)
    teams = [f"{at - zero:.0f}: {now}" for (at, now), (_, old) in zip(changes, [(0.0, "")] + changes) if now != old]
    stalls = [1000 * (end - start) for start, end in disk.stalls(zero, max(measured) + 2.5)]
    drains = [f"{at - zero:.0f}: {drain}" for at, drain in sorted(logs.drains)]
    lines = [
        f"Teams from {', '.join(teams) or 'never'}; {logs.stalls} verdicts on leaders",
        f"Drained as slow: {', '.join(drains) or 'none'}",
        f"The disk stalled {len(stalls)} times, for {max(stalls, default=0):.0f} ms at most",
        f"By server, {'/'.join(STEPS).lower()} usually end at {logs.steps(list(measured))} ms",
    ]
    lost = {tick: int(row["due"]) - int(row["on_time"]) for tick, row in measured.items()}
    for tick in sorted(sorted(filter(lost.get, lost), key=lambda tick: -lost[tick])[:WORST_TICKS]):
        start, name = max((fault for fault in faults if fault[0] < tick + 2.5), default=(zero, "no fault"))
        incomplete = int(measured[tick]["incomplete"])
        close = tick + 1.5
        stalled = "".join(
            f"; the disk stalled from {1000 * (first - close):.0f} to {1000 * (last - close):.0f}"
            for first, last in disk.stalls(close, close + 0.8)
        )
        lines.append(
            f"{close - zero:.0f}: {incomplete} incomplete, {lost[tick] - incomplete} late;"
            f" {name} at {start - zero:.2f}; {logs.steps([tick])}{stalled}"
        )
    return lines
