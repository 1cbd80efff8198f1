#!/usr/bin/env python3
"""Prints the vehicles most like a rider, every tick, and moves to another server when one fails.

Usage: follow.py QUERY_ID RIDER TICKS URL [URL ...]
For a secured cluster set TAILWATCH_TOKEN, and SSL_CERT_FILE to its ca.pem.
"""

import http.client
import itertools
import json
import os
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Iterator
from typing import Any


def call(url: str, method: str = "GET", body: object = None, last: int | None = None) -> Any:
    token = os.environ.get("TAILWATCH_TOKEN")
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    if last is not None:
        headers["Last-Event-ID"] = str(last)
    data = None if body is None else json.dumps(body).encode()
    return urllib.request.urlopen(urllib.request.Request(url, data, headers, method=method), timeout=5)


class Ride:
    """One query, from its start to its end, on whichever server answers."""

    def __init__(self, servers: list[str], query: str) -> None:
        self.servers = itertools.cycle(servers)
        self.server = next(self.servers)
        self.path = "/v1/queries/" + urllib.parse.quote(query, safe="")

    def failed(self, failure: Exception) -> None:
        if isinstance(failure, urllib.error.HTTPError) and failure.code < 429 and failure.code != 408:
            sys.exit(json.load(failure)["error"])
        print(f"{self.server}: {failure}", file=sys.stderr)
        self.move_on()

    def move_on(self) -> None:
        self.server = next(self.servers)
        time.sleep(0.2)

    def settle(self, method: str, path: str, body: object = None) -> Any:
        while True:
            try:
                with call(self.server + path, method, body) as reply:
                    return json.load(reply)
            except (OSError, http.client.HTTPException) as failure:
                self.failed(failure)

    def start(self, rider: str) -> None:
        # Every copy names one version, so a delayed one cannot start the query again after its end.
        version = self.settle("GET", "/v1/queries/version")["version"]
        added = self.settle("PUT", f"{self.path}?unchanged_since={version}", {"rider": rider})
        self.first_tick = added["first_tick"] or 0  # a manual clock may have none yet
        # With this, no stream or end can reach another rider's query that gets the same id.
        self.identity = f"added_version={added['added_version']}"

    def results(self) -> Iterator[dict[str, Any]]:
        """Yields each tick's result, none skipped or repeated."""
        last_tick: int | None = None
        while True:
            url = f"{self.server}{self.path}/results?{self.identity}&from={self.first_tick}&keepalive_ms=1000"
            try:
                with call(url, last=last_tick) as stream:
                    if stream.status == 204:
                        return
                    # From now on it resumes, and so may have the room that is kept for a lost server's streams.
                    last_tick = self.first_tick - 1 if last_tick is None else last_tick
                    for line in stream:
                        if line.startswith(b"data: ") and line.endswith(b"\n"):
                            result = json.loads(line.removeprefix(b"data: "))
                            last_tick = result["tick"]
                            yield result
                self.move_on()
            except (OSError, http.client.HTTPException) as failure:
                self.failed(failure)

    def end(self) -> None:
        self.settle("DELETE", f"{self.path}?{self.identity}")


def describe(result: dict[str, Any]) -> str:
    overdue = result["deadline_ms"] is not None and time.time() * 1000 > result["deadline_ms"]
    if result["status"] == "stale" or overdue:
        return f"STALE ({result.get('reason', 'late')})"
    if result["rider_silent_ticks"] is None:
        return "the rider is silent, which is not an all-clear"
    return ", ".join(f"{match['vehicle']} ({match['score_m']} m)" for match in result["matches"])


def main() -> None:
    if len(sys.argv) < 5:
        sys.exit(__doc__)
    query, rider, ticks, *servers = sys.argv[1:]
    ride = Ride(servers, query)
    ride.start(rider)
    for result in itertools.islice(ride.results(), int(ticks)):
        print(f"tick {result['tick']}: {describe(result)}", flush=True)
    ride.end()


if __name__ == "__main__":
    main()
