#!/usr/bin/env bash
# The whole API with curl alone. It needs a fresh cluster on the manual clock, on the two roads in examples/corner:
#   ./tailwatch cluster --graph examples/corner --servers 3 --clock manual --data "$(mktemp -d)"
set -euo pipefail
url=${1:-http://127.0.0.1:7400}
call() { curl --silent --show-error --fail-with-body --write-out '\n' "$@"; }

echo '# Ask for the two vehicles whose paths are most like that of rider 1, for ticks 0 and 1.'
echo '# With a version, a delayed copy of the request undoes no later change.'
version=$(call "$url/v1/queries/version" | tr -dc 0-9)
call -X PUT "$url/v1/queries/7?unchanged_since=$version" -d '{"rider":1, "k":2, "from_tick":0, "until_tick":1}'

echo '# Tick 0: vehicle 2 is 20 m behind the rider, and vehicle 3 is round the corner.'
call "$url/v1/positions" -d '{"tick":0, "positions":[
  {"vehicle":1, "edge":17, "offset_m":30},
  {"vehicle":2, "edge":17, "offset_m":10},
  {"vehicle":3, "edge":3, "offset_m":150}]}'

echo '# Tick 1: a position may be lat and lon. A bad one is refused and harms no other.'
call "$url/v1/positions" -d '{"tick":1, "positions":[
  {"vehicle":1, "lat":10.0004, "lon":20.0},
  {"vehicle":2, "edge":17, "offset_m":20},
  {"vehicle":3, "edge":99, "offset_m":0}]}'

echo '# Close both ticks, as the wall clock otherwise would.'
call -X POST "$url/v1/ticks/1/close"

echo '# One event a tick. A score is the sum of 60 distances, so a steady 20 m gives 1200.'
call --no-buffer "$url/v1/queries/7/results?from=0"

echo "# The rider's saved positions."
call "$url/v1/vehicles/1/path"
