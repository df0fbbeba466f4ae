"""Upgrades a network one process at a time while clients write and read: verifiers, nodes, then gateways.

The verifiers first go half way and back. It fails if an acknowledged write is lost or changed, or if
any node's verdict is failed, missing or withdrawn.
"""

import argparse
import random
import signal
import subprocess
import tempfile
import threading
import time
from functools import partial
from pathlib import Path

from botocore.exceptions import BotoCoreError, ClientError  # type: ignore[import-untyped]
from network import BUCKET, Member, Network, end, wait_for

CLIENTS = 3


class Load:
    """Clients that each save a new file, and read back one that was acknowledged, for ever."""

    def __init__(self, network: Network) -> None:
        self.s3 = network.s3
        self.sent: dict[str, bytes] = {}
        self.saved: list[str] = []
        self.wrong: list[str] = []
        self.errors = 0
        self.stopped = threading.Event()
        self.threads = [threading.Thread(target=self.client, args=[n], daemon=True) for n in range(CLIENTS)]
        for thread in self.threads:
            thread.start()

    def client(self, number: int) -> None:
        while not self.stopped.is_set():
            key = f"{number}/{random.getrandbits(64):x}"
            self.sent[key] = random.randbytes(random.choice([100, 3000, 20_000]))
            try:
                self.s3.put_object(Bucket=BUCKET, Key=key, Body=self.sent[key])
                self.saved.append(key)
                self.check(random.choice(self.saved))
            except (BotoCoreError, ClientError):
                self.errors += 1
                time.sleep(0.5)

    def check(self, key: str) -> None:
        try:
            if self.s3.get_object(Bucket=BUCKET, Key=key)["Body"].read() != self.sent[key]:
                self.wrong.append(f"{key} has other bytes")
        except self.s3.exceptions.NoSuchKey:
            self.wrong.append(f"{key} is gone")

    def wait_for_writes(self, after: str) -> None:
        """Waits for more than those that can have been in flight."""
        began, enough = time.monotonic(), len(self.saved) + 3 * CLIENTS
        wait_for(f"writes after {after}", lambda: len(self.saved) >= enough)
        print(f"{after}: {3 * CLIENTS} more writes in {time.monotonic() - began:.1f} s", flush=True)

    def stop(self) -> None:
        self.stopped.set()
        for thread in self.threads:
            thread.join()


def replace(member: Member, binary: Path) -> None:
    """Restarts it as systemd would."""
    end([member], signal.SIGTERM)
    member.start(binary)


def require(holds: object, what: str) -> None:
    if not holds:
        raise SystemExit(f"FAILED: {what}")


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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the previous release")
    parser.add_argument("new", type=Path, help="this one")
    parser.add_argument("--postgres", metavar="URL", help="an empty database for the catalogue")
    asked = parser.parse_args()
    home = Path(tempfile.mkdtemp(prefix="lanternvault-"))
    print("the network and its logs are in", home, flush=True)
    network = Network(home, asked.old.resolve(), [f"--postgres={asked.postgres}"] * bool(asked.postgres))
    try:
        upgrade(network, asked.old.resolve(), asked.new.resolve())
    finally:
        end(network.members)


if __name__ == "__main__":
    main()
