"""What each role has cost: CPU time, bytes on the wire and on disk, and memory."""

import os
import re
import struct
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from network import Network

# As in delay.c.
COUNTERS = ["sent", "received", "packets", "drops", "late_1ms", "late_5ms"]
ROLES = ["gateway", "node", "verifier"]

Totals = dict[str, Counter[str]]


def field(pid: int, file: str, name: str) -> int:
    return int(re.findall(rf"(?m)^{name}:\s*(\d+)", Path(f"/proc/{pid}/{file}").read_text())[0])


def ticks(pid: int) -> int:
    user, system = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13]
    return int(user) + int(system)


def metric(page: str, name: str, label: str = "") -> float:
    return sum(float(value) for labels, value in re.findall(rf"(?m)^\w*{name}(\S*) (\S+)$", page) if label in labels)


def wires(network: Network) -> dict[str, dict[str, int]]:
    """The forwarder's counters, by host."""
    rows = struct.iter_unpack(f"{len(COUNTERS)}Q", (network.folder / "counters").read_bytes())
    return {host.name: dict(zip(COUNTERS, row, strict=True)) for host, row in zip(network.hosts, rows, strict=True)}


def totals(network: Network) -> Totals:
    """Sums each role's counters since the network started."""
    roles: Totals = defaultdict(Counter)
    for host, counters in zip(network.hosts, wires(network).values(), strict=True):
        for role in host.role, "wires":
            roles[role].update(counters)
        roles[host.role].update(ticks=ticks(host.pid), written=field(host.pid, "io", "write_bytes"))
    roles["wires"]["ticks"] = ticks(network.forwarder_pid)
    return roles


def report(network: Network, before: Totals, after: Totals, saved_bytes: int) -> dict[str, Any]:
    """Bytes are for each byte that was saved. If many packets were late, the machine was short of cores."""

    def cpu_s_per_gb(used: Counter[str]) -> float:
        return round(used["ticks"] / os.sysconf("SC_CLK_TCK") / (saved_bytes / 1e9), 1)

    costs: dict[str, Any] = {}
    for role in ROLES:
        used = after[role] - before[role]
        costs[role] = {
            "cpu_s_per_gb": cpu_s_per_gb(used),
            **{name: round(used[name] / saved_bytes, 2) for name in ["received", "sent", "written"]},
            "peak_mib": max(field(it.pid, "status", "VmHWM") for it in network.hosts if it.role == role) >> 10,
        }
    used = after["wires"] - before["wires"]
    costs["wires"] = {
        "cpu_s_per_gb": cpu_s_per_gb(used),
        **{f"{name}_percent": round(100 * used[name] / used["packets"], 2) for name in COUNTERS[3:]},
    }
    return costs
