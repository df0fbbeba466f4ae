"""Upgrades a network one process at a time while clients write and read: verifiers, nodes, then gateways.

The verifiers first go half way and back. It fails if an acknowledged write is lost or changed, or if
any node's verdict is failed, missing or withdrawn.
"""

import signal
import subprocess
from functools import partial
from pathlib import Path

from network import BUCKET, Member, Network, end, wait_for
from trial import Load, main, require


def replace(member: Member, binary: Path) -> None:
    """Restarts it as systemd would."""
    end([member], signal.SIGTERM)
    member.start(binary)


def rules_of(binary: Path) -> int:
    said = subprocess.check_output([binary, "--version"], text=True)
    return int(said.rpartition("(rules ")[2].rstrip(")\n"))


def restart_verifier(verifier: Member, binary: Path) -> None:
    replace(verifier, binary)
    wait_for("the verifier to be level", lambda: verifier.metric("verifier_level") == 1)


def upgrade_verifiers(network: Network, load: Load, old: Path, new: Path) -> None:
    first, second, third, last = network.verifiers
    for binary, what in [(new, "upgraded"), (old, "gone back"), (new, "upgraded again")]:
        for verifier in (first, second):
            restart_verifier(verifier, binary)
        load.wait_for_writes(f"two verifiers {what}")

    replace(third, new)
    if rules_of(new) > rules_of(old):
        wait_for("the last verifier to find that it has diverged", lambda: not last.is_running())
        load.wait_for_writes("the change of rules")
    restart_verifier(last, new)
    if rules_of(new) > rules_of(old):
        replace(first, old)
        wait_for("the old release to refuse a verifier that has voted", lambda: not first.is_running())
        restart_verifier(first, new)


def upgrade_nodes(network: Network, load: Load, new: Path) -> None:
    for node in network.nodes:
        replace(node, new)
        wait_for("the node to announce its release", partial(has_announced, network, node, rules_of(new)))
        load.wait_for_writes("a node upgraded")


def has_announced(network: Network, node: Member, rules: int) -> bool:
    return bool(network.status()["releases"]["nodes"][node.id]["rules"] == rules)


def upgrade(network: Network, old: Path, new: Path) -> None:
    network.start(network.members)
    network.wait_for_gateway()
    network.s3.create_bucket(Bucket=BUCKET)
    load = Load(network)
    load.wait_for_writes("the start")
    network.wait_for_windows(2)
    verdicts, began = network.verdicts(), network.status()["window"]

    upgrade_verifiers(network, load, old, new)
    network.wait_for_windows(2)
    load.wait_for_writes("two windows with old nodes and gateways")
    network.binary = new
    upgrade_nodes(network, load, new)
    for gateway in network.gateways:
        replace(gateway, new)
        load.wait_for_writes("a gateway upgraded")
    load.stop()
    ended = network.status()["window"]
    network.wait_for_windows(2)

    wait_for("every seal", lambda: not network.status()["masked_bytes"])
    for key in load.saved:
        load.check(key)
    require(not load.wrong, f"wrong answers: {load.wrong[:5]}")
    later = network.verdicts()
    require(all(it in later for it in verdicts), "a verdict was withdrawn")
    passed = {(it["window"], it["node"]) for it in later if it["passed"]}
    due = {(window, node.id) for window in range(began, ended + 1) for node in network.nodes}
    require(due <= passed, f"these verdicts failed or are missing: {sorted(due - passed)}")
    require(all(member.is_running() for member in network.members), "a process has ended")
    print(f"ok: {len(load.saved)} writes read back, {load.errors} errors, all {len(due)} verdicts passed")


if __name__ == "__main__":
    main(__doc__, upgrade)
