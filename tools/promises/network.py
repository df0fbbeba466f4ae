"""A devnet, the ways to harm it, a lab's clients, and the record of all three.

It knows what docs/ says. Beyond that, `Shelf` and `Net.masked_files` know the nodes' disk layout.
"""
import asyncio, base64, contextlib, ctypes, fcntl, functools, hashlib, hmac, http.client, http.server, itertools, json, math, mmap, os, random, re, select, shlex
import shutil, signal, socket, subprocess, tempfile, threading, time, traceback
import xml.etree.ElementTree as ET
from collections import defaultdict, namedtuple
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import quote

from history import content, digest, outcome

BASE_PORT = int(os.environ.get("BASE_PORT", 22000))
PART = 5 << 20
HOT_KEYS = 10
START = time.monotonic()
ANONYMOUS = ("", "")
# A seal that costs next to nothing, so that far more writes race. Scenarios that time a seal use plain `rig`.
QUICK = dict(insecure="true", segment_bytes=256 << 10, rounds=1, window_slots=10, deadline_ms=1000, append_ticks=15)
# Where a verifier keeps the ledger, apart from its votes and shares.
LEDGER = ("data", "secrets/blocks", "secrets/backup")
Request = namedtuple("Request", "method target headers body")
Reply = namedtuple("Reply", "status code headers body cut")


def now():
    return round(time.monotonic() - START, 6)


def say(*words):
    print(f"[{now():6.1f}]", *words, flush=True)


def until(condition, seconds, pause=0.25):
    """How long the condition took to come true, or infinity."""
    start = now()
    while not condition():
        if now() - start > seconds:
            return math.inf
        time.sleep(pause)
    return round(now() - start, 1)


def each(work, items, threads=8):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))


def xml(body):
    return ET.fromstring(re.sub(rb' xmlns="[^"]*"', b"", body.strip()))


def disk_bytes(folder):
    return int(subprocess.run(["du", "-sB1", folder], capture_output=True).stdout.split()[0])


@functools.cache
def isolate():
    """Moves this process into a network namespace of its own, if it may. It must come before any thread."""
    if ctypes.CDLL(None).unshare(0x40000000):  # CLONE_NEWNET
        return False
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return True


class Process:
    """One role. Signals go through a pidfd, so they can never reach another's process."""
    may_start = True
    known_notes: tuple[Path, ...] = ()
    id: str
    argv: list[str]

    def __init__(self, about):
        self.__dict__.update(about)
        self.data, self.home, self.child, self.group = Path(self.data_dir), Path(self.data_dir).parent, None, None
        self.name, self.config = self.home.name, self.home / "config.toml"
        self.handle = self.pid and os.pidfd_open(self.pid)

    def ports(self):
        return {name: int(port) for name, port in re.findall(r'(?m)^(\w*listen) = ".*:(\d+)"', self.config.read_text())}

    def configure(self, **settings):
        text = re.sub(rf"(?m)^({'|'.join(settings)}) = .*\n", "", self.config.read_text())
        self.config.write_text("".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items() if value is not None) + text)

    def listens(self):
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.ports()["listen"])) == 0

    def votes(self):
        """A verifier whose `secrets_dir` is old answers before it votes, and needs all the others until then."""
        return '"message":"voting"' in (self.home / "log").read_text(errors="replace").rpartition("verifier started")[2]

    def metric(self, name):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.ports()["metrics_listen"], timeout=5)) as connection:
            connection.request("GET", "/metrics")
            return sum(map(float, re.findall(rf"(?m)^\w*{name}\S* (\S+)$", connection.getresponse().read().decode())))

    def alive(self, wait=0):
        poll = select.poll()
        poll.register(self.handle, select.POLLIN)
        return not poll.poll(1000 * wait)

    def send(self, number):
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.handle, number)

    def kill(self, number=signal.SIGKILL):
        self.send(number)
        if self.alive(wait=40):
            self.kill()

    def notes(self) -> list[Path]:
        """The files in its machine's memory that it has open."""
        found = []
        with contextlib.suppress(OSError):
            for descriptor in Path(f"/proc/{self.pid}/fd").iterdir():
                with contextlib.suppress(OSError):
                    found.append(descriptor.readlink())
        return [path for path in found if path.match("/dev/shm/lanternvault-*") and self.alive()]

    def start(self):
        if self.may_start and not (self.handle and self.alive()):
            with open(self.home / "log", "ab") as log:
                self.child = subprocess.Popen(self.argv, stdout=log, stderr=log, group=self.group)
            self.pid, self.handle = self.child.pid, os.pidfd_open(self.child.pid)


def send(processes, number):
    for process in processes:
        process.send(number)


def kill(processes):
    send(processes, signal.SIGKILL)
    for process in processes:
        process.kill()


def start(processes):
    for process in processes:
        process.start()


def replace(folder, source=None):
    shutil.rmtree(folder)
    shutil.copytree(source, folder) if source else folder.mkdir(mode=0o700)


def replace_ledger(verifier, home=None, folders=LEDGER):
    """Gives a dead verifier the ledger from a copy of its home, or none."""
    for folder in folders:
        shutil.rmtree(verifier.home / folder, ignore_errors=True)
        if home and (home / folder).exists():
            shutil.copytree(home / folder, verifier.home / folder)
    verifier.data.mkdir(mode=0o700, exist_ok=True)


class Wires:
    """Real partitions. Each process runs in a group of its own, by which nftables marks the connections that it makes."""

    def __init__(self, processes):
        assert isolate() and os.geteuid() == 0, "cutting links needs root, for a network namespace"
        self.groups = itertools.count(60001)
        self.nft("add table ip wires", "add chain ip wires made { type filter hook output priority 0; }",
                 "add chain ip wires cut { type filter hook input priority 0; }")
        for process in processes:
            self.add(process)

    def nft(self, *rules):
        subprocess.run(["nft", "-f", "-"], input="\n".join(rules) + "\n", text=True, check=True)

    def add(self, process):
        process.group = next(self.groups)
        self.nft(f"add rule ip wires made meta skgid {process.group} tcp flags & (syn | ack) == syn ct mark set {process.group}")

    def cut(self, links, how="drop"):
        """From now on, exactly the packets that go over these (sender, receiver) links are lost."""
        ports = lambda process: "{ " + ", ".join(map(str, process.ports().values())) + " }"
        rules = [f"add rule ip wires cut ct mark {caller.group} tcp {field} {ports(server)} {how}" for sender, receiver in links
                 for caller, field, server in ((sender, "dport", receiver), (receiver, "sport", sender)) if caller.group]
        self.nft("flush chain ip wires cut", *rules)


def narrow_link(net, gateway, mbit):
    """Limits a gateway's link to the rest of the network to that rate each way, with a queue of 50 ms. Its clients are not slowed."""
    run = lambda command: subprocess.run(command.split(), check=True)
    port = gateway.ports()["listen"]
    net.wires.nft("add chain ip wires narrow { type filter hook output priority 1; }", *(f"add rule ip wires narrow {rule}" for rule in (
        f"tcp sport {port} return", f"tcp dport {port} return", f"meta skgid {gateway.group} meta priority set 1:1 return",
        f"ct mark {gateway.group} meta priority set 1:2")))
    run("ip link set lo mtu 1500")
    run("tc qdisc add dev lo root handle 1: htb")
    for way in "1:1", "1:2":
        run(f"tc class add dev lo parent 1: classid {way} htb rate {mbit}mbit burst 128k cburst 128k quantum 60000")
        run(f"tc qdisc add dev lo parent {way} bfifo limit {max(mbit * 6250, 200_000)}")


def between(some, others):
    return [link for one in some for other in others if one is not other for link in ((one, other), (other, one))]


class Postgres:
    """A database server of the run's own."""
    name, role, group = "PostgreSQL", "database", None

    def ports(self):
        return {"listen": self.port}

    def __init__(self):
        self.dir, self.port = Path(tempfile.mkdtemp(prefix="promises-")), BASE_PORT + 99
        self.url, self.copies, self.user = f"postgresql://gateway@127.0.0.1:{self.port}/postgres?sslmode=disable", itertools.count(), None
        if os.geteuid() == 0:
            self.user = "postgres"
            shutil.chown(self.dir, self.user)
        self.run("initdb", "-D", "data", "-U", "gateway", "--auth=trust", "--data-checksums", "--no-sync")
        self.start()
        self.empty = self.snapshot()

    def run(self, tool, *words, check=True):
        path = shutil.which(tool, path=os.pathsep.join([*map(str, Path("/usr/lib/postgresql").glob("*/bin")), os.environ["PATH"]]))
        subprocess.run([path, *words], cwd=self.dir, user=self.user, check=check, stdout=subprocess.DEVNULL)

    def start(self, source=None):
        if source:
            self.run("rm", "-r", "data")
            self.run("cp", "-a", source, "data")
        self.run("pg_ctl", "start", "-D", "data", "-l", "log", "-o", f"-p {self.port} -k ''")

    def crash(self):
        self.run("pg_ctl", "stop", "-D", "data", "-m", "immediate", check=False)

    def snapshot(self):
        self.run("pg_basebackup", "-d", self.url, "-D", name := f"copy-{next(self.copies)}", "-c", "fast", "--no-sync")
        return name


class Net:
    """A devnet, a lab's view of it, and the history of both."""

    def __init__(self, args):
        self.args, self.seeded, self.binary = args, random.Random(args.seed), os.path.realpath(os.environ["LANTERNVAULT"])
        self.dir, self.processes, self.main, self.postgres = Path(tempfile.mkdtemp(prefix="promises-")), [], None, None
        self.path = Path(args.out or self.dir, f"{args.scenario}-{args.gateways}{'-postgres' * args.postgres}-{args.seed}.jsonl")
        self.path.parent.mkdir(parents=True, exist_ok=True)
        self.history, self.lock, self.ids = open(self.path, "w"), threading.Lock(), itertools.count(1)
        self.saved, self.heard, self.closing, self.threads, self.errors = [], defaultdict(dict), threading.Event(), [], []
        self.snapshots, self.tagged, self.receipts, self.buckets, self.pinned = {}, [], [], ["lab"], threading.local()
        self.has_old_gateways, self.explained = False, set()
        self.reboots = itertools.cycle([True, False])

    @property
    def rng(self):
        return getattr(self.pinned, "rng", self.seeded)

    # The network

    def launch(self, nodes=8, regions=4, flags=(), cuts=False, settings={}, profile="rig", **changes):
        """`settings` are for the gateways, and `changes` for the profile."""
        self.postgres = Postgres() if self.args.postgres else None
        profile = subprocess.check_output([self.binary, "profile", profile], text=True)
        for name, value in changes.items():
            profile, found = re.subn(rf"(?m)^{name} = .*", f"{name} = {value}", profile)
            assert found, f"the profile has no {name}"
        (self.dir / "profile.toml").write_text(profile)
        self.profile = {name: int(value) for name, value in re.findall(r"(?m)^(\w+) = (\d+)$", profile)}
        self.resume("--nodes", nodes, "--regions", regions, "--gateways", self.args.gateways, "--verifiers", self.args.verifiers,
                    "--profile", self.dir / "profile.toml", "--base-port", BASE_PORT, *flags, *(["--postgres", self.postgres.url] if self.postgres else []))
        shared = self.dir / "net/catalogue"
        self.catalogue = shared if shared.exists() else self.gateways[0].data
        for gateway in self.gateways if settings else []:
            gateway.configure(**settings)
        if cuts or settings:
            self.wires = cuts and Wires(self.processes)
            with self.harm("restart with the scenario's settings", self.processes, blameless=True):
                kill(self.processes)
                start(self.processes)
                until(self.is_ready, 120)
        self.claim("starts", self.call("PUT", "lab").status == 200, "the first bucket is made")
        self.repeat(self.closing, self.status, 1)
        self.repeat(self.closing, self.hear_verdicts, self.window_s / 2)
        self.repeat(self.closing, self.hear_reasons, 2 * self.window_s)

    def resume(self, *flags):
        described = self.dir / "net/devnet.json"
        described.unlink(missing_ok=True)
        with open(self.dir / "log", "ab") as log:
            self.main = subprocess.Popen(map(str, [self.binary, "devnet", "--dir", self.dir / "net", *flags]),
                                         stdout=log, stderr=log, start_new_session=True)
        until(lambda: described.exists() or self.main.poll() is not None, 300)
        assert described.exists(), f"no devnet: {(self.dir / 'log').read_text()[-300:]}"
        about = json.loads(described.read_text())
        self.processes, self.endpoints = list(map(Process, about["processes"])), about["s3_endpoints"]
        self.window_s, self.grace_s = about["window_s"], about["grace_s"]
        self.nodes, self.verifiers, self.gateways = (
            [process for process in self.processes if process.role == role] for role in ("node", "verifier", "gateway"))
        words = shlex.split((self.dir / "net/env").read_text(), comments=True)
        self.env = os.environ | dict(word.split("=", 1) for word in words if "=" in word)

    def close(self, patience=60):
        self.closing.set()
        Process.may_start = False
        kill(self.processes)
        if self.main and self.main.poll() is None:
            os.killpg(self.main.pid, signal.SIGKILL)
        if self.postgres:
            self.postgres.crash()
            shutil.rmtree(self.postgres.dir)
        for thread in self.threads:
            thread.join(patience)
        self.history.close()
        for log in self.dir.glob("net/*/log") if self.args.out else []:
            self.path.with_suffix(".logs").mkdir(exist_ok=True)
            shutil.copy(log, self.path.with_suffix(".logs") / log.parent.name)

    def add_process(self, like, name, first_port, **settings):
        """A process with another's configuration, its own folder and ports, and its own copy of the genesis."""
        (home := self.dir / "net" / name).mkdir()
        shutil.copy(like.config, home)
        for path in self.dir.glob("net/network*.json"):
            shutil.copy(path, home)
        argv = [word.replace(str(like.home), str(home)) for word in like.argv]
        process = Process(dict(role=like.role, id=like.id, pid=None, data_dir=str(home / "data"), argv=argv))
        ports = {name: f"127.0.0.1:{port}" for port, name in enumerate(like.ports(), first_port)}
        process.configure(data_dir=str(process.data), network_file=str(home / "network.json"), **ports, **settings)
        self.wires.add(process)
        process.start()
        self.processes.append(process)
        return process

    def run_as(self, process, program, *words):
        """Starts a program of tools/cheat in that process's place. It must lie beside the binary."""
        path = Path(self.binary).with_name(program)
        assert path.exists(), f"there is no {path}"
        process.kill()
        process.argv = list(map(str, [path, *words]))
        process.start()
        assert until(process.listens, 60) < math.inf, f"{program} {words[0]} did not start"

    def turn(self, nodes, trick):
        """These nodes go on as one gang, in one process."""
        kill(nodes)
        self.run_as(nodes[0], "rogue", trick, *(node.home for node in nodes))

    def corrupt(self, treachery, friends):
        """One verifier lies from now on, so its own verdicts are no longer recorded."""
        self.verifiers.remove(liar := self.rng.choice(self.verifiers))
        with self.harm(f"lie with `{treachery}`", [liar]):
            self.run_as(liar, "turncoat", treachery, liar.home, *(friend.id for friend in friends))
            assert until(lambda: liar.metric("lies_total"), 60) < math.inf, "the verifier told no lie"
        return liar

    def repeat(self, stop, step, pause):
        def loop():
            try:
                while not stop.is_set() and not self.closing.is_set():
                    step()
                    stop.wait(pause)
            except Exception:
                self.errors.append(traceback.format_exc())
        self.threads.append(threading.Thread(target=loop, daemon=True))
        self.threads[-1].start()
        return self.threads[-1]

    def cli(self, *words, timeout=60):
        """Its JSON lines, or None if it failed."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            done = subprocess.run([self.binary, *map(str, words), "--json"], env=self.env, capture_output=True, timeout=timeout)
            return None if done.returncode else [json.loads(line) for line in done.stdout.splitlines()]

    def status(self):
        t0, said = now(), self.cli("status", timeout=12)
        if said:
            nodes = {it["id"]: [it["replicas"], it["collateral"], it["suspended"]] for it in said[0]["nodes"]}
            self.record("status", t0, window=said[0]["window"], under_replicated=said[0]["under_replicated"], nodes=nodes)
        return said[0] if said else None

    def sure_status(self):
        return next(filter(None, (self.status() or time.sleep(1) for _ in range(30))))

    def standing(self, node):
        return next(it for it in self.sure_status()["nodes"] if it["id"] == node.id)

    def passes(self, nodes, windows):
        """Waits for that many whole windows, and gives these nodes' verdicts on them."""
        first, ids = self.next_window(), [node.id for node in nodes]
        judged = lambda: [line["passed"] for line in self.cli("verdicts", "--from", first) or [] if line["node"] in ids and line["window"] < first + windows]
        took = until(lambda: len(judged()) == windows * len(nodes), 10 * windows * self.window_s, 1)
        self.claim("every_window_is_judged", took < math.inf, f"windows from {first} on are judged after {took} s", quiet=True)
        return judged()

    def window(self):
        return self.sure_status()["window"]

    def next_window(self):
        was = self.window()
        until(lambda: self.window() > was, 10 * self.window_s, 0.1)
        return self.window()

    def hear_verdicts(self):
        for verifier in list(self.verifiers):
            t0, lines, known = now(), self.cli("verdicts", "--verifier", verifier.id, timeout=3), self.heard[verifier.id]
            if lines is not None:
                said = {(line["window"], line["node"]): [line["passed"], line["faulty_replicas"]] for line in lines}
                news = [[*name, *verdict] for name, verdict in said.items() if known.get(name) != verdict]
                known.update(said)
                self.record("verdicts", t0, verifier=verifier.id, news=news, last=max((w for w, _ in said), default=-1))

    def hear_reasons(self):
        """Records what the ledger holds against each node that has failed a window. That is only evidence, and is not judged."""
        failed = {name for known in list(self.heard.values()) for name, (passed, _) in list(known.items()) if not passed}
        for node in list(self.nodes):
            if news := {name for name in failed - self.explained if name[1] == node.id}:
                if not self.closing.is_set() and (said := self.cli("node", "status", "--config", node.config, timeout=3)):
                    self.explained |= news
                    self.record("reasons", now(), node=node.id, name=node.name, windows=[[it["window"], it["reasons"]] for it in said[0]["faults"]])

    def is_whole(self):
        return (self.status() or {}).get("under_replicated") == 0

    def is_sealed(self):
        """The ledger hears of a receipt up to a slot late, so it must show no masked bytes for two."""
        has_masked = lambda: (self.status() or {}).get("masked_bytes") != 0
        return until(has_masked, 2 * self.profile["slot_ms"] / 1000, 0.5) == math.inf

    def until_sealed(self, seconds=240):
        took = until(self.is_sealed, seconds, 0.5)
        self.claim("ends_up_sealed", took < math.inf, f"no masked bytes after {took} s")

    def masked_files(self, node):
        found = []
        for path in sorted(node.data.glob("tails-1/batch-*")):
            with contextlib.suppress(FileNotFoundError):
                found += [path] * (path.stat().st_size > 0)
        return found

    def is_ready(self):
        return all(self.call("GET", "_ready", gateway=number, timeout=2).status == 200 for number in range(len(self.gateways)))

    def snapshot(self, folder, writers):
        """What a power cut would leave."""
        copy = self.dir / f"snapshot-{next(self.ids)}"
        send(writers, signal.SIGSTOP)
        time.sleep(0.05)
        shutil.copytree(folder, copy)
        send(writers, signal.SIGCONT)
        return copy

    def snapshot_catalogue(self):
        t0, copy = now(), self.postgres.snapshot() if self.postgres else self.snapshot(self.catalogue, self.gateways)
        self.snapshots[copy] = t0
        return copy

    def reset_catalogue(self, source=None):
        """SQLite is swapped while its gateways are dead, and PostgreSQL while they run."""
        with self.harm("roll back catalogue" if source else "wipe catalogue", self.gateways,
                       since=self.snapshots.get(source, 0), spool=not self.postgres):
            if self.postgres:
                self.postgres.crash()
                self.postgres.start(source or self.postgres.empty)
            else:
                kill(self.gateways)
                replace(self.catalogue, source)
                start(self.gateways)

    def lose_gateways(self) -> None:
        """Kills them as a reboot would, which also clears what they keep in their machines' memory."""
        for gateway in self.gateways:
            notes = gateway.notes()
            gateway.kill()
            for note in notes:
                note.unlink(missing_ok=True)

    def back_up_ledger(self):
        """Takes a backup at each verifier that is no older than the present state."""
        height = self.verifiers[0].metric("verifier_height")

        def back_up(verifier):
            def attempt():
                path.unlink(missing_ok=True)
                return (said := self.cli("verifier", "backup", path, "--config", verifier.config)) and said[0]["height"] >= height

            path = self.dir / f"backup-{next(self.ids)}"
            assert until(attempt, 180, 1) < math.inf, "no backup could be taken"
            return path

        return each(back_up, self.verifiers)

    def restore_ledger(self, backups, meanwhile=lambda: None):
        """Every checkpoint and local backup is lost. Then come the steps of docs/operations/deploy.md."""
        with self.harm("restart from a backup", self.gateways + self.verifiers):
            kill(self.gateways + self.verifiers)
            for verifier in self.verifiers:
                replace_ledger(verifier, folders=("data", "secrets/backup"))
            meanwhile()
            done = [subprocess.run([self.binary, "verifier", "restore", backup, "--config", verifier.config],
                                   capture_output=True, text=True) for verifier, backup in zip(self.verifiers, backups)]
            self.claim("backup_is_restored", not any(it.returncode for it in done), f"errors: {[it.stderr for it in done if it.returncode]}")
            start(self.verifiers)
            until(self.status, 60)
            start(self.gateways)
        self.claim("resumes", (took := until(self.is_ready, 120)) < math.inf, f"the gateway is ready {took} s after the restore")

    # The history

    def record(self, kind, t0, /, **fields):
        event = {"e": kind, "t0": t0, "t1": now(), **fields}
        with self.lock:
            if not self.history.closed:
                print(json.dumps(event), file=self.history, flush=True)
        return event

    def claim(self, name, holds, figure, quiet=False):
        holds and quiet or say("holds " if holds else "BROKEN", f"{name}: {figure}")
        self.record("claim", now(), name=name, holds=bool(holds), figure=figure)

    def note(self, figure):
        say("note  ", figure)
        self.record("note", now(), figure=figure)

    @contextlib.contextmanager
    def harm(self, what, victims, lasting=False, **more):
        """The nodes among the victims may fail windows meanwhile, and if it is `lasting`, from then on."""
        t0 = now()
        say(what, *(victim.name for victim in victims))
        try:
            yield
        finally:
            self.record("harm", t0, what=what, lasting=lasting, victims=[victim.name for victim in victims],
                        nodes=[victim.id for victim in victims if victim.role == "node"], **more)

    @contextlib.contextmanager
    def silence(self, victims):
        """Says that these cannot answer anything meanwhile, so their nodes must fail each window that lies within it."""
        t0 = now()
        yield
        self.record("silence", t0, nodes=[victim.id for victim in victims if victim.role == "node"])

    def outage(self, what, victims, seconds):
        """Kills, stops or pauses them for up to that long. Every other kill of verifiers is a reboot, after which they wait for witnesses."""
        verifiers = [victim for victim in victims if victim in self.verifiers]
        is_reboot = what == "kill" and verifiers and next(self.reboots)
        notes = [note for verifier in verifiers for note in verifier.notes()] if is_reboot else []
        with self.harm(what, victims):
            if what == "pause":
                send(victims, signal.SIGSTOP)
            else:
                each(lambda victim: victim.kill(signal.SIGTERM if what == "stop" else signal.SIGKILL), victims, 16)
            for note in notes:
                note.unlink(missing_ok=True)
            with self.silence(victims):
                time.sleep(self.rng.uniform(0, seconds))
            send(victims, signal.SIGCONT)
            start(victims)

    def roll_back(self):
        latest = self.snapshot_catalogue()
        time.sleep(self.rng.choice([0.5, 4]))
        self.reset_catalogue(self.rng.choice([latest, *self.snapshots]))

    def crash_postgres(self):
        with self.harm("crash PostgreSQL", []):
            self.postgres.crash()
            self.postgres.start()

    def storm(self, harms, seconds, *others):
        """Does the harms in the seed's order, mostly each once the last is over. Other lists of harms run beside them."""
        end = now() + (self.args.seconds or seconds)

        def run(harms, rng):
            self.pinned.rng, todo = rng, []
            while now() < end:
                if rng.random() < 0.75:
                    until(self.is_ready, 60)
                time.sleep(rng.uniform(1, 7))
                todo = todo or rng.sample(harms, len(harms))
                todo.pop()()

        each(lambda it: run(*it), [(harms, self.rng), *((harms, random.Random(self.rng.random())) for harms in others)])
        dead = [process.name for process in self.processes if not process.alive()]
        self.claim("keeps_running", not dead, f"dead: {dead}")

    # S3, with no retries

    def call(self, method, path, query={}, headers={}, body=b"", gateway=0, timeout=30, signer=None, before_body=None):
        """`signer` is a key other than the lab's own, or ANONYMOUS. `before_body` runs once the headers have been sent."""
        key_id, secret = signer or (self.env["AWS_ACCESS_KEY_ID"], self.env["AWS_SECRET_ACCESS_KEY"])
        host, stamp = self.endpoints[gateway].removeprefix("http://"), time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        path, query = quote("/" + path), "&".join(f"{k}={quote(str(v), safe='')}" for k, v in sorted(query.items()))
        headers = dict(sorted((headers | {"host": host, "x-amz-date": stamp, "x-amz-content-sha256": "UNSIGNED-PAYLOAD"}).items()))
        scope, names = f"{stamp[:8]}/us-east-1/s3/aws4_request", ";".join(headers)
        request = "\n".join([method, path, query, *(f"{k}:{v}" for k, v in headers.items()), "", names, "UNSIGNED-PAYLOAD"])
        key = ("AWS4" + secret).encode()
        for text in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"]:
            key = hmac.digest(key, text.encode(), "sha256")
        headers["authorization"] = (f"AWS4-HMAC-SHA256 Credential={key_id}/{scope}, "
                                    f"SignedHeaders={names}, Signature={key.hex()}")
        if signer is ANONYMOUS:
            headers = {}
        if before_body:
            headers["content-length"], body = len(body), (before_body() and b"" or whole for whole in [body])
        status, heard, got, cut = 0, {}, bytearray(), True
        with contextlib.closing(http.client.HTTPConnection(host, timeout=timeout)) as connection:
            with contextlib.suppress(OSError, http.client.HTTPException):
                connection.connect()
                status = None
                # A refusal may come before the whole body has been sent.
                with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                    connection.request(method, path + (query and "?" + query), body, headers)
                response = connection.getresponse()
                status, heard = response.status, response.headers
                while more := response.read1(1 << 20):
                    got += more
                cut = bool(response.length)
        error = (method != "GET" or status not in (200, 206)) and re.search(rb"<Error>.*?<Code>(\w+)", got, re.S)
        return Reply(status, error[1].decode() if error else None, heard, bytes(got), cut)

    def file(self, size):
        id = next(self.ids)
        return {"id": f"w{id}", "seed": id, "size": size}

    def write(self, kind, key, file, method, query={}, headers={}, body=b"", condition=None, more={}, **how):
        if condition:
            headers = headers | ({"if-none-match": "*"} if condition[0] == "absent" else {"if-match": condition[1]})
        t0, reply = now(), self.call(method, key, query, headers, body, **how)
        version = reply.headers.get("x-amz-version-id")
        event = self.record("write", t0, kind=kind, key=key, **file, **more, **{"if": condition}, gateway=how.get("gateway", 0),
                            status=None if reply.cut and reply.status == 200 else reply.status, code=reply.code, version=version)
        if outcome(event) == "saved" and file["id"]:
            self.saved.append(event)
        return event

    def put(self, key, file, **how):
        return self.write("put", key, file, "PUT", {}, {"x-amz-meta-id": file["id"]}, content(file["seed"], file["size"]), **how)

    def forbidden(self, promise, what, method, key, query={}, headers={}, body=b"", **how):
        """A request that must be refused, and must change nothing."""
        t0, reply = now(), self.call(method, key, query, headers, body, **how)
        # A long request sends its status before its outcome.
        status = None if reply.cut and method == "POST" else reply.status
        return self.record("forbidden", t0, promise=promise, what=what, key=key, gateway=how.get("gateway", 0), status=status, code=reply.code)

    def new_key(self, *words):
        said = self.cli("gateway", "tenant", *words)
        assert said, f"`gateway tenant {words[0]}` failed"
        return said[0]["access_key_id"], said[0]["secret_access_key"]

    def put_with_a_false_checksum(self, key, file, **how):
        headers = {"x-amz-meta-id": file["id"], "content-md5": base64.b64encode(hashlib.md5(b"other").digest()).decode()}
        return self.write("put", key, file, "PUT", {}, headers, content(file["seed"], file["size"]), more={"false_checksum": True}, **how)

    def copy(self, key, source, **how):
        file = self.file(source["size"]) | {"seed": source["seed"]}
        headers = {"x-amz-copy-source": f"{quote(source['key'])}?versionId={source['version']}",
                   "x-amz-metadata-directive": "REPLACE", "x-amz-meta-id": file["id"]}
        return self.write("copy", key, file, "PUT", {}, headers, more={"source": source["key"]}, **how)

    def copy_if_current(self, key, source, etag, **how):
        """Copies whatever the source is now, if it has this ETag. The answer so tells of the source too."""
        file = self.file(source["size"]) | {"seed": source["seed"]}
        headers = {"x-amz-copy-source": quote(source["key"]), "x-amz-copy-source-if-match": etag,
                   "x-amz-metadata-directive": "REPLACE", "x-amz-meta-id": file["id"]}
        return self.write("copy", key, file, "PUT", {}, headers, more={"source": source["key"], "source_etag": etag}, **how)

    def delete(self, key, **how):
        return self.write("delete", key, {"id": None}, "DELETE", **how)

    def delete_all(self, keys, **how):
        """One batch. `keys` gives each key's condition, which is None or an ETag."""
        bucket, root = next(iter(keys)).split("/")[0], ET.Element("Delete")
        for key, etag in keys.items():
            ET.SubElement(entry := ET.SubElement(root, "Object"), "Key").text = key.split("/", 1)[1]
            if etag:
                ET.SubElement(entry, "ETag").text = etag
        t0, body = now(), ET.tostring(root)
        reply = self.call("POST", bucket, {"delete": ""}, {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()}, body, **how)
        is_whole = reply.status == 200 and not reply.cut and b"</DeleteResult>" in reply.body
        results, events = {f"{bucket}/{it.findtext('Key')}": it for it in xml(reply.body)} if is_whole else {}, []
        for key, etag in keys.items():
            status, code, version = None if reply.status == 200 else reply.status, reply.code, None
            if (result := results.get(key)) is not None:
                code, version = result.findtext("Code"), result.findtext("DeleteMarkerVersionId")
                status = {None: 204, "PreconditionFailed": 412, "ConditionalRequestConflict": 409, "SlowDown": 503, "ServiceUnavailable": 503}.get(code, 500)
            events.append(self.record("write", t0, kind="delete", key=key, id=None, **{"if": etag and ["etag", etag]}, batch=True,
                                      gateway=how.get("gateway", 0), status=status, code=code, version=version))
        return events

    def upload_parts(self, key, file, gateway=lambda: 0, first_number=1, source=None, decoys=0, between=lambda: None):
        """Sends all the parts, or copies them from `source`. That share of them is first sent with other bytes.

        Gives a function that tries to complete the upload and one that tries to abort it, or None.
        """
        begun, reply = now(), self.call("POST", key, {"uploads": ""}, {"x-amz-meta-id": file["id"]}, gateway=gateway())
        if reply.status != 200 or reply.cut:
            return None
        query, data, parts = {"uploadId": xml(reply.body).findtext("UploadId")}, content(file["seed"], file["size"]), ""

        def send_part(number, headers, body):
            t0, reply = now(), self.call("PUT", key, query | {"partNumber": number}, headers, body, gateway=gateway())
            self.record("part", t0, key=key, id=file["id"], begun=begun, number=number, status=reply.status, code=reply.code)
            return reply

        for number, first in enumerate(range(0, len(data), PART), first_number):
            headers, body = {}, data[first:first + PART]
            # An unanswered decoy could arrive after the true part, and rightly replace it.
            if random.random() < decoys and send_part(number, {}, body[::-1]).status not in (0, 200, 503):
                return None
            etag = hashlib.md5(body).hexdigest()
            if source:
                headers, body = {"x-amz-copy-source": f"{quote(source['key'])}?versionId={source['version']}",
                                 "x-amz-copy-source-range": f"bytes={first}-{first + len(body) - 1}"}, b""
            for pause in 0.5, 1, 2, 4, 8, None:
                if (sent := send_part(number, headers, body)).status == 200 and not sent.code and not sent.cut:
                    break
                if pause is None or sent.status == 404:
                    return None
                time.sleep(pause)
            parts += f'<Part><PartNumber>{number}</PartNumber><ETag>"{etag}"</ETag></Part>'
            between()
        body = f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode()

        def complete(**how):
            return self.write("complete", key, file, "POST", query, body=body, gateway=gateway(), more={"begun": begun}, **how)

        def abort(**how):
            t0, reply = now(), self.call("DELETE", key, query, gateway=(number := gateway()), **how)
            return self.record("abort", t0, key=key, id=file["id"], begun=begun, gateway=number, status=reply.status, code=reply.code)

        return complete, abort

    def get(self, key, version=None, span=None, must=False, cached=False, headers={}, **how):
        """Unless it may be `cached`, the bytes must come from the nodes."""
        headers = headers | ({"range": "bytes=%d-%d" % span} if span else {}) | ({} if cached else {"cache-control": "no-cache"})
        t0, reply = now(), self.call("GET", key, {"versionId": version} if version else {}, headers, **how)
        return self.record("read", t0, key=key, asked=version, range=span, must=must, cached=cached, gateway=how.get("gateway", 0),
                           status=reply.status, code=reply.code, cut=reply.cut, length=len(reply.body), digest=digest(reply.body),
                           version=reply.headers.get("x-amz-version-id"), id=reply.headers.get("x-amz-meta-id"), etag=reply.headers.get("etag"))

    def tags(self, write, value=None, **how):
        """Sets a version's one tag to a number, or reads it. No tag is 0."""
        body = b"<Tagging><TagSet><Tag><Key>n</Key><Value>%d</Value></Tag></TagSet></Tagging>" % value if value else b""
        headers = {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()} if value else {}
        t0, reply = now(), self.call("PUT" if value else "GET", write["key"], {"tagging": "", "versionId": write["version"]}, headers, body, **how)
        status = None if reply.cut and reply.status == 200 else reply.status
        seen = int(xml(reply.body).findtext(".//Value") or 0) if not value and status == 200 else None
        return self.record("tags", t0, key=write["key"], version=write["version"], sent=value, seen=seen, status=status, code=reply.code,
                           gateway=how.get("gateway", 0))

    def pages(self, prefix, query, markers, **how):
        """The entries of a whole listing under BUCKET/PREFIX, or None."""
        (bucket, prefix), entries = prefix.split("/", 1), []
        while (reply := self.call("GET", bucket, query | {"prefix": prefix}, **how)).status == 200 and not reply.cut:
            page = xml(reply.body)
            entries += [(f"{bucket}/{entry.findtext('Key')}", entry) for entry in page if entry.tag in ("Contents", "Version", "DeleteMarker")]
            if page.findtext("IsTruncated") != "true":
                return entries
            query = query | {name: page.findtext(tag) for name, tag in markers.items()}
        return None

    def list(self, prefix, page=1000, **how):
        t0, entries = now(), self.pages(prefix, {"list-type": 2, "max-keys": page}, {"continuation-token": "NextContinuationToken"}, **how)
        if entries is not None:
            objects = {key: entry.findtext("ETag") for key, entry in entries}
            return self.record("list", t0, prefix=prefix, gateway=how.get("gateway", 0), objects=objects)["objects"]

    def versions(self, prefix, final=False, **how):
        """The prefix "" means all of `buckets`."""
        t0, found = now(), defaultdict(list)
        for start in [prefix] if prefix else [f"{bucket}/" for bucket in self.buckets]:
            entries = self.pages(start, {"versions": ""}, {"key-marker": "NextKeyMarker", "version-id-marker": "NextVersionIdMarker"}, **how)
            if entries is None:
                return None
            for key, entry in entries:
                found[key].append({name: entry.findtext(tag) for name, tag in
                                   dict(version="VersionId", etag="ETag", size="Size", modified="LastModified").items()})
        return self.record("versions", t0, prefix=prefix, final=final, entries=found)["entries"]

    def receipt(self, write, sealed=False, must=True, **how):
        """Fetches a write's receipt, and has it checked offline against the bytes that were sent."""
        t0, path = now(), self.dir / f"receipt-{next(self.ids)}"
        reply = self.call("GET", write["key"], {"receipt": "sealed" * sealed, "versionId": write["version"]}, **how)
        if not must and (reply.status in (0, None, 503) or reply.cut):
            return None, []
        path.write_bytes(reply.body)
        path.with_suffix(".data").write_bytes(content(write["seed"], write["size"]))
        said = (self.cli("verify", path, "--data", path.with_suffix(".data")) or [{}])[0]
        path.with_suffix(".data").unlink()
        statements = [it["statement"] for it in json.loads(reply.body)["certificates"]] if said else []
        self.record("receipt", t0, key=write["key"], id=write["id"], status=reply.status, code=reply.code, sealed=sealed,
                    valid=said.get("valid"), replicas=said.get("replicas", []), certified=[[it["sector"], it["contents"]] for it in statements])
        self.receipts.append((write, path))
        return path, said.get("replicas", [])

    def holders(self, write):
        named = [replica["node"] for replica in self.receipt(write)[1][:3]]
        return [node for node in self.nodes if node.id in named]

    def quote(self, *sizes, **how):
        replies = (self.call("POST", "", {"quote": ""}, body=json.dumps(sizes).encode(), **how) for _ in range(120))
        return json.loads(next(reply for reply in replies if reply.status == 200 or time.sleep(0.5)).body)

    def balance(self):
        return self.quote()["balance"]

    def save(self, key, size, **how):
        """A put that is sent again while the network is only busy."""
        file = self.file(size)
        for _ in range(60):
            if (write := self.put(key, file, **{"timeout": 120} | how))["status"] != 503:
                break
            time.sleep(1)
        return write

    def fill(self, count, size, threads=8):
        return each(lambda _: self.save(f"lab/cold/{next(self.ids)}", size()), range(count), threads)

    # Load, and the last look

    @contextlib.contextmanager
    def load(self, *clients):
        """Each client is (how many, its step, its pause)."""
        stop = threading.Event()
        threads = [self.repeat(stop, step, pause) for count, step, pause in clients for _ in range(count)]
        try:
            yield
        finally:
            stop.set()
            for thread in threads:
                thread.join()

    def any_gateway(self):
        return getattr(self.pinned, "gateway", random.randrange(len(self.gateways)))

    def hot_key(self):
        return f"lab/hot/{random.randrange(HOT_KEYS)}"

    def race(self):
        """One write to a key that many are writing. Some hang up early, and some are sent again."""
        key, dice = self.hot_key(), random.random()
        file = self.file(random.choice([0, 100, 3000, 20_000, 20_000, 300_000, 900_000]))
        how = dict(gateway=self.any_gateway(), timeout=random.choice([0.05, 0.2, 15, 15, 15, 15, 15]))
        if dice < 0.3:
            if outcome(self.put(key, file, **how)) != "saved" and dice < 0.2:
                self.put(key, file, gateway=self.any_gateway(), timeout=15)
        elif dice < 0.31:
            self.put_with_a_false_checksum(key, file, **how)
        elif dice < 0.41:
            self.delete(key, **how)
        elif dice < 0.49 and self.saved:
            self.copy(key, random.choice(self.saved), **how)
        else:
            seen, dice = self.get(key, cached=True, gateway=self.any_gateway(), timeout=15), random.random()
            condition = ["etag", seen["etag"]] if seen["etag"] else ["absent"]
            source = next((it for it in self.saved[-300:] if it["id"] == seen["id"]), None)
            if seen["etag"] and dice < 0.12 and not self.has_old_gateways:
                self.forbidden("versions_cannot_be_deleted", "DELETE of a version", "DELETE", key, {"versionId": seen["version"]}, **how)
            elif seen["etag"] and dice < 0.24:
                self.delete(key, condition=condition, **how)
            elif seen["etag"] and dice < 0.32:
                self.delete_all({self.hot_key(): None, key: seen["etag"]}, **how)
            elif source and dice < 0.44:
                self.copy_if_current(self.hot_key(), source, seen["etag"], **how)
            elif self.saved and dice < 0.56:
                self.copy(key, random.choice(self.saved), condition=condition, **how)
            else:
                self.put(key, file, condition=condition, **how)

    def add(self):
        """A new key, read back at once, perhaps at another gateway."""
        key = f"lab/cold/{next(self.ids)}{random.choice(['', ' é+%2F&', '//', '/', '?x=1'])}"
        write = self.put(key, self.file(min(int(random.lognormvariate(9, 1.5)), 2 << 20)), gateway=self.any_gateway(), timeout=40)
        self.get(key, cached=random.random() < 0.5, gateway=self.any_gateway(), timeout=15)
        if outcome(write) == "saved" and random.random() < 0.25:
            self.receipt(write, sealed=random.random() < 0.1, must=False, gateway=self.any_gateway(), timeout=15)

    def add_in_parts(self, sizes=(1000, 1000, 300_000, PART + 999)):
        """An upload that is completed, aborted or both, with retries. A part with a high number is saved early, however small."""
        key, dice, file, source = random.choice([self.hot_key(), f"lab/cold/{next(self.ids)}"]), random.random(), self.file(random.choice(sizes)), None
        if random.random() < 0.2 and self.saved and (source := random.choice(self.saved))["size"]:
            file = self.file(source["size"]) | {"seed": source["seed"]}
        else:
            source = None
        if not (upload := self.upload_parts(key, file, self.any_gateway, random.choice([1, 3, 9000]), source, decoys=0.15)):
            return
        (complete, abort), how = upload, {}
        time.sleep(random.choice([0, 0, 6]))
        if random.random() < 0.2:
            etag = self.get(key, span=(0, 0), cached=True, gateway=self.any_gateway(), timeout=15)["etag"]
            how = {"condition": ["etag", etag] if etag else ["absent"]}
        racing = threading.Timer(random.choice([0, 0.01, 0.1, 1]), abort if dice < 0.25 else complete, kwargs={} if dice < 0.25 else how)
        if dice < 0.1:
            abort()
        elif dice < 0.45:
            racing.start()
        for _ in range(8):
            last = complete(timeout=random.choice([0.05, 0.3, 20, 20]), **how)
            if outcome(last) == "saved" or 400 <= (last["status"] or 0) < 500 and last["status"] != 409:
                break
            time.sleep(random.uniform(0, 3))
        if racing.is_alive():
            racing.join()
        # Much later a client may still repeat itself, or tidy up.
        if random.random() < 0.4:
            time.sleep(random.choice([0, 3, 12]))
            random.choice([abort, lambda: complete(**how)])()

    def retag(self):
        """Raises a file's tag step by step, and reads it between. It stops at an unanswered step, which might land at any time."""
        if outcome(write := self.put(f"lab/cold/{next(self.ids)}", self.file(100), gateway=self.any_gateway(), timeout=15)) == "saved":
            for value in range(1, 6):
                step = self.tags(write, value, gateway=self.any_gateway(), timeout=15)
                time.sleep(random.choice([0, 0, 3]))
                self.tags(write, gateway=self.any_gateway(), timeout=15)
                if outcome(step) == "unknown":
                    break
            self.tagged.append(write)

    def look(self):
        dice, how = random.random(), dict(gateway=self.any_gateway(), timeout=15)
        if dice < 0.6:
            self.get(self.hot_key(), cached=dice < 0.45, **how)
        elif dice < 0.8:
            self.list("lab/hot/", random.choice([3, 1000]), **how)
        elif dice < 0.805:
            self.versions(self.hot_key(), **how)
        elif self.saved and (old := random.choice(self.saved))["size"]:
            first = random.randrange(old["size"])
            self.get(old["key"], old["version"], random.choice([None, (first, first + random.randrange(400_000))]), cached=dice < 0.9, **how)

    def read_everything(self):
        found = self.versions("", final=True)
        self.claim("lists_at_the_end", found is not None, f"{len(found or [])} keys")
        self.list("lab/")
        files = [(key, version["version"]) for key, versions in (found or {}).items() for version in versions if version["etag"]]
        each(lambda file: self.get(*file, must=True, gateway=self.any_gateway()), files, 4)
        each(self.receipt, self.rng.sample(self.saved, min(len(self.saved), 150)), 4)
        each(self.tags, self.tagged, 4)
        return files

    def settle(self, rebuild=True):
        """When the trouble is over: all converges and can be read, and again from a catalogue that was rebuilt from nothing."""
        took = until(lambda: self.is_ready() and self.is_whole(), 240, 1)
        self.claim("converges", took < math.inf, f"ready, with three replicas of everything, after {took} s")
        # Writes that nobody waits for any more may still land, and those of a dead gateway once it is taken over.
        time.sleep(12)
        until(lambda: (self.versions(""), time.sleep(5))[0] == self.versions(""), 120)
        files = self.read_everything()
        self.until_sealed()
        each(lambda write: self.receipt(write, sealed=True), self.rng.sample(self.saved, min(len(self.saved), 50)), 4)
        if rebuild:
            before = self.balance()
            self.reset_catalogue()
            self.claim("rebuilds", (took := until(self.is_ready, 240)) < math.inf, f"an empty gateway is ready after {took} s")
            self.read_everything()
            self.claim("rebuilt_balance", before == self.balance(), f"the lab's credit was {before}, and is {self.balance()}")
        self.hear_verdicts()
        return files

    def read_from_each_replica(self, files):
        """Ends the network. With no verifiers, every pair of nodes is killed in turn, which leaves each replica alone once."""
        with self.harm("kill", self.processes, lasting=True):
            kill(self.processes)
        for gateway in self.gateways:
            gateway.configure(read_only=True)
        start([*self.nodes, *self.gateways])
        # A gateway listens before it has opened its catalogue, and answers 503 to everything until then.
        is_open = lambda number: self.call("GET", "_ready", gateway=number, timeout=2).status not in (0, None, 503)
        until(lambda: all(node.listens() for node in self.nodes) and all(map(is_open, range(len(self.gateways)))), 60)
        refusal = self.call("PUT", "lab/refused", body=b"x")
        self.claim("read_only_refuses", refusal.code == "GatewayReadOnly" and "x-lanternvault-read-only" in refusal.headers, f"a PUT gets {refusal.code}")

        def fetches(write, receipt):
            done = self.cli("get", receipt, path := receipt.with_suffix(".got"), timeout=120)
            return done is not None and path.read_bytes() == content(write["seed"], write["size"])

        fetched = each(lambda it: fetches(*it), self.receipts[:24], 12)
        self.claim("receipts_read_alone", fetched and all(fetched), f"{sum(fetched)} of the first {len(fetched)} receipts read their files from the nodes")
        for pair in itertools.combinations(self.nodes, 2):
            kill(pair)
            reads = each(lambda file: self.get(*file, gateway=self.any_gateway(), timeout=60), files, 16)
            failed = [read for read in reads if read["status"] != 200 or read["cut"]]
            self.claim("each_replica_is_enough", not failed, f"without {pair[0].name} and {pair[1].name}, {len(failed)} of {len(files)} files cannot be read"
                       + "".join(f", such as {read['key']} ({read['status']})" for read in failed[:1]))
            start(pair)
            until(lambda: all(node.listens() for node in pair), 60)


class Replacements:
    """Replaces verifiers in a network that has `Wires`."""

    def __init__(self, net):
        self.net, self.ports = net, itertools.count(BASE_PORT + 40, 3)

    def newcomer(self):
        net, name = self.net, f"verifier-{(port := next(self.ports))}"
        key = subprocess.check_output([net.binary, "key", "new", net.dir / f"{name}.key"], text=True).strip()
        new = net.add_process(net.verifiers[0], name, port, key_file=str(net.dir / f"{name}.key"), secrets_dir=str(net.dir / "net" / name / "secrets"))
        new.id = key
        net.verifiers.append(new)
        until(new.listens, 30)
        return new

    @contextlib.contextmanager
    def replacing(self, old, new):
        """Names the newcomer, and afterwards waits for the handover."""
        net, epoch = self.net, self.net.sure_status()["committee"]["epoch"]
        addresses = [f"127.0.0.1:{new.ports()[name]}" for name in ("listen", "consensus_listen")]
        with ThreadPoolExecutor() as pool:
            pool.submit(net.cli, "treasury", "replace-verifier", old.id, new.id, "--address", addresses[0], "--consensus-address", addresses[1])
            yield
            took = until(lambda: (status := net.status()) and status["committee"]["epoch"] > epoch, 90, 0.05)
        net.claim("verifier_is_replaced", took < math.inf, f"the handover is known after {took} s")

    def retire(self, old):
        time.sleep(5)
        old.kill()
        self.net.verifiers.remove(old), self.net.processes.remove(old)


class Shelf:
    """A node's replicas on its disk, by journal/node-disk-layout.md: a table of 144-byte records, and equal slots."""
    RECORD = 144

    def __init__(self, net, node):
        self.path, self.blocks = node.data / "shelf-0", net.profile["segment_bytes"] >> 14
        self.block_bytes = (1 << 14) + 32 * (self.blocks.bit_length() - 1)
        self.table, self.replicas, self.records = node.data / "table-1", defaultdict(list), defaultdict(list)
        table = self.table.read_bytes()
        for slot in range(len(table) // self.RECORD):
            if any(record := table[slot * self.RECORD:(slot + 1) * self.RECORD]):
                length = next(index for index, byte in enumerate(record) if byte < 128) + 1
                sector = sum((byte & 127) << 7 * index for index, byte in enumerate(record[:length]))
                self.records[sector].append(slot * self.RECORD)
                self.replicas[sector] += [(slot * self.blocks + block) * self.block_bytes for block in range(self.blocks)]
        assert self.path.stat().st_size % (self.blocks * self.block_bytes) == 0, "the nodes' disk layout has changed"

    def zero(self, sector):
        with open(self.path, "r+b") as shelf:
            for offset in self.replicas[sector]:
                os.pwrite(shelf.fileno(), bytes(self.block_bytes), offset)

    def freeze(self):
        """Swaps in a copy that the node can read but never write, so that it cannot heal. Only `punch` changes it."""
        self.original, copy = self.path.read_bytes(), os.memfd_create("shelf", os.MFD_ALLOW_SEALING)
        os.ftruncate(copy, len(self.original))
        self.bytes, self.holes = mmap.mmap(copy, len(self.original)), []
        self.bytes[:] = self.original
        fcntl.fcntl(copy, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_GROW | 0x10)  # F_SEAL_FUTURE_WRITE
        self.path.with_name("link").symlink_to(f"/proc/{os.getpid()}/fd/{copy}")
        self.path.with_name("link").rename(self.path)

    def punch(self, holes):
        for offset in self.holes:
            self.bytes[offset:offset + self.block_bytes] = self.original[offset:offset + self.block_bytes]
        for offset in holes:
            self.bytes[offset:offset + self.block_bytes] = bytes(self.block_bytes)
        self.holes = holes


class Relays:
    """TCP relays that delay bytes, and hold the delayed ones back until `silent_until`."""

    def __init__(self):
        self.loop, self.silent_until = asyncio.new_event_loop(), 0
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def open(self, port, to, there_s=0, back_s=0):
        server = asyncio.start_server(functools.partial(self.relay, to, there_s, back_s), "127.0.0.1", port)
        return asyncio.run_coroutine_threadsafe(server, self.loop).result().sockets[0].getsockname()[1]

    async def relay(self, port, there_s, back_s, caller_in, caller_out):
        async def pump(source, sink, delay):
            queue = asyncio.Queue()

            async def take():
                with contextlib.suppress(OSError):
                    while data := await source.read(1 << 20):
                        queue.put_nowait((now() + delay, data))
                queue.put_nowait(None)

            taking = asyncio.create_task(take())
            while item := await queue.get():
                while delay and (wait := max(item[0], self.silent_until) - now()) > 0:
                    await asyncio.sleep(min(wait, 1))
                sink.is_closing() or sink.write(item[1])
            sink.close()
            await taking

        with contextlib.suppress(OSError), contextlib.closing(caller_out):
            server_in, server_out = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(pump(caller_in, server_out, there_s), pump(server_in, caller_out, back_s))


class Lag(Relays):
    """Consensus messages reach one verifier that much later, as if it were far away."""

    def __init__(self, net, victim, seconds):
        super().__init__()
        rules = []
        for caller, server in between([victim], net.verifiers):
            port = self.open(0, to := server.ports()["consensus_listen"], *((seconds, 0) if server is victim else (0, seconds)))
            rules.append(f"add rule ip wires turn meta skgid {caller.group} tcp dport {to} redirect to :{port}")
        net.wires.nft("add chain ip wires turn { type nat hook output priority -100; }", *rules)
        net.outage("kill", [victim], 0)


class Regions(Relays):
    """Every connection between two of four regions is delayed by that much each way. Clients are beside the gateways."""

    def __init__(self, net, seconds):
        super().__init__()
        region = {process: number % 4 for role in (net.nodes, net.verifiers) for number, process in enumerate(role)}
        rules = []
        for server in region:
            for to in server.ports().values():
                port = self.open(0, to, seconds, seconds)
                rules += [f"add rule ip wires turn meta skgid {caller.group} tcp dport {to} redirect to :{port}"
                          for caller in net.processes if region.get(caller, 0) != region[server]]
        net.wires.nft("add chain ip wires turn { type nat hook output priority -100; }", *rules)
        with net.harm("restart, to connect through the relays", net.processes, blameless=True):
            kill(net.processes)
            start(net.processes)
            until(net.is_ready, 120)


class Cartel(Relays):
    """Relays in front of shipped nodes. Replies wait a moment, and for two deadlines if a member counts a missing opening."""

    def __init__(self, net, members):
        super().__init__()
        self.net, self.vetoes = net, 0
        for port, node in enumerate(members, BASE_PORT + 70):
            self.open(port, node.ports()["listen"], back_s=0.1)
            node.configure(public_address=f"127.0.0.1:{port}")
        with net.harm("move behind a relay", members):
            kill(members)
            start(members)
            time.sleep(5)

    def cover_for(self, node):
        missed, deadline_s = [node.metric("node_missing_openings_total")], self.net.profile["deadline_ms"] / 1000

        def watch():
            if (count := node.metric("node_missing_openings_total")) > missed[0]:
                missed[0], self.vetoes = count, self.vetoes + (now() > self.silent_until - deadline_s)
                self.silent_until = now() + 2.1 * deadline_s

        return self.net.load((1, watch, 0.005))


class Front:
    """A proxy before the first gateway. `lie` gets each request and a function that passes one on, and gives the answer."""

    def __init__(self, net):
        self.lie = lambda request, ask: ask(request)

        def ask(request):
            with contextlib.closing(http.client.HTTPConnection(net.endpoints[0].removeprefix("http://"), timeout=60)) as connection:
                connection.request(request.method, request.target, request.body, request.headers)
                response = connection.getresponse()
                return Reply(response.status, None, response.headers, response.read(), False)

        class Handler(http.server.BaseHTTPRequestHandler):
            def answer(it):
                body, headers = it.rfile.read(int(it.headers.get("content-length", 0))), {name.lower(): value for name, value in it.headers.items()}
                reply = self.lie(Request(it.command, it.path, headers, body), ask)
                it.send_response_only(reply.status)
                for name, value in (dict(reply.headers) | ({} if it.command == "HEAD" else {"content-length": len(reply.body)})).items():
                    if name != "transfer-encoding":
                        it.send_header(name, value)
                it.send_header("connection", "close")
                with contextlib.suppress(OSError):
                    it.end_headers()
                    it.wfile.write(reply.body)

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = answer

        server = http.server.ThreadingHTTPServer(("127.0.0.1", BASE_PORT + 70), Handler)
        self.endpoint = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()


def flip(rng, path, count, at=None):
    with open(path, "r+b") as file:
        for offset in (rng.randrange(size) if at is None else at for size in [path.stat().st_size] * count if size):
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1 << rng.randrange(8)]), offset)
