"""What the checks of an upgrade share: their command line, and clients that write and read meanwhile."""

import argparse
import random
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from botocore.exceptions import BotoCoreError, ClientError  # type: ignore[import-untyped]
from network import BUCKET, Network, end, wait_for

CLIENTS = 6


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


def require(holds: object, what: str) -> None:
    if not holds:
        raise SystemExit(f"FAILED: {what}")


def main(description: str, upgrade: Callable[[Network, Path, Path], None]) -> None:
    """Founds a network with the old binary that the command line names, and has it upgraded."""
    parser = argparse.ArgumentParser(description=description)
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
