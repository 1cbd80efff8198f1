"""Types docs/kubernetes.md's commands, and runs the pods as processes: a founding, restarts and changes of servers."""
import json
import re
import shutil
import ssl
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import yaml
from manual import Manual, Shell
from pods import Node, Pod, build_image

NAMESPACE = "safety"
ZONE_LABEL = "topology.kubernetes.io/zone"
NO_ZONE = json.dumps({"id": 5, "host": "tw-5.safety.svc", "http_port": 7400, "peer_port": 7401})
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
        self.cluster = scratch / "marrow"
        self.node = Node(scratch, build_image(release, scratch / "image"), scratch / "secret", NAMESPACE)
        shutil.copytree(release / "examples/corner", self.node.claims / "tailwatch-graph")
        (scratch / "deploy").symlink_to(release.resolve() / "deploy")
        java_options = f"-Xmx512m -Djdk.net.hosts.file={self.node.hosts}"
        self.sizes = f" --set 'cores=2,javaOptions={java_options}'"
        self.manual = Manual(release / "docs/kubernetes.md")
        self.shell = Shell(scratch, self.node.entry_point, java_options, self.node.secret)
        self.pods: dict[str, Pod] = {}

    def type(self, *commands: str) -> None:
        for command in commands:
            if command.startswith("helm "):
                release = self.shell.helm(command)
                texts = [release["manifest"], *(hook["manifest"] for hook in release["hooks"])]
                self.node.manifests = [each for text in texts for each in yaml.safe_load_all(text) if each]
            else:
                self.shell.run(command)

    def expect(self, zones: dict[str, str]) -> None:
        """The release has just these servers, with the values of the installation, and lets one of them go."""
        servers = {name: each["spec"]["template"] for name, each in self.node.of_kind("StatefulSet").items()}
        assert {name: pod["spec"]["nodeSelector"].get(ZONE_LABEL) for name, pod in servers.items()} == zones
        (budget,) = self.node.of_kind("PodDisruptionBudget").values()
        assert budget["spec"].get("minAvailable") == len(zones) - 1
        for pod in servers.values():
            assert pod["spec"]["containers"][0]["image"].startswith("REGISTRY/")
            assert budget["spec"]["selector"]["matchLabels"].items() <= pod["metadata"]["labels"].items()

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
        init, install = self.manual.command("tailwatch init"), self.manual.command("helm .* install")
        self.type(re.sub(r"--found-at \S+", "", init))
        assert "--found-at" in self.shell.refusal(install)
        shutil.rmtree(self.cluster)
        soon = (datetime.now(UTC) + timedelta(seconds=START_SECONDS)).isoformat()
        self.type(re.sub(r"--found-at \S+", f"--found-at {soon}", init))
        self.token = self.shell.run("tailwatch token add --cluster marrow --name backend --rights query").split()[0]
        assert "must be like NAME.other.svc" in self.shell.refusal(install.replace("-n safety", "-n other"))
        self.type(self.manual.command("kubectl (?!.*patch)"), install + self.sizes)
        self.expect({"tw-0": "east", "tw-1": "west", "tw-2": "north"})
        for name in NAMES:
            self.start(name)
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

        self.type(*self.manual.row("Correct the zones"))
        self.expect({"tw-0": "west", "tw-1": "north", "tw-2": "east"})
        self.change_servers()

    def change_servers(self) -> None:
        add, upgrade = self.manual.row("Add a server")
        self.type(add, self.manual.command("kubectl .* patch"), upgrade)
        self.start("tw-3")
        self.await_ready("tw-3")
        for name in self.pods:
            assert self.ask(name, "GET", "/v1/queries/ride")["rider_name"] == "ann"
        self.type(add.replace("tw-3", "tw-4").replace("east", "west"), upgrade)
        self.expect({"tw-0": "west", "tw-1": "north", "tw-2": "east", "tw-3": "east", "tw-4": "west"})

        # One that never ran has nothing to hand over.
        retire, upgrade = self.manual.row("Retire one")
        self.type(retire.replace("--id 0", "--id 4"), upgrade, retire, upgrade)
        self.type(*self.manual.row("Apply new values"))
        self.expect({"tw-1": "north", "tw-2": "east", "tw-3": "east"})
        assert "--reuse-values" in self.shell.refusal(upgrade.replace("--reuse-values", ""))
        assert "has a zone" in self.shell.refusal(upgrade + " --set-json 'added.server-5=" + json.dumps(NO_ZONE) + "'")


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
