"""Puts pinned.py's servers at three sites, with delay, jitter and lost packets between them.

Server i is at site i mod 3. Real packets are held back, so TCP meets all of that. The load is next to every server.
Needs g++ and /dev/net/tun.
"""
import fcntl
import json
import os
import struct
import subprocess
import tempfile
import time
from pathlib import Path

SITES = 3
# A relay also does the receiver's TCP, and one carries only about 50 MB a second.
RELAYS = 8
# From linux/if_tun.h
TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
IFF_TAP, IFF_MULTI_QUEUE, IFF_NO_PI, IFF_VNET_HDR = 0x2, 0x100, 0x1000, 0x4000
TUN_F_CSUM, TUN_F_TSO4 = 0x1, 0x2
# Of this namespace's bridge, which has no rules. The hooks cost a sixth of a relay's time.
FILTERED = Path("/proc/sys/net/bridge/bridge-nf-call-iptables")


def round_trips(text: str) -> list[float]:
    """One for all sites, or those from the first to the second, the second to the third and the third to the first."""
    millis = [float(each) for each in text.split(",")]
    if len(millis) not in (1, SITES):
        raise ValueError(text)
    return (millis * SITES)[:SITES]


def open_queue() -> int:
    """The kernel keeps each connection on one of the device's queues."""
    tap = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH", b"wan", IFF_TAP | IFF_MULTI_QUEUE | IFF_NO_PI | IFF_VNET_HDR))
    fcntl.ioctl(tap, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)
    return tap


class Wan:
    """The relays end with the namespace."""

    def __init__(self, addresses: list[str], millis: list[float], loss: float, cores: list[int]) -> None:
        taps = [open_queue() for _ in range(RELAYS)]
        subprocess.run("ip link set wan txqueuelen 10000 master eth0 up".split(), check=True)
        if FILTERED.exists():
            FILTERED.write_text("0")
        for host in range(len(addresses)):
            neighbours = "".join(
                f"neigh replace {address} lladdr 02:00:00:00:01:{other + 1:02x} dev eth0\n"
                for other, address in enumerate(addresses)
                if other % SITES != host % SITES
            )
            subprocess.run(["ip", "-n", f"s{host}", "-batch", "-"], input=neighbours, text=True, check=True)
        with tempfile.TemporaryDirectory() as scratch:
            relay = Path(scratch, "wan")
            subprocess.run(["g++", "-O2", "-o", relay, Path(__file__).with_name("wan.cpp")], check=True)
            self.relays = [subprocess.Popen([relay, *map(str, [tap, loss, *millis])], pass_fds=[tap]) for tap in taps]
        for process in self.relays:
            os.sched_setaffinity(process.pid, cores)
        self.start_counting()

    def start_counting(self) -> None:
        self.since, self.before = time.time(), self.counters()

    def counters(self) -> list[int]:
        """Bytes, dropped frames, and the nanoseconds that each relay has run."""
        link = json.loads(subprocess.check_output("ip -json -statistics link show wan".split()))[0]["stats64"]["tx"]
        ran = [int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[0]) for process in self.relays]
        return [link["bytes"], link["dropped"], *ran]

    def describe(self) -> str:
        """A relay that is busy for over half of the time is full in a tick's bursts."""
        seconds = time.time() - self.since
        sent, dropped, *ran = (now - before for now, before in zip(self.counters(), self.before))
        return (
            f"Between sites: {sent / seconds / 1e6:.0f} MB/s. The relays took {sum(ran) / seconds / 1e9:.2f} cores, "
            f"the busiest {max(ran) / seconds / 1e9:.2f}, and had no room for {dropped} frames"
        )
