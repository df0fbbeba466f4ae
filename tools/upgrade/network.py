"""A small network whose members are separate processes, each of which can run either release."""

import json
import os
import re
import shlex
import signal
import subprocess
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from http.client import HTTPConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import boto3  # type: ignore[import-untyped]
from botocore.config import Config  # type: ignore[import-untyped]

BUCKET = "lab"
# Seals that take no time, few and small pads, and a deadline that a busy machine can meet.
PROFILE = {
    "insecure": "true",
    "segment_bytes": 16 << 10,
    "rounds": 2,
    "sector_segments": 8,
    "max_pads": 10,
    "slot_ms": 500,
    "deadline_ms": 2000,
    "window_slots": 16,
    "grace_ms": 6000,
    "append_ticks": 240,
    "open_windows": 1000,
    "term_windows": 100_000,
    "trash_windows": 2,
}


def wait_for(what: str, holds: Callable[[], object], limit_s: float = 240) -> None:
    """Polls until a condition holds. A command that fails counts as not yet."""
    deadline = time.monotonic() + limit_s
    while time.monotonic() < deadline:
        try:
            if holds():
                return
        except subprocess.CalledProcessError:
            pass
        time.sleep(0.1)
    raise TimeoutError(f"gave up waiting for {what}")


@dataclass
class Member:
    """A verifier, a node or a gateway."""

    role: str
    id: str
    dir: Path
    arguments: list[str]
    metrics: str
    process: subprocess.Popen[bytes] | None = None

    def start(self, binary: Path) -> None:
        with open(self.dir / "log", "ab") as log:
            self.process = subprocess.Popen([binary, *self.arguments], stdout=log, stderr=log)

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def metric(self, name: str) -> float | None:
        """A metric without labels. `None` while the member does not answer."""
        connection = HTTPConnection(urlsplit(self.metrics).netloc, timeout=5)
        try:
            connection.request("GET", "/metrics")
            found = re.search(rf"(?m)^{name} (\S+)$", connection.getresponse().read().decode())
            return float(found[1]) if found else None
        except OSError:
            return None
        finally:
            connection.close()


def end(members: Iterable[Member], how: signal.Signals = signal.SIGKILL) -> None:
    """Signals them all at once, and waits until they are gone."""
    processes = [member.process for member in members if member.process]
    for process in processes:
        process.send_signal(how)
    for process in processes:
        process.wait()


class Network:
    """Founded in `home` by `binary`'s devnet, which is then stopped. No member runs at first."""

    def __init__(
        self, home: Path, binary: Path, options: list[str], meanwhile: Callable[[], None] = lambda: None
    ) -> None:
        self.home, self.binary = home, binary
        profile = subprocess.check_output([binary, "profile", "rig"], text=True)
        for name, value in PROFILE.items():
            profile = re.sub(rf"(?m)^{name} = .*", f"{name} = {value}", profile)
        (home / "profile.toml").write_text(profile)
        shape = ["--profile=profile.toml", "--nodes=6", "--regions=3", "--read-cache-mib=0"]
        devnet = subprocess.Popen([binary, "devnet", *shape, *options], cwd=home, stdout=subprocess.DEVNULL)
        described = home / "devnet/devnet.json"
        try:
            meanwhile()
            wait_for("the devnet", lambda: described.exists() or devnet.poll() is not None)
            self.description = json.loads(described.read_text())
        finally:
            devnet.terminate()
            devnet.wait()
        self.members = [
            Member(it["role"], it["id"], Path(it["dir"]), it["argv"][1:], it["metrics"])
            for it in self.description["processes"]
        ]
        self.verifiers, self.nodes, self.gateways = (
            [member for member in self.members if member.role == role] for role in ("verifier", "node", "gateway")
        )
        exports = shlex.split((home / "devnet/env").read_text())
        self.env = os.environ | dict(word.split("=", 1) for word in exports if "=" in word)
        self.s3 = boto3.client(
            "s3",
            endpoint_url=self.env["AWS_ENDPOINT_URL"],
            region_name="us-east-1",
            aws_access_key_id=self.env["AWS_ACCESS_KEY_ID"],
            aws_secret_access_key=self.env["AWS_SECRET_ACCESS_KEY"],
            config=Config(retries={"total_max_attempts": 1}, read_timeout=240, proxies={}),
        )

    def start(self, members: Iterable[Member]) -> None:
        for member in members:
            member.start(self.binary)

    def try_to_run(self, *words: object) -> subprocess.CompletedProcess[str]:
        """Runs a command of `self.binary`."""
        command = [str(word) for word in (self.binary, *words)]
        return subprocess.run(command, env=self.env, cwd=self.home, capture_output=True, text=True, check=False)

    def run(self, *words: object) -> str:
        """The same, if it must succeed. Gives what it printed."""
        ran = self.try_to_run(*words)
        ran.check_returncode()
        return ran.stdout

    def status(self) -> Any:
        return json.loads(self.run("status", "--json"))

    def verdicts(self) -> list[Any]:
        return [json.loads(line) for line in self.run("verdicts", "--json").splitlines()]

    def wait_for_gateway(self) -> None:
        wait_for("the gateway", self.is_ready)

    def is_ready(self) -> bool:
        """Whether the gateway would take an upload."""
        connection = HTTPConnection(self.env["AWS_ENDPOINT_URL"].removeprefix("http://"))
        try:
            connection.request("GET", "/_ready")
            return connection.getresponse().status == 200
        except OSError:
            return False
        finally:
            connection.close()

    def wait_for_windows(self, count: int) -> None:
        wait_for("the ledger", self.status)
        last = self.status()["window"] + count
        wait_for(f"window {last}", lambda: self.status()["window"] >= last)
