"""Harming hosts while a load runs."""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager

import usage
from hosts import Host
from network import Network


@contextmanager
def kill(network: Network, host: Host) -> Iterator[None]:
    os.kill(host.pid, signal.SIGKILL)
    yield
    network.start(host)


@contextmanager
def pause(_network: Network, host: Host) -> Iterator[None]:
    os.kill(host.pid, signal.SIGSTOP)
    yield
    os.kill(host.pid, signal.SIGCONT)


@contextmanager
def cut(_network: Network, host: Host) -> Iterator[None]:
    subprocess.run(["ip", "-n", host.namespace, "link", "set", "wan", "down"], check=True)
    yield
    subprocess.run(["ip", "-n", host.namespace, "link", "set", "wan", "up"], check=True)


def verifier(network: Network) -> list[Host]:
    """The one beside the gateway, whose answers would come first."""
    return [next(it for it in network.hosts if it.role == "verifier")]


def node(network: Network) -> list[Host]:
    """Of those in other regions than the lab's, the one that is being sent the most."""
    before = usage.wires(network)
    time.sleep(0.3)
    after = usage.wires(network)
    far = [it for it in network.hosts if it.role == "node" and it.region != network.lab.region]
    return [max(far, key=lambda it: after[it.name]["received"] - before[it.name]["received"])]


def region(network: Network) -> list[Host]:
    """That node's."""
    [busiest] = node(network)
    return [it for it in network.hosts if it.region == busiest.region]


HARMS: dict[str, Callable[[Network, Host], AbstractContextManager[None]]] = {"kill": kill, "pause": pause, "cut": cut}
VICTIMS = {it.__name__: it for it in [verifier, node, region]}
ALL = [f"{harm}:{victim}" for harm in HARMS for victim in VICTIMS]


def inflict(network: Network, faults: list[str], each_s: float) -> None:
    """Gives each fault so many seconds, and mends it halfway through them."""
    began = time.monotonic()
    for number, fault in enumerate(faults):
        time.sleep(max(0, began + number * each_s - time.monotonic()))
        harm, victim = fault.split(":")
        with ExitStack() as harmed:
            for host in VICTIMS[victim](network):
                print(f"{harm}: {host.name}", file=sys.stderr)
                harmed.enter_context(HARMS[harm](network, host))
            time.sleep(each_s / 2)
