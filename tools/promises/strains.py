"""Scenarios in which one strain lasts throughout: a node that smudges, a missing verifier, or too much to save."""

import math
import random
import re
import signal
import time

from history import outcome
from network import BASE_PORT, QUICK, Net, Process, between, now, replace, until
from recovery import log_sizes, steady_load

# docs/operations/gateways.md gives a gateway 4 s and a slot to miss a verifier.
MISSED_AFTER_S = 10
# A takeover needs about 15 s, and waiting out a leeway takes 315 s.
RESUMES_WITHIN_S = 60
# A verifier that is cut off confirms leases for five minutes, and after a handover a successor may have to outwait that.
AFTER_HANDOVER_S = 400


def missed_rounds(net: Net, node: Process, reason: str, since: dict[Process, int]) -> set[str]:
    """The rounds in which an honest verifier saw this node fall short for that reason."""
    logs = b"".join((it.home / "log").read_bytes()[size:] for it, size in since.items()).decode(errors="replace")
    index = net.standing(node)["index"]
    return set(re.findall(rf'"a node fell short"(?=.*"reason":"{reason}")(?=.*"node":{index}\b).*"round":(\d+)', logs))


def resumes(net: Net, gateway: int, when: str, within_s: int = RESUMES_WITHIN_S) -> None:
    def saves() -> bool:
        return outcome(net.put(f"lab/cold/{next(net.ids)}", net.file(99), gateway=gateway)) == "saved"

    took = until(saves, within_s, 0.5)
    net.claim("resumes", took <= within_s, f"{when}, gateway {gateway} saves an upload after {took} s")


def smudges(net: Net) -> None:
    """One of three nodes falsifies a quarter of each masked batch, with a verifier's help. The slots must find it."""
    net.launch(nodes=3, regions=3, **QUICK | dict(window_slots=30, max_pads=16))
    cheater = net.rng.choice(net.nodes)
    net.corrupt("false-reports", [cheater])
    with net.harm("cheat as `smudger`", [cheater], lasting=True), net.load((2, net.look, 0.2)):
        net.turn([cheater], "smudger")

        def is_found_after_a_receipt() -> bool:
            write = net.put(f"lab/cold/{next(net.ids)}", net.file(50_000), timeout=120)
            if outcome(write) != "saved":
                return False
            # Nothing else is being saved, so only a slot can find a false opening from here on.
            sizes, marks = log_sizes(net), []

            def is_over() -> bool:
                net.get(write["key"], must=True)
                marks.append(net.standing(cheater)["faulty_replicas"])
                return marks[-1] or net.is_sealed()

            until(is_over, 3 * net.window_s)
            return bool(marks[-1] and missed_rounds(net, cheater, "openings", sizes))

        took = until(is_found_after_a_receipt, 240, 1)
        net.claim("false_pages_are_faults", took < math.inf, f"it is faulty after {len(net.saved)} receipts")
        for write in list(net.saved):
            net.get(write["key"], must=True)
            net.receipt(write)
        net.read_everything()
        net.passes([cheater], 1)
    net.hear_verdicts()


def shorthanded(net: Net) -> None:
    """A verifier stays dead while gateways are killed and paused, and PostgreSQL crashes. Uploads must soon go on."""
    net.launch(**QUICK)
    harms = {
        "all gateways were killed": lambda: net.outage("kill", net.gateways, 2),
        "one was killed": lambda: net.outage("kill", net.rng.sample(net.gateways, 1), 8),
        "one was paused": lambda: net.outage("pause", net.rng.sample(net.gateways, 1), 14),
    }
    if net.postgres:
        harms["PostgreSQL crashed"] = net.crash_postgres
    with steady_load(net), net.harm("kill", [verifier := net.rng.choice(net.verifiers)]):
        time.sleep(5)
        verifier.kill()
        for what in net.rng.sample(2 * list(harms), 2 * len(harms)):
            time.sleep(MISSED_AFTER_S)
            harms[what]()
            for gateway in range(len(net.gateways)):
                resumes(net, gateway, f"after {what}")
        verifier.start()
    net.settle()


def clone(net: Net) -> None:
    """With a verifier out of reach, a copy of a gateway's disk takes over, while the original is cut off or paused."""
    net.launch(cuts=True, **QUICK)
    first, port = net.gateways[0], BASE_PORT + 40
    # It must not run yet, since a gateway that has a rival gives up its leeway.
    second = net.add_process(first, "gateway-clone", port, postgres=None, shared_dir=None)
    second.kill()
    second.data.mkdir(mode=0o700, exist_ok=True)
    net.gateways.append(second)
    net.endpoints.append(f"http://127.0.0.1:{port}")

    def cut_off(*side: Process) -> None:
        net.wires.cut(between(side, [it for it in net.verifiers + net.gateways if it not in side]))

    original, copy = first, second
    with net.load((8, net.race, 0.2), (2, net.add, 0.3), (8, net.look, 0.1)):
        for is_paused in net.rng.sample([False, False, True, True], 4):
            time.sleep(5)
            with net.harm("cut off", [verifier := net.rng.choice(net.verifiers)]):
                cut_off(verifier)
                time.sleep(MISSED_AFTER_S)
                since = now()
                replace(copy.data, net.snapshot(original.data, [original]))
                time.sleep(net.rng.choice([0, 2]))
                with net.harm("roll back catalogue", [copy], since=since, spool=True):
                    original.send(signal.SIGSTOP) if is_paused else cut_off(verifier, original)
                    copy.start()
                    resumes(net, net.gateways.index(copy), f"the original is {'paused' if is_paused else 'cut off'}")
                    time.sleep(4)
                    original.send(signal.SIGCONT)
                    time.sleep(4)
                    original.kill()
                net.wires.cut([])
            original, copy = copy, original
    net.gateways.remove(second)
    net.processes.remove(second)
    net.settle()


def bulk(net: Net) -> None:
    """Large files and a crowd of small ones come faster than nodes can seal, while the gateway and nodes die."""
    net.launch(**QUICK | dict(segment_bytes=1 << 20))

    def add_large() -> None:
        key = f"lab/cold/{next(net.ids)}"
        if outcome(net.put(key, net.file(random.randrange(8 << 20, 40 << 20)), timeout=120)) == "saved":
            net.get(key, timeout=120)

    harms = [lambda: net.outage("kill", net.gateways, 1), lambda: net.outage("kill", net.rng.sample(net.nodes, 1), 5)]
    in_parts = (1, lambda: net.add_in_parts([12 << 20]), 2)
    with net.load((2, add_large, 2), in_parts, (48, net.add, 0.5), (4, net.race, 0.2), (2, net.look, 0.2)):
        time.sleep(30)
        net.storm(harms, 30)
    large = sum(write["size"] >= 8 << 20 for write in net.saved)
    net.claim("serves", large, f"{large} large files are among the {len(net.saved)} that were saved")
    net.settle()


SCENARIOS = [smudges, shorthanded, clone, bulk]
