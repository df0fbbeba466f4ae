"""Hosts, each a network namespace, and the delayed wires between them."""

import os
import subprocess
from argparse import Namespace
from collections import Counter
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

# The settings that docs/operations/deploy.md asks for.
TCP_SETTINGS = ["tcp_rmem=4096 4194304 67108864", "tcp_wmem=4096 16384 67108864", "tcp_slow_start_after_idle=0"]


@dataclass
class Host:
    name: str
    role: str
    region: int
    index: int
    # Of its role, once that has been started.
    pid: int = field(init=False)

    @property
    def address(self) -> str:
        return f"10.201.{self.region}.{self.index}"

    @property
    def namespace(self) -> str:
        return f"wan{os.getpid()}-{self.name}"

    def command(self, *argv: object) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{self.namespace}", *map(str, argv)]


def plan(options: Namespace) -> list[Host]:
    """Deals each role round the regions. The first gateway comes first."""
    hosts: list[Host] = []
    in_region: Counter[int] = Counter()
    counts = {"gateway": options.gateways, "verifier": options.verifiers, "node": options.nodes}
    for role, count in counts.items():
        # Gateways that share a catalogue stay in one site.
        regions = 1 if role == "gateway" and options.postgres else options.regions
        # `layout write` numbers the nodes region by region.
        for number, region in enumerate(sorted(turn % regions for turn in range(count))):
            in_region[region] += 1
            hosts.append(Host(f"{role}-{number}", role, region, in_region[region]))
    return hosts


def spawn(cleanup: ExitStack, argv: list[str], **options: Any) -> subprocess.Popen[Any]:
    """Starts a process that ends with the run, even if the run is killed."""
    process = subprocess.Popen(["setpriv", "--pdeathsig=KILL", *argv], start_new_session=True, **options)
    cleanup.callback(process.wait)
    cleanup.callback(process.kill)
    return process


def wire(cleanup: ExitStack, hosts: list[Host], folder: Path, options: Namespace) -> int:
    """Makes the namespaces, whose only routes lead to each other. Returns the forwarder's process id."""
    for host in hosts:
        subprocess.run(["ip", "netns", "add", host.namespace], check=True)
        cleanup.callback(subprocess.run, ["ip", "netns", "delete", host.namespace])
        if not options.stock_tcp:
            subprocess.run(host.command("sysctl", "-qw", *(f"net.ipv4.{it}" for it in TCP_SETTINGS)), check=True)

    program = folder / "delay"
    subprocess.run(["cc", "-O2", "-Wall", "-pthread", "-o", program, Path(__file__).with_name("delay.c")], check=True)
    caps = dict(cap.split("=") for cap in options.cap)
    links = [f"{it.namespace}:{it.region}:{it.index}:{caps.get(it.name, caps.get(it.role, 0))}" for it in hosts]
    argv = [program, folder / "counters", options.delay_ms, options.near_ms, options.jitter_ms, options.loss_percent]
    forwarder = spawn(cleanup, [*map(str, argv), *links], stdout=subprocess.PIPE)
    if not (forwarder.stdout and forwarder.stdout.readline()):
        raise SystemExit("the forwarder did not start")
    # Each session is a scheduling group, and a thread's own priority counts only inside its group.
    Path(f"/proc/{forwarder.pid}/autogroup").write_text("-15")

    for host in hosts:
        script = f"link set lo up\naddr add {host.address}/16 dev wan\nlink set wan mtu 1500 txqueuelen 20000 up\n"
        subprocess.run(["ip", "-n", host.namespace, "-batch", "-"], input=script, text=True, check=True)
    return forwarder.pid
