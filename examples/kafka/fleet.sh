#!/usr/bin/env bash
# Prints a position a second for three devices on the graph in examples/corner. The grey van keeps 11 m behind Ana.
set -euo pipefail

report() {
  printf '{"device":"%s","time":%d,"lat":%s,"lon":%s}\n' "$1" "$second" "$2" "$3"
}

for ((step = 0; ; step = (step + 1) % 18)); do
  second=$(date +%s)
  report ana-phone 10.001 "$(printf '20.%04d' $((step + 1)))"
  report grey-van 10.001 "$(printf '20.%04d' "$step")"
  report parked-cab 10.0001 20.0
  # A whole second's sleep would drift, and leave a tick out.
  while (($(date +%s) == second)); do sleep 0.1; done
done
