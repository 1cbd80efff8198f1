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


def results(servers: list[str], query: str, rider: str) -> Iterator[tuple[str, dict[str, Any]]]:
    """Yields each tick's result with the server that sent it, none skipped or repeated."""
    first_tick: int | None = None
    last_tick: int | None = None
    for server in itertools.cycle(servers):
        url = f"{server}/v1/queries/{query}"
        try:
            if first_tick is None:
                with call(url, "PUT", {"rider": rider}) as reply:
                    first_tick = json.load(reply)["first_tick"]
            with call(f"{url}/results?from={first_tick}&keepalive_ms=1000", last=last_tick) as stream:
                if stream.status == 204:
                    return
                for line in stream:
                    if line.startswith(b"data: ") and line.endswith(b"\n"):
                        result = json.loads(line.removeprefix(b"data: "))
                        last_tick = result["tick"]
                        yield server, result
        except urllib.error.HTTPError as refusal:
            if refusal.code < 429:
                sys.exit(json.load(refusal)["error"])
        except (OSError, http.client.HTTPException) as failure:
            print(f"{server}: {failure}", file=sys.stderr)
        time.sleep(0.2)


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
    server = None
    for server, result in itertools.islice(results(servers, query, rider), int(ticks)):
        print(f"tick {result['tick']}: {describe(result)}", flush=True)
    if server:
        call(f"{server}/v1/queries/{query}", "DELETE").close()


if __name__ == "__main__":
    main()
