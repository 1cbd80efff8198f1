"""Finds the commands of a manual's page, and types them into a shell that has Helm but no Kubernetes."""
import json
import os
import re
import shlex
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

# It only puts files into the Secret.
KUBECTL = 'kubectl() { for word; do [[ $word != --from-file=* ]] || cp "${word#*=}" "$SECRET"; done; }'


class Manual:
    def __init__(self, page: Path) -> None:
        self.lines = page.read_text().replace("\\\n", "").splitlines()

    def command(self, pattern: str) -> str:
        (line,) = (line for line in self.lines if re.match(pattern, line))
        return line

    def row(self, title: str) -> list[str]:
        return re.findall(r"`((?:tailwatch|helm) [^`]*)`", self.command(rf"\| {title} \|"))


class Version(BaseHTTPRequestHandler):
    """All that Helm asks of Kubernetes while it keeps its releases in memory."""

    def do_GET(self) -> None:
        replies: dict[str, object] = {"/version": {"major": "1", "minor": "34", "gitVersion": "v1.34.0"}}
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps(replies.get(self.path.split("?")[0], {"versions": [], "groups": []})).encode())

    def log_message(self, format: str, *args: Any) -> None:
        pass


class Shell:
    def __init__(self, folder: Path, tailwatch: list[str], java_options: str, secret: Path) -> None:
        self.folder = folder
        self.functions = f'{KUBECTL}\ntailwatch() {{ {shlex.join(tailwatch)} "$@"; }}\n'
        self.releases = folder / "releases.json"
        self.releases.write_text("[]")
        secret.mkdir()
        server = ThreadingHTTPServer(("127.0.0.1", 0), Version)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        config = {
            "current-context": "c",
            "contexts": [{"name": "c", "context": {"cluster": "c"}}],
            "clusters": [{"name": "c", "cluster": {"server": f"http://127.0.0.1:{server.server_port}"}}],
        }
        (folder / "kubeconfig").write_text(json.dumps(config))
        self.variables = {
            **os.environ,
            "TAILWATCH_JAVA_OPTS": java_options,
            "SECRET": str(secret),
            "KUBECONFIG": str(folder / "kubeconfig"),
            "KUBECACHEDIR": str(folder / "kubecache"),
            "HELM_DRIVER": "memory",
            "HELM_MEMORY_DRIVER_DATA": str(self.releases),
        }

    def attempt(self, command: str) -> subprocess.CompletedProcess[str]:
        words = ["bash", "-eo", "pipefail", "-c", self.functions + command]
        return subprocess.run(words, cwd=self.folder, env=self.variables, capture_output=True, text=True, timeout=300)

    def run(self, command: str) -> str:
        done = self.attempt(command)
        assert done.returncode == 0, f"{command}: {done.stderr}"
        return done.stdout

    def refusal(self, command: str) -> str:
        done = self.attempt(command)
        assert done.returncode != 0, f"{command} succeeded"
        return done.stderr

    def helm(self, command: str) -> Any:
        """Gives the release, and keeps it for the next upgrade."""
        release = json.loads(self.run(command + " -o json"))
        self.releases.write_text(json.dumps([release]))
        return release
