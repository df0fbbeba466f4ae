"""Waiting for a new network's stock of pads, without which a run times their making."""

import os
import sys
import time

import usage
from network import Network

# Less than the one core that any seal takes, for long enough to span a pause between seals.
IDLE_CORES = 0.8
IDLE_S = 8


def until_made(network: Network, most_s: int) -> None:
    """Waits until no node has sealed or gained a pad for a while, and every pad has been checked."""
    nodes = [it for it in network.hosts if it.role == "node"]
    began = changed = time.monotonic()
    free, cpu_s = 0.0, 0.0
    while (now := time.monotonic()) < min(began + most_s, changed + IDLE_S):
        pages = "".join(map(network.metrics, nodes))
        was_free, free = free, usage.metric(pages, "node_pads", "free")
        was_cpu_s, cpu_s = cpu_s, sum(usage.ticks(it.pid) for it in nodes) / os.sysconf("SC_CLK_TCK")
        if free != was_free or cpu_s - was_cpu_s > 2 * IDLE_CORES or usage.metric(pages, "node_pads", "unchecked"):
            changed = now
        time.sleep(2)
    print(f"{free:.0f} pads are free after {time.monotonic() - began:.0f} s", file=sys.stderr)
