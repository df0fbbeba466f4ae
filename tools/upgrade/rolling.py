"""Upgrades a network one process at a time while clients write and read, after first going half way and back.

It fails if an acknowledged write is lost or changed, a verdict is withdrawn, or a node that was never
stopped is faulted.
"""

import json
import signal
import time
from pathlib import Path

from network import BUCKET, Member, Network, end, wait_for
from trial import Load, main, require


def replace(members: list[Member], binary: Path, how: signal.Signals = signal.SIGKILL) -> None:
    for member in members:
        end([member], how)
        member.start(binary)


def upgrade(network: Network, old: Path, new: Path) -> None:
    verifiers, gateways = network.verifiers, network.gateways
    network.start(network.members)
    network.wait_for_gateway()
    network.s3.create_bucket(Bucket=BUCKET)
    load = Load(network)
    load.wait_for_writes("the start")
    network.wait_for_windows(2)

    replace(verifiers[:1], new)
    load.wait_for_writes("one verifier upgraded")
    replace(verifiers[1:2], new)
    network.binary = new
    time.sleep(10)
    print("two upgraded:", json.loads(network.try_to_run("status", "--json").stdout)["warnings"], flush=True)
    load.wait_for_writes("two verifiers upgraded")
    replace(verifiers[:2], old)
    load.wait_for_writes("both gone back")

    verdicts = network.verdicts()
    replace(verifiers[:3], new)
    began = time.monotonic()
    wait_for("the switch", lambda: network.status()["releases"]["nodes"])
    print(f"three upgraded: the ledger answers after {time.monotonic() - began:.1f} s", flush=True)
    wait_for("the last verifier to find that it has diverged", lambda: not verifiers[3].is_running())
    replace(verifiers[3:], new)
    load.wait_for_writes("the change of rules")
    replace(verifiers[:1], old)
    wait_for("the old release to refuse a verifier that has voted", lambda: not verifiers[0].is_running())
    replace(verifiers[:1], new)
    network.wait_for_windows(2)
    require(all(it["passed"] for it in network.verdicts()), "a node was faulted while the verifiers were upgraded")

    nodes = network.status()["nodes"]
    laggard = max(nodes, key=lambda node: node["replicas"])
    replace([node for node in network.nodes if node.id != laggard["id"]], new, signal.SIGTERM)
    load.wait_for_writes("all nodes but one upgraded")
    end(gateways, signal.SIGTERM)
    network.start(gateways)
    load.wait_for_writes("the gateways upgraded")
    network.wait_for_windows(2)
    load.stop()

    wait_for("every seal", lambda: not network.status()["masked_bytes"])
    for key in load.saved:
        load.check(key)
    require(not load.wrong, f"wrong answers: {load.wrong[:5]}")
    later = network.verdicts()
    require(all(it in later for it in verdicts), "a verdict was withdrawn")
    require(all(it["passed"] for it in later if it["node"] == laggard["id"]), "the old node was faulted")
    status = network.status()
    require(all(member.is_running() for member in network.members), "a process has ended")
    failed = [it for it in later if not it["passed"]]
    print(
        f"ok: {len(load.saved)} writes read back, {load.errors} errors, {len(failed)} of {len(later)} verdicts failed"
    )
    print("warnings:", json.dumps(status["warnings"]))


if __name__ == "__main__":
    main(__doc__, upgrade)
