#!/usr/bin/env python3
"""Says where the time went in a trial on separate machines, from each mark to the next.

    bench/timetable.py MARKS NAME-*.json *.samples

The marks and the recordings are those that `holdout-lab trial judge` takes, and the samples are from bench/sample.py.
The last mark only ends the one before it. journal/where-the-time-goes.md explains the figures.
"""
import json
import math
import sys
from collections import Counter, defaultdict
from datetime import datetime
from itertools import groupby
from pathlib import Path
from typing import Any, Iterator

Json = dict[str, Any]
Interval = tuple[Json, Json]  # two samples in a row

# These two are the oracle's, in internal/lab/oracle/timeline.go.
TICK_SECONDS = 0.25
CLASSES_PER_DOUBLING = 8

WRITES, READS = 0, 1
LATE_SECONDS = 0.3  # no write takes this long on an untroubled cluster, even from the far coast
UNDER_WAY_SECONDS = 1  # a fault also strikes the requests that fell due this long before it
SHARE_SECONDS = 5  # a shorter stretch would compare the gateways by when their batches came
CURRENT_ENTRIES = 400  # a second's worth at the peak, since the machines are not sampled in the same instant


def ticks(recording: Json, lane: int, begin: float, end: float) -> Iterator[tuple[float, Json]]:
    began = datetime.fromisoformat(recording["began"]).timestamp()
    timed = ((began + n * TICK_SECONDS, tick) for n, tick in enumerate(recording["ticks"][0][lane]))
    return ((at, tick) for at, tick in timed if begin <= at + UNDER_WAY_SECONDS < end)


def percentile(classes: Counter[int], share: float) -> float:
    """In ms, interpolated within its class."""
    left = share * classes.total()
    for number, count in sorted(classes.items()):
        if count and left <= count:
            return 2 ** ((number - 1 + left / count) / CLASSES_PER_DOUBLING)
        left -= count
    return math.nan


def print_requests(recordings: list[Json], begin: float, end: float) -> None:
    for lane, kind in (WRITES, "writes"), (READS, "reads"):
        waits: dict[str, Counter[int]] = defaultdict(Counter)
        seen = [(r["entries"][0], tick) for r in recordings for _, tick in ticks(r, lane, begin, end)]
        for entry, tick in seen:
            waits[entry].update(dict(enumerate(tick["Waits"])))
        each = "; ".join(f"{entry} {percentile(w, 0.5):.0f}, {percentile(w, 0.99):.0f}" for entry, w in waits.items())
        rate = sum(tick["Answered"] for _, tick in seen) / (end - begin)
        late, worst = sum(t["Served"] - t["Prompt"] for _, t in seen), max((t["Worst"] for _, t in seen), default=0) / 1e9
        print(f"  {kind}: {rate:.0f}/s; p50, p99 in ms: {each}; slowest {worst:.2f} s; {late} over 2 s")


def print_starvation(recordings: list[Json], begin: float, end: float) -> None:
    """The longest time with no answer anywhere, and the worst ratio of two gateways' writes over SHARE_SECONDS."""
    def answered(recording: Json, lane: int) -> list[int]:
        return [tick["Answered"] for _, tick in ticks(recording, lane, begin, end)]

    silences = []
    for lane in WRITES, READS:
        totals = map(sum, zip(*(answered(r, lane) for r in recordings)))
        silences.append(TICK_SECONDS * max((len(list(run)) for total, run in groupby(totals) if total == 0), default=0))
    width = round(SHARE_SECONDS / TICK_SECONDS)
    writes = [answered(r, WRITES) for r in recordings]
    windows = ([sum(counts[n:n + width]) for counts in writes] for n in range(min(map(len, writes)) - width))
    poorest = min((min(window) / max(window) for window in windows if max(window)), default=math.nan)
    print(f"  nothing answered: writes {silences[WRITES]:.2f} s, reads {silences[READS]:.2f} s; poorest gateway's share of the richest's {poorest:.2f}")


def print_finishes(what: str, seconds: dict[str, float]) -> None:
    order = sorted(seconds, key=seconds.__getitem__)
    half, most, last = (seconds[order[math.ceil(share * len(order)) - 1]] for share in (0.5, 0.9, 1))
    if last > 0:
        print(f"  {what}: half of {len(order)} after {half:.1f} s, 90% after {most:.1f} s, and {order[-1]} after {last:.1f} s")


def on_time_after(recording: Json, begin: float, end: float) -> float:
    """When the last late write of a share was answered."""
    late = (at + tick["Worst"] / 1e9 for at, tick in ticks(recording, WRITES, begin, end) if tick["Worst"] > LATE_SECONDS * 1e9)
    return max(late, default=begin) - begin


def print_returns(intervals: list[Interval], begin: float) -> None:
    """For the processes that did not answer at first: when each became current, and when its site voted."""
    reports = [(round(s["time"]), name, metrics) for pair in intervals for s in pair for name, metrics in s["processes"].items()]
    released = {at: metrics["log_released_index"] for at, _, metrics in reports if metrics.get("log_leading")}
    absent = {name for at, name, metrics in reports if not metrics and at < begin + 1}
    current: dict[str, float] = {}
    voting: dict[str, float] = {}
    for at, name, metrics in sorted(reports, key=lambda report: report[0]):
        if name in absent and metrics.get("log_released_index", metrics.get("store_applied_index", 0)) > released.get(at, math.inf) - CURRENT_ENTRIES:
            current.setdefault(name, at - begin)
        for site in {name.split("/")[0] for name in absent}:
            if metrics.get(f"site_voting site={site}") and at > begin + 1:
                voting.setdefault(site, at - begin)
    for what, seconds in ("current", current), ("voting", voting):
        if seconds:
            print_finishes(what, seconds)


def print_machines(intervals: list[Interval]) -> None:
    """Each row is a mean over the seconds in which a machine had that role."""
    leaders = {round(s["time"]): name.split("/")[0] for _, s in intervals for name, m in s["processes"].items() if m.get("log_leading")}
    gains: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for before, after in intervals:
        name, metrics = next(iter(after["processes"].items()))
        if not (metrics and before["processes"][name]):
            continue
        place, process = name.split("/")
        role = process.split("-")[0] + (" at the leader's site" if place == leaders.get(round(after["time"])) else "")
        gain = gains[role]
        gain["seconds"] += after["time"] - before["time"]
        for old, new in (before["machine"], after["machine"]), (before["processes"][name], metrics):
            for key, value in new.items():
                gain[key] += value - old.get(key, value)
        own = after["programs"].get("holdout", [0, 0])
        for key, old_time, new_time in zip(("own user", "own kernel"), before["programs"].get("holdout", own), own):
            gain[key] += new_time - old_time

    print(f"  {'in cores':28} computing  kernel  others  stolen  on disk   idle  MB/s written")
    for role, gain in sorted(gains.items()):
        others = sum(gain[key] for key in ("user", "nice", "system", "irq", "softirq")) - gain["own user"] - gain["own kernel"]
        cells = gain["own user"], gain["own kernel"], others, gain["steal"], gain["iowait"], gain["idle"]
        print(f"  {role:29}" + "".join(f"{cell / gain['seconds']:8.2f}" for cell in cells) + f"{gain['disk_written'] / gain['seconds'] / 1e6:8.0f}")

    def mean_ms(gain: dict[str, float], total: str, count: str) -> str:
        return f"{1e3 * gain[total] / max(gain[count], 1):.1f}"

    leader, gateway = gains["log at the leader's site"], gains["gateway"]
    states = {key.split("=")[1]: spent / leader["seconds"] for key, spent in leader.items() if key.startswith("log_executor")}
    print("  the executor: " + ", ".join(f"{state} {share:.0%}" for state, share in states.items() if share >= 0.005))
    print("  mean ms: a write at its gateway", mean_ms(gateway, "gateway_wait_seconds_sum kind=write", "gateway_wait_seconds_count kind=write"),
          "| at its gate", mean_ms(gateway, "gateway_gate_wait_seconds_total gate=writes", "gateway_gate_commands_total gate=writes"),
          "| a release", mean_ms(leader, "log_release_seconds_sum", "log_release_seconds_count"),
          "| the leader's sync", mean_ms(leader, "log_sync_seconds_sum", "log_sync_seconds_count"))


def main(marks_file: Path, files: list[Path]) -> None:
    marks = [line.split(maxsplit=2) for line in marks_file.read_text().splitlines()]
    recordings = [json.loads(file.read_text()) for file in files if file.suffix == ".json"]
    machines = [[json.loads(line) for line in file.read_text().splitlines() if line.endswith("}")] for file in files if file.suffix == ".samples"]
    for (begin_text, _, title), (end_text, *_) in zip(marks, marks[1:]):
        begin, end = float(begin_text), float(end_text)
        print(f"\n{title}, for {end - begin:.0f} s")
        print_requests(recordings, begin, end)
        print_starvation(recordings, begin, end)
        print_finishes("gateways on time", {f"{r['entries'][0]} {r['share']['number']}": on_time_after(r, begin, end) for r in recordings})
        intervals = [pair for samples in machines for pair in zip(samples, samples[1:]) if begin <= pair[0]["time"] < end - 1]
        print_returns(intervals, begin)
        print_machines(intervals)


if __name__ == "__main__":
    main(Path(sys.argv[1]), [Path(name) for name in sys.argv[2:]])
