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


@contextmanager
def hide(network: Network, host: Host) -> Iterator[None]:
    """Only the gateways lose it. Packets that are routed to the loopback device vanish without an error."""
    gateways = [it for it in network.hosts if it.role == "gateway" and it.region != host.region]

    def route(verb: str) -> None:
        for gateway in gateways:
            for here, there in (gateway, host), (host, gateway):
                subprocess.run(["ip", "-n", here.namespace, "route", verb, there.address, "dev", "lo"], check=True)

    route("add")
    yield
    route("delete")


@contextmanager
def slow(_network: Network, host: Host) -> Iterator[None]:
    """Each sync takes a second. Being traced also slows its other system calls."""
    syncs = "fsync,fdatasync,syncfs"
    argv = ["strace", "-fqq", "-o/dev/null", f"-etrace={syncs}", f"-einject={syncs}:delay_enter=1s", f"-p{host.pid}"]
    with subprocess.Popen(argv) as tracer:
        try:
            yield
        finally:
            tracer.terminate()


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


HARMS: dict[str, Callable[[Network, Host], AbstractContextManager[None]]] = {
    it.__name__: it for it in [kill, pause, cut, hide, slow]
}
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
