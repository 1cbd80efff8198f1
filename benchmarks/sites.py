"""Puts pinned.py's servers at three sites, with delay, jitter and lost packets between them.

Server i is at site i mod 3. Real packets are held back, so TCP meets all of that. The load is next to every server.
Needs g++ and /dev/net/tun.
"""
import fcntl
import os
import struct
import subprocess
import tempfile
from pathlib import Path

SITES = 3
# From linux/if_tun.h
TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
IFF_TAP, IFF_NO_PI, IFF_VNET_HDR = 0x2, 0x1000, 0x4000
TUN_F_CSUM, TUN_F_TSO4 = 0x1, 0x2


def round_trips(text: str) -> list[float]:
    """One for all sites, or those from the first to the second, the second to the third and the third to the first."""
    millis = [float(each) for each in text.split(",")]
    if len(millis) not in (1, SITES):
        raise ValueError(text)
    return (millis * SITES)[:SITES]


def separate(addresses: list[str], millis: list[float], loss: float, core: int) -> None:
    """The relay ends with the namespace."""
    tap = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH", b"wan", IFF_TAP | IFF_NO_PI | IFF_VNET_HDR))
    fcntl.ioctl(tap, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)
    subprocess.run("ip link set wan txqueuelen 10000 master eth0 up".split(), check=True)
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
        process = subprocess.Popen([str(relay), *map(str, [tap, loss, *millis])], pass_fds=[tap])
    os.sched_setaffinity(process.pid, [core])
