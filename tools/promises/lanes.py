"""Scenarios that interrupt lanes: their batches in flight, their verifiers' journals, and their committee."""

import math
import random
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

from network import QUICK, Net, Process, Regions, Replacements, between, each, flip, kill, now, send, start, until
from recovery import credit_is_conserved, steady_load, until_all_answer
from strains import AFTER_HANDOVER_S, RESUMES_WITHIN_S, resumes

JOURNAL = "lanes.sqlite*"


def inflight(net: Net) -> None:
    """Short harms come every few seconds to lanes that always have batches in flight, and often with a takeover."""
    net.launch(cuts=True, **QUICK | dict(window_slots=20))
    rng, faults = net.rng, len(net.verifiers) // 3
    fragile = rng.sample(net.nodes, 4)

    def some(processes: list[Process], count: int = 1) -> list[Process]:
        return rng.sample(processes, count)

    def cut(what: str, links: list[tuple[Process, Process]], victims: list[Process]) -> None:
        with net.harm(f"cut {what}", victims):
            net.wires.cut(links)
            time.sleep(rng.uniform(0.3, 3))
            if rng.random() < 0.6:
                net.outage("kill", some(net.gateways, rng.randint(1, len(net.gateways))), 0)
            net.wires.cut([])

    def only_clients_have_the_receipts() -> None:
        with net.harm("kill, until the catalogue is rebuilt", dead := some(net.verifiers, faults)):
            kill(dead + net.gateways)
            net.reset_catalogue()
            start(net.gateways)
            until(net.is_ready, 20)
            start(dead)
        until_all_answer(net, "after the rebuild")
        resumes(net, 0, "after the rebuild")

    def old_catalogue_in_a_halt() -> None:
        copy = net.snapshot_catalogue()
        time.sleep(rng.choice([0.2, 2]))
        with net.harm("pause", paused := some(net.verifiers, faults + 1)):
            send(paused, signal.SIGSTOP)
            kill(net.gateways)
            net.reset_catalogue(copy)
            start(net.gateways)
            time.sleep(12)
            send(paused, signal.SIGCONT)

    def nodes_reach_too_few() -> None:
        nodes = some(fragile, 2)
        links = between(nodes + net.gateways, some(net.verifiers, faults + 1))
        cut("nodes and gateways from f+1 verifiers", links, nodes)

    harms: list[Callable[[], None]] = [
        only_clients_have_the_receipts,
        old_catalogue_in_a_halt,
        nodes_reach_too_few,
        lambda: cut("the receipt shares", [(it, to) for it in net.verifiers for to in net.gateways], []),
        lambda: cut("the nodes' replies", [(it, to) for it in net.nodes for to in net.gateways], []),
        lambda: net.outage("kill", some(fragile, 2) + some(net.gateways), 2),
        lambda: net.outage("kill", some(net.verifiers, faults + 1) + net.gateways, 0),
        lambda: net.outage("kill", some(net.verifiers, faults + 1), 0),
        lambda: net.outage("pause", some(net.verifiers, faults + 1), 2),
        lambda: net.outage("pause", some(fragile, 3), 1.5),
        lambda: net.outage("pause", some(net.gateways), 10),
    ]
    with credit_is_conserved(net, "after the storm"):
        with net.load((8, net.race, 0.1), (4, net.add, 0.2), (2, net.add_in_parts, 1), (3, net.look, 0.1)):
            net.storm(harms, 180)
        net.settle()


def relayed(net: Net) -> None:
    """Nodes can call only f verifiers, and are still challenged by all. So every receipt needs the gateway's relay."""
    net.launch(cuts=True, **QUICK | dict(window_slots=60))
    with steady_load(net):
        for _ in range(3):
            time.sleep(8)
            with net.harm("cut the nodes' calls to the verifiers", []):
                net.wires.nft(*(
                    f"add rule ip wires cut ct mark {node.group} tcp dport {verifier.ports()['listen']} drop"
                    for node in net.nodes
                    for verifier in net.rng.sample(net.verifiers, 3)
                ))
                began = now()
                time.sleep(6)
                count = sum(write["t0"] > began for write in net.saved)
                net.wires.cut([])
            net.claim("the_relay_gives_receipts", count, f"{count} files were saved meanwhile")
    net.settle()


def replace_journal(verifier: Process, home: Path | None = None) -> None:
    for path in (verifier.home / "secrets").glob(JOURNAL):
        path.unlink()
    for path in (home / "secrets").glob(JOURNAL) if home else []:
        shutil.copy(path, verifier.home / "secrets")


def signers(net: Net) -> None:
    """Files are saved without one verifier. Then a node dies, and another's journal and the catalogue are lost."""
    net.launch(nodes=3, regions=3, **QUICK | dict(window_slots=30, max_pads=16))
    (absent, signer), node = net.rng.sample(net.verifiers, 2), net.rng.choice(net.nodes)
    with net.harm("kill in turn", [absent, node, signer], lasting=True):
        absent.kill()
        writes = net.fill(12, lambda: net.rng.choice([100, 20_000]))
        node.kill()
        until_all_answer(net, "after its absence")
        signer.kill()
        replace_journal(signer)
        signer.start()
        net.reset_catalogue()

        def unread() -> int:
            return sum(it["status"] != 200 for it in each(lambda write: net.get(write["key"], timeout=5), writes))

        took = until(lambda: not unread(), 5 * net.window_s, 2)
        net.claim("all_can_be_read", took < math.inf, f"{unread()} of {len(writes)} files are unread after {took} s")
        node.start()
    net.settle()


def journals(net: Net) -> None:
    """Under load the catalogue is lost, and so is one verifier's journal of lanes, then two, and then all."""
    net.launch(**QUICK | dict(window_slots=20))

    def spoil(how: str, count: int) -> None:
        copies = {it: net.snapshot(it.home, [it]) for it in net.rng.sample(net.verifiers, count)}
        time.sleep(net.rng.uniform(0.5, 4))
        with net.harm(f"the journal is {how}", list(copies)):
            kill([*copies, *net.gateways])
            for verifier, copy in copies.items():
                if how == "rotten":
                    for path in sorted((verifier.home / "secrets").glob(JOURNAL)):
                        flip(net.rng, path, 20)
                else:
                    replace_journal(verifier, copy if how == "old" else None)
            start(copies)
            net.reset_catalogue()
            start(net.gateways)
        until_all_answer(net, when := f"with {count} {how} journals")
        resumes(net, 0, when, RESUMES_WITHIN_S if count == 1 else 180)
        time.sleep(net.window_s)

    with credit_is_conserved(net, "after the losses"):
        with steady_load(net):
            time.sleep(8)
            for how in net.rng.sample(["lost", "old", "rotten"], 3):
                spoil(how, 1)
            for how, count in zip(net.rng.sample(["lost", "old"], 2), [2, len(net.verifiers)], strict=True):
                spoil(how, count)
        net.settle()


def newcomers(net: Net) -> None:
    """During each handover the newcomer dies, and the other verifiers restart. Uploads must go on without it."""
    net.launch(cuts=True, **QUICK | dict(window_slots=20))
    replacements = Replacements(net)
    with steady_load(net):
        for _ in range(5):
            old, new = net.rng.choice(net.verifiers), replacements.newcomer()
            time.sleep(3)
            with replacements.replacing(old, new):
                until(lambda new=new: any((new.home / "secrets").glob("dealings*")), 60, 0.005)
                time.sleep(net.rng.uniform(0, 1))
                with net.harm("kill", [new]):
                    new.kill()
                    net.outage("kill", [it for it in net.verifiers if it is not new], 0)
                    time.sleep(5)
                    resumes(net, 0, "with the newcomer dead")
                    new.start()
            replacements.retire(old)
            net.reset_catalogue()
            resumes(net, 0, "after a handover, with the catalogue lost", AFTER_HANDOVER_S)
    net.settle()


def regions(net: Net) -> None:
    """Four regions are 80 ms apart, files average 0.8 MB, and each role fails in turn, as does a whole region."""
    net.launch(cuts=True, **QUICK | dict(segment_bytes=1 << 20, window_slots=30, deadline_ms=1500))
    Regions(net, 0.04)
    rng = net.rng

    def add_real() -> None:
        key, size = f"lab/cold/{next(net.ids)}", min(int(random.lognormvariate(11, 2.5)), 48 << 20)
        net.put(key, net.file(size), timeout=120)
        net.get(key, timeout=120)

    def region() -> list[Process]:
        number = rng.randrange(1, 4)
        return net.nodes[number::4] + net.verifiers[number::4]

    harms = [
        lambda: net.outage("kill", region(), 12),
        lambda: net.outage("pause", region(), 12),
        lambda: net.outage("pause", rng.sample(net.verifiers, 1), 8),
        lambda: net.outage("kill", net.gateways, 1),
        net.roll_back,
    ]
    with net.load((3, add_real, 1), (5, net.race, 0.2), (3, net.look, 0.1)):
        net.storm(harms, 120)
    quickest = min(write["t1"] - write["t0"] for write in net.saved if write["key"].startswith("lab/cold/"))
    assert quickest > 0.08, f"a receipt took {quickest} s, so the regions are not apart"
    net.settle()


SCENARIOS = [inflight, relayed, signers, journals, newcomers, regions]
