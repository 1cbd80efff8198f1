"""Runs a release's Helm chart as processes: a founding, a rolling restart, a lost volume and a new server."""
import json
import os
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import yaml
from pods import Node, Pod, build_image

NAMESPACE = "safety"
ZONES = ["east", "west", "north"]
NAMES = ["tw-0", "tw-1", "tw-2"]
START_SECONDS = 40


def wait(what: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 180
    while not condition():
        assert time.monotonic() < deadline, f"timed out: {what}"
        time.sleep(0.2)
    print(what, flush=True)


class Trial:
    def __init__(self, release: Path, scratch: Path) -> None:
        self.chart = release / "deploy/chart"
        self.cluster = scratch / "marrow"
        self.node = Node(scratch, build_image(release, scratch / "image"), self.cluster, NAMESPACE)
        shutil.copytree(release / "examples/corner", self.node.claims / "tailwatch-graph")
        self.java_options = f"-Xmx512m -Djdk.net.hosts.file={self.node.hosts}"
        self.pods: dict[str, Pod] = {}

    def tailwatch(self, *words: str | Path) -> str:
        variables = {**os.environ, "TAILWATCH_JAVA_OPTS": self.java_options}
        return subprocess.check_output([*self.node.entry_point, *words], env=variables, text=True)

    def helm(self, *options: str, namespace: str = NAMESPACE) -> subprocess.CompletedProcess[str]:
        values = ["--set", f"cores=2,javaOptions={self.java_options}"]
        values += ["--set-file", f"config={self.cluster}/config.json"]
        command = ["helm", "template", "tw", str(self.chart), "-n", namespace, *values, *options]
        return subprocess.run(command, capture_output=True, text=True)

    def install(self, *options: str) -> None:
        rendered = self.helm(*options)
        assert rendered.returncode == 0, rendered.stderr
        self.node.manifests = [each for each in yaml.safe_load_all(rendered.stdout) if each]

    def start(self, name: str) -> None:
        self.pods[name] = self.node.start(self.node.of_kind("StatefulSet")[name])

    def await_ready(self, name: str) -> None:
        for probe in ("startupProbe", "livenessProbe", "readinessProbe"):
            wait(f"{name} passes its {probe}", lambda: self.pods[name].passes(probe))

    def ask(self, name: str, method: str, path: str, body: object = None) -> Any:
        context = ssl.create_default_context(cafile=self.cluster / "ca.pem")
        context.check_hostname = False
        request = urllib.request.Request(
            f"https://{self.pods[name].address}:7400{path}",
            data=None if body is None else json.dumps(body).encode(),
            headers={"Authorization": f"Bearer {self.token}"},
            method=method,
        )
        with urllib.request.urlopen(request, timeout=30, context=context) as reply:
            return json.load(reply)

    def found(self) -> None:
        hosts = ["--hosts", ",".join(f"{name}.{NAMESPACE}.svc" for name in NAMES), "--zones", ",".join(ZONES)]
        self.tailwatch("init", *hosts, "--out", self.cluster)
        assert "--found-at" in self.helm().stderr
        shutil.rmtree(self.cluster)
        soon = (datetime.now(UTC) + timedelta(seconds=START_SECONDS)).isoformat()
        self.tailwatch("init", *hosts, "--found-at", soon, "--out", self.cluster)
        added = self.tailwatch("token", "add", "--cluster", self.cluster, "--name", "backend", "--rights", "query")
        self.token = added.splitlines()[0]
        assert "must be like NAME.other.svc" in self.helm(namespace="other").stderr
        self.install()
        for name in NAMES:
            self.start(name)
        assert [pod.spec["nodeSelector"]["topology.kubernetes.io/zone"] for pod in self.pods.values()] == ZONES
        (budget,) = self.node.of_kind("PodDisruptionBudget").values()
        for server in self.node.of_kind("StatefulSet").values():
            labels = server["spec"]["template"]["metadata"]["labels"]
            assert budget["spec"]["selector"]["matchLabels"].items() <= labels.items()
        assert self.node.start(self.node.of_kind("Job")["tw-found"]).process.wait(180) == 0
        for name in NAMES:
            self.await_ready(name)

    def run(self) -> None:
        self.found()
        self.ask("tw-0", "PUT", "/v1/queries/ride", {"rider": "ann"})
        for name in NAMES:
            assert self.pods[name].delete() == 0
            self.start(name)
            self.await_ready(name)

        self.pods["tw-1"].process.kill()
        self.pods["tw-1"].process.wait()
        shutil.rmtree(self.node.claims / "data-tw-1-0")
        self.start("tw-1")
        self.await_ready("tw-1")

        self.tailwatch("add-server", "--cluster", self.cluster, "--host", f"tw-3.{NAMESPACE}.svc", "--zone", "east")
        added = ["--set-file", f"added.server-3={self.cluster}/server-3.json"]
        self.install(*added)
        self.start("tw-3")
        self.await_ready("tw-3")
        for name in self.pods:
            assert self.ask(name, "GET", "/v1/queries/ride")["rider_name"] == "ann"
        self.install(*added, "--set", "retired={0}")
        assert set(self.node.of_kind("StatefulSet")) == {"tw-1", "tw-2", "tw-3"}


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        trial = Trial(Path(sys.argv[1]), Path(scratch))
        try:
            trial.run()
        except BaseException:
            for log in sorted(Path(scratch).glob("*.log")):
                print(log.name, *log.read_text().splitlines()[-25:], sep="\n")
            raise
        finally:
            trial.node.close()


if __name__ == "__main__":
    main()
