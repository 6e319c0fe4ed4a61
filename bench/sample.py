#!/usr/bin/env python3
"""Prints a line of JSON each second with what this machine and its Holdout processes have done so far.

    bench/sample.py FOLDER HOST >HOST.samples

FOLDER and HOST are as for bench/separate. Run it on every machine during a trial, and give the files to bench/timetable.py.
All figures but the time are counters or gauges as the kernel and the processes report them.
"""
import base64
import json
import os
import ssl
import sys
import time
import tomllib
import urllib.request
from pathlib import Path
from typing import Iterator

TICKS = os.sysconf("SC_CLK_TCK")


def admin_addresses(folder: Path, host: str) -> dict[str, str]:
    """The admin address of each log, store and gateway on the host, by its name."""
    layout = tomllib.loads((folder / "cluster.toml").read_text())

    def processes() -> Iterator[tuple[str, dict[str, str]]]:
        for site in layout["site"]:
            yield f"{site['name']}/log", site["log"]
            yield from ((f"{site['name']}/store-{n}", store) for n, store in enumerate(site["stores"]))
        for entry in layout["entry"]:
            yield from ((f"{entry['name']}/gateway-{n}", gateway) for n, gateway in enumerate(entry["gateways"]))

    return {name: process["admin"] for name, process in processes() if process["admin"].startswith(host + ":")}


def machine() -> dict[str, float]:
    """Seconds of the cores by their use, seconds in which some task waited, and bytes of the disks and links."""
    kinds = "user nice system idle iowait irq softirq steal".split()
    seen = {kind: int(ticks) / TICKS for kind, ticks in zip(kinds, Path("/proc/stat").read_text().split()[1:])}
    for resource in ("cpu", "io"):
        seen[f"{resource}_pressure"] = int(Path("/proc/pressure", resource).read_text().split()[4].split("=")[1]) / 1e6
    disks = [(disk / "stat").read_text().split() for disk in Path("/sys/block").iterdir() if (disk / "device").exists()]
    seen["disk_read"], seen["disk_written"] = (512 * sum(int(disk[field]) for disk in disks) for field in (2, 6))
    seen["disk_busy"] = max(int(disk[9]) for disk in disks) / 1e3
    for link in Path("/sys/class/net").iterdir():
        for way in ("rx", "tx"):
            seen[f"{link.name}_{way}"] = int((link / "statistics" / f"{way}_bytes").read_text())
    return seen


def programs() -> dict[str, list[float]]:
    """Seconds in user mode and in the kernel, by the name of each program that has taken over a second."""
    seen: dict[str, list[float]] = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            name, _, fields = path.read_text().partition("(")[2].rpartition(")")
        except OSError:  # it has just ended
            continue
        times = [int(ticks) / TICKS for ticks in fields.split()[11:13]]
        if sum(times) > 1:
            seen[name] = [a + b for a, b in zip(times, seen.get(name, [0, 0]))]
    return seen


def metrics(address: str, login: str, trust: ssl.SSLContext) -> dict[str, float]:
    """Holdout's own metrics, without the labels that all share. A process that does not answer has none."""
    request = urllib.request.Request(f"https://{address}/metrics", headers={"Authorization": "Basic " + login})
    try:
        with urllib.request.urlopen(request, timeout=0.8, context=trust) as reply:
            lines = reply.read().decode().splitlines()
    except OSError:
        return {}
    seen = {}
    for line in lines:
        if line.startswith("holdout_"):
            series, _, value = line.removeprefix("holdout_").rpartition(" ")
            name, _, labels = series.partition("{")
            own = [label for label in labels.rstrip("}").split(",") if not label.startswith(("cluster=", "process="))]
            seen[" ".join([name, *own]).replace('"', "")] = float(value)
    return seen


def main(folder: Path, host: str) -> None:
    trust = ssl.create_default_context(cafile=folder / "keys" / "authority.crt")
    login = base64.b64encode(b"admin:" + (folder / "private" / "admin.secret").read_bytes().strip()).decode()
    addresses = admin_addresses(folder, host)
    while True:
        time.sleep(1 - time.time() % 1)
        sample = {"time": round(time.time(), 2), "cores": os.cpu_count(), "machine": machine(), "programs": programs()}
        processes = {name: metrics(address, login, trust) for name, address in addresses.items()}
        print(json.dumps({**sample, "processes": processes}, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
