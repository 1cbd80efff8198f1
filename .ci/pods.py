"""Runs pods as processes, with the image's entry point and the pod's arguments, variables, files and probes."""
import itertools
import json
import os
import re
import shutil
import ssl
import subprocess
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Manifest = dict[str, Any]


def moved(text: str, folders: dict[str, Path]) -> str:
    """A path in the container as one on this machine."""
    for inside, outside in folders.items():
        if text == inside or text.startswith(inside + "/"):
            return str(outside) + text.removeprefix(inside)
    return text


def build_image(release: Path, root: Path) -> list[str]:
    """Follows the Dockerfile's COPY and RUN lines, and gives its entry point."""
    folders = {"/opt": root}
    dockerfile = (release / "deploy/Dockerfile").read_text()
    for source, target in re.findall(r"^COPY (\S+) (\S+)$", dockerfile, re.MULTILINE):
        copy = Path(moved(target, folders))
        copy.parent.mkdir(parents=True, exist_ok=True)
        subprocess.run(["cp", "-a", release / source, copy], check=True)
    steps = {
        step: [moved(word, folders) for word in json.loads(words)]
        for step, words in re.findall(r"^(RUN|ENTRYPOINT) (.*)$", dockerfile, re.MULTILINE)
    }
    subprocess.run(steps["RUN"], check=True)
    return steps["ENTRYPOINT"]


@dataclass
class Pod:
    spec: Manifest
    address: str
    process: subprocess.Popen[bytes]

    def passes(self, probe: str) -> bool:
        """As the kubelet asks: by address, with no token, and trusting any certificate."""
        assert self.process.poll() is None, f"the pod at {self.address} has exited"
        container = self.spec["containers"][0]
        get = container[probe]["httpGet"]
        port = next(port["containerPort"] for port in container["ports"] if port["name"] == get["port"])
        context = ssl.create_default_context()
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        url = f"{get['scheme'].lower()}://{self.address}:{port}{get['path']}"
        try:
            with urllib.request.urlopen(url, timeout=container[probe].get("timeoutSeconds", 1), context=context):
                return True
        except OSError:
            return False

    def delete(self) -> int:
        self.process.terminate()
        return self.process.wait(self.spec["terminationGracePeriodSeconds"])


class Node:
    """Each pod gets a new loopback address, which `hosts` gives its Service's name. A claim is a folder in `claims`."""

    def __init__(self, folder: Path, entry_point: list[str], secret: Path, namespace: str) -> None:
        self.folder, self.entry_point, self.secret, self.namespace = folder, entry_point, secret, namespace
        self.hosts = folder / "hosts"
        self.claims = folder / "claims"
        self.manifests: list[Manifest] = []
        self.started: list[Pod] = []
        self.names: dict[str, str] = {}
        self.numbers = itertools.count(2)

    def of_kind(self, kind: str) -> dict[str, Manifest]:
        return {each["metadata"]["name"]: each for each in self.manifests if each["kind"] == kind}

    def start(self, workload: Manifest) -> Pod:
        name, template = workload["metadata"]["name"], workload["spec"]["template"]
        address = f"127.0.7.{next(self.numbers)}"
        volumes = {
            volume["name"]: self.volume(volume, self.folder / address / volume["name"])
            for volume in template["spec"]["volumes"]
        }
        for claim in workload["spec"].get("volumeClaimTemplates", []):
            folder = volumes[claim["metadata"]["name"]] = self.claims / f"{claim['metadata']['name']}-{name}-0"
            (folder / "lost+found").mkdir(parents=True, exist_ok=True)
        (container,) = template["spec"]["containers"]
        mounts = {mount["mountPath"]: volumes[mount["name"]] for mount in container["volumeMounts"]}
        fields = {"status.podIP": address}
        variables = {
            each["name"]: moved(each["value"], mounts)
            if "value" in each
            else fields[each["valueFrom"]["fieldRef"]["fieldPath"]]
            for each in container["env"]
        }
        with open(self.folder / f"{name}.log", "ab") as log:
            process = subprocess.Popen(
                self.entry_point + container["args"],
                env={"PATH": os.environ["PATH"], "JAVA_HOME": os.environ.get("JAVA_HOME", ""), **variables},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        self.started.append(Pod(template["spec"], address, process))
        self.publish(template["metadata"]["labels"], address)
        return self.started[-1]

    def publish(self, labels: dict[str, str], address: str) -> None:
        for name, service in self.of_kind("Service").items():
            spec = service["spec"]
            if spec.get("publishNotReadyAddresses") and spec["selector"].items() <= labels.items():
                self.names[f"{name}.{self.namespace}.svc"] = address
        draft = self.hosts.with_suffix(".new")
        draft.write_text("".join(f"{at} {name}\n" for name, at in {"localhost": "127.0.0.1", **self.names}.items()))
        draft.replace(self.hosts)

    def volume(self, volume: Manifest, folder: Path) -> Path:
        if "persistentVolumeClaim" in volume:
            return self.claims / str(volume["persistentVolumeClaim"]["claimName"])
        # The kubelet links each projected file through this folder.
        files = folder / "..data"
        files.mkdir(parents=True)
        for source in volume.get("projected", {}).get("sources", []):
            if "configMap" in source:
                for key, text in self.of_kind("ConfigMap")[source["configMap"]["name"]]["data"].items():
                    (files / key).write_text(text)
                continue
            for item in source["secret"]["items"]:
                if (self.secret / item["key"]).exists() or not source["secret"].get("optional"):
                    shutil.copy(self.secret / item["key"], files / item["path"])
        for file in files.iterdir():
            file.chmod(volume["projected"]["defaultMode"])
            (folder / file.name).symlink_to(f"..data/{file.name}")
        return folder

    def close(self) -> None:
        for pod in self.started:
            pod.process.kill()
            pod.process.wait()
