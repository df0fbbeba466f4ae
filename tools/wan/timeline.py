"""Where the time goes while the traffic runs: what the machine does, and what receipts wait for."""

import json
import math
import os
import time
from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from statistics import fmean
from typing import Any

import usage
from network import Network
from usage import metric

# The stages of a receipt inside the archive, as the gateway logs them.
STAGES = ["waiting", "moving", "mask", "checked", "certified"]
# The gateway's histograms, each by the start of its name and by a part of its labels.
TIMERS = {
    "put": ("s3_response_seconds", "PUT"),
    "archive": ("archive_receipt_seconds", ""),
    "catalogue_read": ("catalogue_seconds", "read"),
    "catalogue_write": ("catalogue_seconds", "write"),
}


@dataclass
class Sample:
    # The machine's ticks, by the columns of /proc/stat.
    ticks: list[int]
    gateway: str


def sample(network: Network) -> Sample:
    return Sample([int(it) for it in Path("/proc/stat").read_text().split()[1:9]], network.metrics(network.lab))


def queued_ns(network: Network) -> dict[tuple[str, str], int]:
    """How long each thread of each role has been ready to run without a core."""
    queued: dict[tuple[str, str], int] = {}
    for host in network.hosts:
        for thread in Path(f"/proc/{host.pid}/task").iterdir():
            with suppress(OSError):
                queued[host.role, thread.name] = int((thread / "schedstat").read_text().split()[1])
    return queued


def watch(network: Network, seconds: int) -> dict[str, Any]:
    """Samples the machine and the first gateway once a second. Threads that end meanwhile are left out."""
    before, queued_before, began = usage.totals(network), queued_ns(network), time.monotonic()
    samples = [sample(network)]
    while time.monotonic() < began + seconds:
        time.sleep(1)
        samples.append(sample(network))
    after, took_s = usage.totals(network), time.monotonic() - began
    queued: Counter[str] = Counter()
    for thread, total_ns in queued_ns(network).items():
        queued[thread[0]] += total_ns - queued_before.get(thread, 0)

    def rates(role: str) -> list[float]:
        used = after[role] - before[role]
        totals = [used["ticks"] / os.sysconf("SC_CLK_TCK"), queued[role] / 1e9, used["sent"] / 1e6]
        return [round(it / took_s, 1) for it in totals]

    def percent(column: int) -> list[float]:
        spans = [[b - a for a, b in zip(one.ticks, two.ticks, strict=True)] for one, two in pairwise(samples)]
        return sorted(100 * it[column] / sum(it) for it in spans)

    def mean_s(name: str, label: str) -> float:
        ends = samples[0].gateway, samples[-1].gateway
        (sum_0, sum_1), (count_0, count_1) = (
            [metric(it, f"{name}_{x}", label) for it in ends] for x in ("sum", "count")
        )
        return round((sum_1 - sum_0) / max(1, count_1 - count_0), 4)

    idle = percent(3)
    return {
        "cores_queued_mb_s": {role: rates(role) for role in [*usage.ROLES, "wires"]},
        "idle_percent_mean_and_p10": [round(fmean(idle)), round(idle[len(idle) // 10])],
        "disk_and_stolen_percent": [round(fmean(percent(column)), 1) for column in (4, 7)],
        "seconds_short_of_pads": sum(metric(it.gateway, "archive_short_of_pads") for it in samples),
        "mean_s": {name: mean_s(*timer) for name, timer in TIMERS.items()},
    }


def spread(times: list[float]) -> list[float]:
    """The p50, p90, p99 and longest."""
    ranked = sorted(times)
    return [round(ranked[math.ceil(len(ranked) * part) - 1], 3) for part in (0.5, 0.9, 0.99, 1)]


def receipts(layout: Path, since: float) -> dict[str, Any]:
    """Each stage's spread with its mean among the slowest 1%, and when a batch's nodes had signed it."""
    stages: list[dict[str, float]] = []
    sent: dict[tuple[str, int], float] = {}
    signed: dict[tuple[str, int], list[float]] = defaultdict(list)
    for log in layout.glob("*/log*"):
        for fields in (json.loads(line) for line in log.read_text().splitlines() if '"target":"stages"' in line):
            if (at := datetime.fromisoformat(fields["timestamp"]).timestamp()) < since:
                continue
            if fields["message"] == "receipt":
                stages.append({stage: fields[stage] for stage in STAGES})
            elif fields["message"] == "sent":
                sent[fields["lane"], fields["index"]] = at
            elif fields["message"] == "signed":
                signed[fields["lane"], fields["index"]].append(at)
    slowest = sorted(stages, key=lambda it: sum(it.values()))[-math.ceil(len(stages) / 100) :]
    report = {it: [*spread([one[it] for one in stages]), round(fmean(one[it] for one in slowest), 3)] for it in STAGES}
    report["archive"] = spread([sum(it.values()) for it in stages])
    delays = [sorted(at - sent[batch] for at in signed[batch]) for batch in sent if len(signed[batch]) == 3]
    return report | {f"node_{place + 1}": spread([it[place] for it in delays]) for place in range(3)}
