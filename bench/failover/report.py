#!/usr/bin/env python3
"""Prints the slowest write and read after each loss in a folder that bench/failover/run has filled."""
import json
import re
import sys
from datetime import datetime
from pathlib import Path

TICK_SECONDS = 0.25  # the oracle's, in internal/lab/oracle/timeline.go
WRITES, READS = 0, 1
BEFORE, AFTER = 0.5, 5  # the seconds around a cut in which a request that falls due is charged to it

folder = Path(sys.argv[1])
recording = json.loads((folder / "recording.json").read_text())
began = datetime.fromisoformat(recording["began"]).timestamp()
followed = [
    (datetime.fromisoformat(time).timestamp(), site)
    for time, site in re.findall(r'time=(\S+).*following a new leader.*site=(\w+)', (folder / "den-gateway.log").read_text())
]


def slowest(lane: int, begin: float, end: float) -> str:
    """In ms, at each entry point."""
    first, last = (max(int((at - began) / TICK_SECONDS), 0) for at in (begin, end))
    return " ".join(f"{max((t['Worst'] for t in lanes[lane][first:last]), default=0) / 1e6:4.0f}" for lanes in recording["ticks"])


print("ms at", ", ".join(recording["entries"]))
for line in (folder / "marks").read_text().splitlines():
    cut, site = float(line.split()[0]), line.split()[2]
    leaders = ", ".join(f"{name} at {(at - cut) * 1000:.0f}" for at, name in followed if cut < at < cut + AFTER)
    print(f"{site} lost: write {slowest(WRITES, cut - BEFORE, cut + AFTER)}; read {slowest(READS, cut - BEFORE, cut + AFTER)};",
          f"write before {slowest(WRITES, cut - 3, cut - 1)}; then {leaders}")
