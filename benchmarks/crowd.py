"""A lost server's subscribers, who all come to the others in the same moment."""
import math
import resource
import subprocess

SECONDS = 20
# The newest closed tick is one or two back, and they have missed the one before.
TICKS_BACK = 3


def start(resume: list[str], streams: int, at: float) -> list[subprocess.Popen[str]]:
    """Takes as many processes as the limit on open files needs."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    processes = math.ceil(streams / min(25_000, most_files - 1000))
    timing = ["--back", str(TICKS_BACK), "--at", f"{1000 * at:.0f}", "--seconds", str(SECONDS)]
    return [
        subprocess.Popen([*resume, *timing, "--streams", str(streams // processes)], stdout=subprocess.PIPE, text=True)
        for _ in range(processes)
    ]


def reports(processes: list[subprocess.Popen[str]]) -> list[str]:
    return [process.communicate()[0].rstrip() for process in processes]
