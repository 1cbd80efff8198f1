#!/usr/bin/env python3
"""Starts servers with TLS and no load, and prints a server's mean CPU time and wake-ups by thread, for each period.

    benchmarks/threads.py --graph town --periods 30,30,60

The servers share the cores that this script may use. Needs Linux.
"""
import argparse
import contextlib
import os
import re
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

SHOWN_THREADS = 28


class Meter:
    """Samples each second, since a thread that has ended can no longer be read."""

    def __init__(self, pids: list[int]) -> None:
        self.pids = pids
        self.nanos_before: dict[str, int] = {}
        self.wakes_before: dict[str, int] = {}

    def sample(self, nanos: Counter[str], wakes: Counter[str]) -> None:
        for task in (task for pid in self.pids for task in Path(f"/proc/{pid}/task").iterdir()):
            with contextlib.suppress(OSError):
                name = re.sub(r"(?<!^C)[-#@]?\d+", "", (task / "comm").read_text().strip())
                ran, _, slices = map(int, (task / "schedstat").read_text().split())
                nanos[name] += ran - self.nanos_before.get(task.name, 0)
                wakes[name] += slices - self.wakes_before.get(task.name, 0)
                self.nanos_before[task.name], self.wakes_before[task.name] = ran, slices

    def report(self, seconds: int) -> None:
        nanos: Counter[str] = Counter()
        wakes: Counter[str] = Counter()
        end = time.time() + seconds
        while time.time() < end:
            time.sleep(min(1, max(0, end - time.time())))
            self.sample(nanos, wakes)
        nanos["all"], wakes["all"] = nanos.total(), wakes.total()
        print(f"{'Thread':18} core-seconds  ms a second  wake-ups a second")
        for name, used in nanos.most_common(SHOWN_THREADS):
            each = used / 1e9 / len(self.pids)
            woken = wakes[name] / len(self.pids) / seconds
            print(f"{name:18} {each:12.2f} {1000 * each / seconds:12.1f} {woken:18.0f}")
        print(flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--servers", type=int, default=5)
    parser.add_argument("--graph", required=True)
    parser.add_argument("--periods", default="30,30,60", help="seconds of each, from the servers' start")
    parser.add_argument("--launcher", default=str(Path(__file__).parent.parent / "tailwatch"))
    parser.add_argument("--out", type=Path, help="a new folder for the data and the logs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as running:
        folder = options.out or Path(scratch)
        hosts = ",".join(f"127.0.0.{server + 1}" for server in range(options.servers))
        for command in ["--train"], ["init", "--hosts", hosts, "--out", str(folder / "cluster")]:
            subprocess.run([options.launcher, *command], check=True, capture_output=True)
        pids = []
        for server in range(options.servers):
            log = running.enter_context(open(folder / f"server-{server}.log", "wb"))
            process = subprocess.Popen(
                [options.launcher, "server", "--config", folder / "cluster" / "config.json", "--id", str(server)]
                + ["--graph", options.graph, "--data", folder / f"server-{server}"],
                stdout=log,
                stderr=log,
                env=os.environ | {"TAILWATCH_JAVA_OPTS": f"-Xmx2g {os.environ.get('TAILWATCH_JAVA_OPTS', '')}"},
            )
            running.enter_context(process)
            running.callback(process.kill)
            pids.append(process.pid)
        meter = Meter(pids)
        for seconds in options.periods.split(","):
            meter.report(int(seconds))


if __name__ == "__main__":
    main()
