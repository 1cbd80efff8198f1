"""For pinned.py: what servers use when they have no load."""
import os
import re
import time
from contextlib import suppress
from pathlib import Path
from statistics import mean

START_SECONDS = 30


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def wakes(pid: int) -> dict[str, int]:
    """By thread, since a thread that ends takes its count along."""
    counts = {}
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            status = (thread / "status").read_text()
            counts[thread.name] = int(re.findall(r"\nvoluntary_ctxt_switches:\s*(\d+)", status)[0])
    return counts


def measure(pids: list[int], settling: int, seconds: int) -> str:
    """The servers have just been started."""
    time.sleep(START_SECONDS)
    start = [cpu_seconds(pid) for pid in pids]
    time.sleep(max(0, settling - START_SECONDS))
    before = {pid: (cpu_seconds(pid), wakes(pid)) for pid in pids}
    time.sleep(seconds)
    cores = [(cpu_seconds(pid) - used) / seconds for pid, (used, _) in before.items()]
    woken = [
        sum(count - counts.get(thread, 0) for thread, count in wakes(pid).items()) / seconds
        for pid, (_, counts) in before.items()
    ]
    return (
        f"First {START_SECONDS} s: {mean(start):.1f} core-seconds a server, {max(start):.1f} at most\n"
        f"Idle: {mean(cores):.3f} core a server, {max(cores):.3f} at most; {mean(woken):.0f} wake-ups a second"
    )
