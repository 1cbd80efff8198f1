"""For pinned.py: the manual's nginx in front of some servers, and plain subscribers behind it."""
import http.client
import json
import re
import ssl
import subprocess
import threading
import time
from contextlib import closing, suppress
from pathlib import Path

MANUAL = Path(__file__).parent.parent / "docs" / "load-balancer.md"
SUBSCRIBERS = 20
FIRST_QUERY = 1 << 50


class Balancer:
    def __init__(self, cluster: Path, token: str, hosts: list[str], cores: list[int]) -> None:
        """It listens on this namespace's port 443, and ends with the namespace."""
        self.token = token
        self.folder = cluster.parent / "nginx"
        self.certificate = self.folder / "site.pem"
        self.on_time: list[set[int]] = [set() for _ in range(SUBSCRIBERS)]
        self.refused = 0
        self.disordered = 0
        self.folder.mkdir()
        subprocess.run(
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=site"
            " -addext subjectAltName=IP:127.0.0.1 -keyout site.key -out site.pem".split(),
            cwd=self.folder,
            check=True,
            capture_output=True,
        )
        text = re.findall(r"```nginx\n(.*?)```", MANUAL.read_text(), re.S)[0]
        text = re.sub(r" *server (bravo|charlie):.*\n", "", text)
        text = re.sub(r"server alpha(:.*)", lambda line: " ".join(f"server {host}{line[1]}" for host in hosts), text)
        kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        for old, new in {
            "worker_processes auto": f"user root; pid {self.folder}/pid; worker_processes {len(cores)}",
            "http {": "http {" + "".join(f" {kind}_temp_path {self.folder}/{kind};" for kind in kinds),
            "/var/log/nginx": str(self.folder),
            "/etc/nginx": str(self.folder),
            "/etc/tailwatch": str(cluster),
        }.items():
            text = text.replace(old, new)
        (self.folder / "nginx.conf").write_text(text)
        pinned = ["taskset", "-c", ",".join(map(str, cores))]
        subprocess.run([*pinned, "nginx", "-e", "stderr", "-c", self.folder / "nginx.conf"], check=True)

    def bench_options(self) -> list[str]:
        """With --connections, each batch gets one attempt."""
        return ["--url", "https://127.0.0.1:443", "--ca", str(self.certificate), "--connections", "400"]

    def connect(self, method: str, path: str, body: object = None, **headers: str) -> http.client.HTTPSConnection:
        context = ssl.create_default_context(cafile=self.certificate)
        connection = http.client.HTTPSConnection("127.0.0.1", context=context, timeout=20)
        headers |= {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        connection.request(method, path, None if body is None else json.dumps(body), headers)
        return connection

    def start_subscribers(self) -> None:
        """Each has a query of its own, for one of the load's riders."""
        with closing(self.connect("GET", f"/v1/queries?limit={SUBSCRIBERS}")) as listing:
            queries = json.load(listing.getresponse())["queries"]
        for number, query in enumerate(queries):
            body = {"rider": query["rider"], "feed": "plain"}
            with closing(self.connect("PUT", f"/v1/queries/{FIRST_QUERY + number}", body)) as added:
                first_tick = json.load(added.getresponse())["first_tick"]
            threading.Thread(target=self.subscribe, args=(number, first_tick - 1), daemon=True).start()

    def subscribe(self, number: int, last: int) -> None:
        """It reconnects after the standard's 3 s, unless it is told otherwise."""
        path, retry_ms = f"/v1/queries/{FIRST_QUERY + number}/results?from={last + 1}", 3000
        headers: dict[str, str] = {}
        while True:
            with suppress(OSError, http.client.HTTPException), closing(self.connect("GET", path, **headers)) as stream:
                reply = stream.getresponse()
                self.refused += reply.status != 200
                for line in reply:
                    if line.startswith(b"retry:"):
                        retry_ms = int(line[6:])
                    elif line.startswith(b"data:"):
                        result = json.loads(line[5:])
                        self.disordered += result["tick"] != last + 1
                        last = result["tick"]
                        headers["Last-Event-ID"] = str(last)
                        if result["status"] != "stale" and 1000 * time.time() <= result["deadline_ms"]:
                            self.on_time[number].add(last)
            time.sleep(retry_ms / 1000)

    def describe(self, ticks: range) -> str:
        lost = [len(set(ticks) - own) for own in self.on_time]
        return (
            f"{SUBSCRIBERS} plain subscribers: of {len(ticks)} results each, {max(lost)} at most and"
            f" {sum(lost) / len(lost):.1f} on average were stale or missing;"
            f" {self.refused} streams were refused, and {self.disordered} events were out of order"
        )
