"""A network on those hosts, as `layout write` and `layout open` make it."""

import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import tomllib
from argparse import Namespace
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from hosts import Host, plan, spawn, wire


@dataclass
class Network:
    folder: Path
    binary: Path
    hosts: list[Host]
    forwarder_pid: int
    cleanup: ExitStack
    nice: int

    @property
    def lab(self) -> Host:
        """The lab runs on the first gateway's host, since the forwarder would otherwise limit its link."""
        return self.hosts[0]

    @property
    def layout(self) -> Path:
        return self.folder / "net"

    def environment(self) -> dict[str, str]:
        words = shlex.split((self.layout / "env").read_text(), comments=True)
        exported = dict(word.split("=", 1) for word in words if "=" in word)
        return {**os.environ, **exported, "AWS_EC2_METADATA_DISABLED": "true"}

    def metrics(self, host: Host) -> str:
        address = tomllib.loads((self.layout / host.name / "config.toml").read_text())["metrics_listen"]
        curl = host.command("curl", "-fsS", "--noproxy", "*", f"http://{address}/metrics")
        return subprocess.check_output(curl, text=True)

    def start(self, host: Host) -> None:
        config = self.layout / host.name / "config.toml"
        argv = host.command(self.binary, host.role, "run", "--config", config, "--log", config.with_name("log"))
        with open(config.with_name("stderr"), "a") as errors:
            host.pid = spawn(self.cleanup, argv, stdout=subprocess.DEVNULL, stderr=errors).pid
        Path(f"/proc/{host.pid}/autogroup").write_text(str(self.nice))


@contextmanager
def running(options: Namespace) -> Iterator[Network]:
    with ExitStack() as cleanup:
        folder = Path(tempfile.mkdtemp(prefix="wan-", dir=options.dir)).resolve()
        print(f"the network is in {folder}", file=sys.stderr)
        if not options.keep:
            cleanup.callback(shutil.rmtree, folder)
        hosts = plan(options)
        forwarder_pid = wire(cleanup, hosts, folder, options)
        network = Network(folder, options.binary.resolve(), hosts, forwarder_pid, cleanup, options.nice)
        postgres = start_postgres(cleanup, folder) if options.postgres else None
        machines = write_machines(network, postgres, options)

        def layout(verb: str) -> None:
            argv = network.lab.command(network.binary, "layout", verb, machines, "--dir", network.layout)
            subprocess.run(argv, stdout=sys.stderr, check=True)

        layout("write")
        for host in hosts:
            configure(network, host, options)
            network.start(host)
        layout("open")
        yield network


def start_postgres(cleanup: ExitStack, folder: Path) -> str:
    programs, home = max(Path("/usr/lib/postgresql").glob("*/bin")), folder / "postgres"
    folder.chmod(0o711)
    home.mkdir(0o700)
    shutil.chown(home, "postgres")
    user = ["setpriv", "--reuid=postgres", "--regid=postgres", "--init-groups", "--pdeathsig=QUIT"]
    initdb = [*user, f"{programs}/initdb", "--auth=trust", "--data-checksums", f"{home}/data"]
    subprocess.run(initdb, stdout=subprocess.DEVNULL, cwd=home, check=True)
    with open(folder / "postgres.log", "w") as log:
        argv = [*user, f"{programs}/postgres", "-D", f"{home}/data", "-k", str(home), "-h", ""]
        server = subprocess.Popen(argv, stderr=log, cwd=home, start_new_session=True)
    cleanup.callback(server.wait)
    # This signal makes it take its children along.
    cleanup.callback(server.send_signal, signal.SIGQUIT)
    return f"host={home} user=postgres dbname=postgres"


def write_machines(network: Network, postgres: str | None, options: Namespace) -> Path:
    def addresses(role: str, region: int | None = None) -> list[str]:
        return [it.address for it in network.hosts if it.role == role and region in (None, it.region)]

    profile = subprocess.check_output([network.binary, "profile", "production"], text=True)
    if not options.real_seal:
        profile = re.sub(r"(?m)^rounds = \d+", "rounds = 1", profile).replace("insecure = false", "insecure = true")
    (network.folder / "profile.toml").write_text(profile)
    verifiers = ", ".join(f'{{ host = "{address}" }}' for address in addresses("verifier"))
    lines = [
        f'profile = "{network.folder}/profile.toml"',
        "base_port = 27000",
        "plain_http = true",
        f"gateways = {json.dumps(addresses('gateway'))}",
        f"verifiers = [{verifiers}]",
        f'postgres = "{postgres}"' if postgres else "",
        "[nodes]",
        *(f"r{region:03} = {json.dumps(addresses('node', region))}" for region in range(options.regions)),
    ]
    machines = network.folder / "machines.toml"
    machines.write_text("\n".join(lines) + "\n")
    return machines


def configure(network: Network, host: Host, options: Namespace) -> None:
    config = network.layout / host.name / "config.toml"
    text = config.read_text()
    # Each node would otherwise count every core of this machine as its own.
    for setting in [f"node:seal_cores={len(os.sched_getaffinity(0)) / options.nodes}", *options.set]:
        role, line = setting.split(":", 1)
        if role == host.role:
            text = f"{line}\n" + re.sub(rf"(?m)^{line.split('=')[0].strip()} ?=.*\n", "", text)
    config.write_text(text)
