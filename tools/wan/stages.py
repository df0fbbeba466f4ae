"""Where the slow batches lost their time, from the roles' logs. All hosts share one clock."""

import json
import statistics
from collections import Counter, defaultdict
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Any

# A stage ends when the last of the three nodes, or the gateway, logs its name.
EVENTS = ["sent", "arrived", "signed", "locked", "saved"]
# A batch is slow if it took this much longer than the median.
SLOW_S = 0.08


def batches(layout: Path, since: float) -> dict[tuple[str, int], dict[str, float]]:
    """When each batch that has a receipt reached each event."""
    found: dict[tuple[str, int], dict[str, float]] = defaultdict(dict)
    for log in layout.glob("*/log*"):
        for line in log.read_text().splitlines():
            if '"target":"stages"' in line and "index" in (fields := json.loads(line)):
                times, at = found[fields["lane"], fields["index"]], datetime.fromisoformat(fields["timestamp"])
                times[fields["message"]] = max(times.get(fields["message"], 0), at.timestamp())
    return {name: times for name, times in found.items() if times.keys() >= set(EVENTS) and times["sent"] >= since}


def report(layout: Path, since: float) -> dict[str, Any]:
    """Each stage's p50 and p99, and how many slow batches lost more time in it than in any other."""
    took = [{end: it[end] - it[start] for start, end in pairwise(EVENTS)} for it in batches(layout, since).values()]
    cuts = {stage: statistics.quantiles([it[stage] for it in took], n=100, method="inclusive") for stage in EVENTS[1:]}
    lost = [{stage: it[stage] - cuts[stage][49] for stage in cuts} for it in took]
    blamed = Counter(max(it, key=it.__getitem__) for it in lost if sum(it.values()) > SLOW_S)
    return {stage: [round(it[49], 3), round(it[98], 3), blamed[stage]] for stage, it in cuts.items()}
