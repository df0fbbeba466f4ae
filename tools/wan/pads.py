"""Waiting for a new network's stock of pads, without which a run times their making."""

import os
import sys
import time

import usage
from network import Network

# Less than the one core that any seal takes, for long enough to span a pause between seals.
IDLE_CORES = 0.8
IDLE_S = 4


def until_made(network: Network, most_s: int) -> None:
    """Waits until every node says that it has its stock, and none is sealing."""
    nodes = [it for it in network.hosts if it.role == "node"]

    def cpu_s() -> float:
        return sum(usage.ticks(it.pid) for it in nodes) / os.sysconf("SC_CLK_TCK")

    def has_its_stock(page: str) -> bool:
        return usage.metric(page, "node_pads_ready") >= usage.metric(page, "node_pads_wanted") > 0

    began = time.monotonic()
    while time.monotonic() < began + most_s:
        before_s = cpu_s()
        time.sleep(IDLE_S)
        if cpu_s() - before_s < IDLE_CORES * IDLE_S and all(has_its_stock(network.metrics(it)) for it in nodes):
            break
    free = sum(usage.metric(network.metrics(it), "node_pads", "free") for it in nodes)
    print(f"{free:.0f} pads are free after {time.monotonic() - began:.0f} s", file=sys.stderr)
