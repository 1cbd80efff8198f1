"""For pinned.py: what the teams did, and what each tick that lost results waited for. It reads the servers' logs."""
import re
import statistics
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


class Logs:
    def __init__(self, folder: Path) -> None:
        self.ends: dict[int, dict[int, dict[str, int]]] = defaultdict(dict)
        """By tick and server, the milliseconds after the close at which each step ended."""
        self.teams: list[tuple[float, str]] = []
        self.stalls = 0
        for log in sorted(folder.glob("server-*.log")):
            server = int(log.stem.split("-")[1])
            text = log.read_text()
            for tick, steps in re.findall(r"TraceNews - Tick (\d+): \{(.*)\}", text):
                self.ends[int(tick)][server] = {step: int(ms) for step, ms in re.findall(r"(\w+)=(-?\d+)", steps)}
            for time, teams in re.findall(r"^(\S+) .* The teams are now \[(.*)\]", text, re.M):
                self.teams.append((datetime.fromisoformat(time).timestamp(), teams.replace(" ", "")))
            self.stalls += text.count("has stalled while")

    def steps(self, ticks: Sequence[int]) -> str:
        def median(server: int, step: str) -> str:
            ends = [self.ends[tick][server][step] for tick in ticks if step in self.ends[tick].get(server, {})]
            return f"{statistics.median(ends):.0f}" if ends else "-"

        servers = sorted({server for ends in self.ends.values() for server in ends})
        return " ".join("/".join(median(server, step) for step in STEPS) for server in servers)


def explain(folder: Path, ticks: list[dict[str, str]], faults: list[tuple[float, str]]) -> list[str]:
    """A fault is its start and its name. Times are seconds from the first measured tick's close."""
    logs = Logs(folder)
    measured = {int(row["tick"]): row for row in ticks if row["measured"] == "1"}
    zero = min(measured) + 1.5
    changes = sorted(logs.teams)
    teams = [
        f"{time - zero:.0f}: {now}" for (time, now), (_, old) in zip(changes, [(0.0, "")] + changes) if now != old
    ]
    lines = [
        f"Teams from {', '.join(teams) or 'never'}; {logs.stalls} verdicts on leaders",
        f"By server, {'/'.join(STEPS).lower()} usually end at {logs.steps(list(measured))} ms",
    ]
    lost = {tick: int(row["due"]) - int(row["on_time"]) for tick, row in measured.items()}
    for tick in sorted(sorted(filter(lost.get, lost), key=lambda tick: -lost[tick])[:WORST_TICKS]):
        start, name = max((fault for fault in faults if fault[0] < tick + 2.5), default=(zero, "no fault"))
        incomplete = int(measured[tick]["incomplete"])
        lines.append(
            f"{tick + 1.5 - zero:.0f}: {incomplete} incomplete, {lost[tick] - incomplete} late;"
            f" {name} at {start - zero:.2f}; {logs.steps([tick])}"
        )
    return lines
