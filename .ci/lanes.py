"""Runs jobs side by side, each on cores and a loopback of its own, so that none can make another late."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

CORES_PER_LANE = 4
BYTES_PER_LANE = 12 << 30
# A small machine needs a third of this for the longest job.
LIMIT_SECONDS = 3600
POLL_SECONDS = 0.05

OWN_NETWORK = ["unshare", "--net", *([] if os.geteuid() == 0 else ["--map-root-user"]),
               "sh", "-c", 'PATH=$PATH:/usr/sbin:/sbin ip link set lo up && exec "$@"', "sh"]


@dataclass(frozen=True, eq=False)
class Job:
    name: str
    command: list[str]
    folder: Path
    log: Path
    downloads: bool = False


@dataclass(frozen=True)
class Outcome:
    job: Job
    exit_code: int
    seconds: float


@dataclass(frozen=True)
class Lane:
    """With no cores, it is the whole machine."""

    cores: tuple[int, ...] = ()

    def start(self, job: Job) -> "subprocess.Popen[bytes]":
        pinned = ["taskset", "--cpu-list", ",".join(map(str, self.cores))] if self.cores else []
        network = OWN_NETWORK if self.cores and not job.downloads else []
        job.log.parent.mkdir(parents=True, exist_ok=True)
        with job.log.open("wb") as log:
            return subprocess.Popen(pinned + network + job.command, cwd=job.folder, stdin=subprocess.DEVNULL,
                                    stdout=log, stderr=subprocess.STDOUT, start_new_session=True)


def of_this_machine() -> list[Lane]:
    """Tests pick ports and bind them later, so without network namespaces there is one lane."""
    if not (shutil.which("taskset") and shutil.which("unshare")):
        return [Lane()]
    cores = sorted(os.sched_getaffinity(0))
    memory = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")
    count = min(len(cores) // CORES_PER_LANE, memory // BYTES_PER_LANE)
    if count < 1 or subprocess.run([*OWN_NETWORK, "true"], capture_output=True).returncode != 0:
        return [Lane()]
    return [Lane(tuple(cores[i * len(cores) // count:(i + 1) * len(cores) // count])) for i in range(count)]


def _end(process: "subprocess.Popen[bytes]") -> int:
    """Also ends the servers that it left, which would starve the lane's next job."""
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    return process.wait()


def run(jobs: list[Job], lanes: list[Lane]) -> Iterator[Outcome]:
    """Starts the jobs in order, and gives each outcome as it comes."""
    waiting = list(reversed(jobs))
    running: dict[Lane, tuple[Job, subprocess.Popen[bytes], float]] = {}
    try:
        while waiting or running:
            for lane in lanes:
                if waiting and lane not in running:
                    job = waiting.pop()
                    running[lane] = (job, lane.start(job), time.monotonic())
            time.sleep(POLL_SECONDS)
            for lane, (job, process, began) in list(running.items()):
                if process.poll() is not None or time.monotonic() - began > LIMIT_SECONDS:
                    del running[lane]
                    yield Outcome(job, _end(process), time.monotonic() - began)
    finally:
        for _, process, _ in running.values():
            _end(process)
