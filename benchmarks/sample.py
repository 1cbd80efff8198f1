#!/usr/bin/env python3
"""Records what a server's machine and threads do, twenty times a second, until the server ends or this is interrupted.

    benchmarks/sample.py PID server-0.samples

phases.py reads the file. It takes about 3% of a core, and needs Linux.
"""
import argparse
import contextlib
import gzip
import json
import os
import random
import re
import signal
import sys
import time
from collections import Counter
from pathlib import Path

PERIOD_SECONDS = 0.05
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


class Threads:
    """Microseconds that the threads of each name have run, and have waited for a core, since the last reading."""

    def __init__(self, pid: int) -> None:
        self.folder = Path(f"/proc/{pid}/task")
        self.files: dict[str, tuple[int, str]] = {}
        self.before: dict[str, tuple[int, int]] = {}

    def find_new(self) -> None:
        for task in self.folder.iterdir():
            if task.name not in self.files:
                with contextlib.suppress(OSError):
                    name = re.sub(r"(?<!^C)[-#@]?\d+", "", (task / "comm").read_text().strip())
                    self.files[task.name] = os.open(task / "schedstat", os.O_RDONLY), name

    def read(self) -> tuple[Counter[str], Counter[str]]:
        running: Counter[str] = Counter()
        queued: Counter[str] = Counter()
        for thread, (file, name) in list(self.files.items()):
            try:
                ran, waited, _ = map(int, os.pread(file, 99, 0).split())
            except OSError:
                os.close(self.files.pop(thread)[0])
                continue
            ran_before, waited_before = self.before.get(thread, (ran, waited))
            self.before[thread] = ran, waited
            running[name] += (ran - ran_before) // 1000
            queued[name] += (waited - waited_before) // 1000
        return +running, +queued


class Gauge:
    """The same reads from all over a large array each time, so their CPU time tells a slow host from a busy one."""

    def __init__(self) -> None:
        self.memory = os.urandom(64 << 20)
        self.places = [random.randrange(len(self.memory) // 2) for _ in range(1000)]

    def micros(self) -> int:
        memory, shift = self.memory, random.randrange(len(self.memory) // 2)
        start = time.thread_time_ns()
        for place in self.places:
            _ = memory[place + shift]
        return (time.thread_time_ns() - start) // 1000


def machine(pid: int, cores: set[str]) -> Counter[str]:
    """Totals since the boot: milliseconds of the server's cores in each state, and bytes sent and written."""
    totals: Counter[str] = Counter()
    for name, *jiffies in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in cores:
            totals.update({state: 10 * int(count) for state, count in zip(CPU_STATES, jiffies)})
    links = [line.split() for line in Path(f"/proc/{pid}/net/dev").read_text().splitlines()[2:]]
    totals["sent"] = max(int(link[9]) for link in links if link[0] != "lo:")
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    totals["written"] = 512 * max(int(disk[9]) for disk in disks)
    return totals


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("pid", type=int)
    parser.add_argument("out", type=Path)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    # Late samples would blur the phases.
    with contextlib.suppress(PermissionError):
        os.nice(-10)
    cores = {f"cpu{core}" for core in os.sched_getaffinity(options.pid)}
    threads, gauge, before = Threads(options.pid), Gauge(), machine(options.pid, cores)
    with gzip.open(options.out, "wt", compresslevel=3) as out, contextlib.suppress(OSError, KeyboardInterrupt):
        for count in range(sys.maxsize):
            if count % 20 == 0:
                threads.find_new()
            time.sleep(PERIOD_SECONDS - time.time() % PERIOD_SECONDS)
            now, totals = time.time(), machine(options.pid, cores)
            running, queued = threads.read()
            sample = {"ms": round(now * 1000), "cores": len(cores), "gauge": gauge.micros(), "machine": totals - before}
            print(json.dumps(sample | {"running": running, "queued": queued}), file=out)
            before = totals


if __name__ == "__main__":
    main()
