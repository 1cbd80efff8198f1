#!/usr/bin/env python3
"""Writes a graph folder in which a share of another's roads have changed, for trying a move between maps.

Of the roads chosen, half become a fifth longer, and four in ten get a new, slightly shorter road beside them.
The rest are closed and rebuilt under another id, so positions that name the old id are on no road.
"""
import argparse
import csv
import random
import shutil
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("graph", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--percent", type=float, default=1)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    chance = random.Random(options.seed)
    with open(options.graph / "edges.csv", newline="") as file:
        roads = list(csv.DictReader(file))
    used = {road["id"] for road in roads}
    free_ids = (str(number) for number in range(2**31) if str(number) not in used)

    for road in chance.sample(roads, round(len(roads) * options.percent / 100)):
        kind = chance.random()
        if kind < 0.5:
            road["length_m"] = f"{float(road['length_m']) * 1.2:.1f}"
        elif kind < 0.9:
            roads.append(road | {"id": next(free_ids), "length_m": f"{float(road['length_m']) * 0.9:.1f}"})
        else:
            road["id"] = next(free_ids)

    options.out.mkdir(parents=True, exist_ok=True)
    shutil.copyfile(options.graph / "nodes.csv", options.out / "nodes.csv")
    with open(options.out / "edges.csv", "w", newline="") as file:
        writer = csv.DictWriter(file, list(roads[0]), lineterminator="\n")
        writer.writeheader()
        writer.writerows(roads)


if __name__ == "__main__":
    main()
