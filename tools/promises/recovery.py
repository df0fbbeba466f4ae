"""Scenarios in which the verifiers lose their checkpoints, or are put back from snapshots."""

import contextlib
import math
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from history import content, outcome
from network import QUICK, Net, Process, Shelf, each, flip, kill, now, replace_ledger, send, start, until

WHOLE = ("data", "secrets")


def steady_load(net: Net) -> contextlib.AbstractContextManager[None]:
    return net.load(
        (5, net.race, 0.2), (3, net.add, 0.3), (1, net.add_in_parts, 1), (1, net.retag, 1), (3, net.look, 0.1)
    )


def until_saved(net: Net, when: str) -> None:
    def saves() -> bool:
        return outcome(net.put(f"lab/cold/{next(net.ids)}", net.file(99))) == "saved"

    took = until(saves, 120, 1)
    net.claim("resumes", took < math.inf, f"{when}, an upload is saved after {took} s")


def verdicts(net: Net) -> dict[tuple[int, str], Any]:
    for _ in range(30):
        if (lines := net.cli("verdicts")) is not None:
            return {(line["window"], line["node"]): line for line in lines}
        time.sleep(1)
    raise AssertionError("the ledger gives no verdicts")


def earnings(net: Net) -> dict[str, int]:
    return {node["id"]: node["balance"] + node["withheld"] for node in net.sure_status()["nodes"]}


@contextlib.contextmanager
def verdicts_and_pay_stay(net: Net, when: str) -> Iterator[None]:
    given, earned = verdicts(net), earnings(net)
    yield
    later = verdicts(net)
    gone = [name for name, verdict in given.items() if later.get(name) != verdict]
    net.claim("verdicts_are_not_withdrawn", not gone, f"{when}, {len(gone)} of {len(given)} are changed or gone")
    poorer = {node[:8]: (earned[node], has) for node, has in earnings(net).items() if has < earned[node]}
    net.claim("pay_is_not_withdrawn", not poorer, f"{when}, these nodes have less: {poorer}", quiet=True)


def books(net: Net) -> tuple[dict[str, Any], int]:
    """The status, and every balance, escrow and collateral, added up while nothing is being saved."""
    for _ in range(30):
        status = net.sure_status()
        accounts = {status["treasury"], net.gateways[0].id, *(node["operator"] for node in status["nodes"])}
        # A lane's rent moves credit between two accounts, and can leave the escrow as it was.
        said, said_again = [each(lambda account: net.cli("balance", account), accounts) for _ in range(2)]
        again = net.sure_status()
        if all(said) and said == said_again and all(again[name] == status[name] for name in ("window", "escrow")):
            at_nodes = sum(node["balance"] + node["withheld"] + node["collateral"] for node in status["nodes"])
            return status, sum(lines[0]["balance"] for lines in said) + status["escrow"] + at_nodes
    raise AssertionError("the books did not stand still")


@contextlib.contextmanager
def credit_is_conserved(net: Net, when: str) -> Iterator[None]:
    _, before = books(net)
    yield
    _, after = books(net)
    net.claim("credit_is_conserved", before == after, f"there were {before} credits, and {when} {after}")


@contextlib.contextmanager
def nothing_withdrawn(net: Net, when: str) -> Iterator[None]:
    """For a time in which no client writes."""
    balance = net.balance()
    with verdicts_and_pay_stay(net, when), credit_is_conserved(net, when):
        yield
    net.claim("balance_stays", balance == net.balance(), f"the lab had {balance}, and {when} {net.balance()}")


def until_all_answer(net: Net, when: str) -> None:
    """A verifier that exits is started again, as its service would be."""
    exits = []

    def answers(verifier: Process) -> bool:
        if not verifier.alive():
            exits.append(verifier.name)
            verifier.start()
        return net.cli("verdicts", "--verifier", verifier.id, timeout=5) is not None

    took = until(lambda: all([answers(verifier) for verifier in net.verifiers]), 120, 1)
    net.claim("verifier_returns", took < math.inf, f"{when}, all answer after {took} s; exits: {exits}")


def lose_checkpoints(net: Net, what: str, spoil: Callable[[Process], object]) -> None:
    """Every verifier is killed and spoilt, and the catalogue is lost. Some are killed again as they replay."""
    with verdicts_and_pay_stay(net, f"after `{what}`"):
        with net.harm(what, net.verifiers):
            kill(net.verifiers)
            for verifier in net.verifiers:
                spoil(verifier)
            net.reset_catalogue()
            for verifier in net.rng.sample(net.verifiers, len(net.verifiers)):
                verifier.start()
                time.sleep(net.rng.choice([0, 0, 2]))
            time.sleep(net.rng.uniform(0, 2))
            kill(net.rng.sample(net.verifiers, net.rng.choice([0, 0, 2, 4])))
            start(net.verifiers)
        until_all_answer(net, f"after `{what}`")
    until_saved(net, f"after `{what}`")


def checkpoint_harms(net: Net) -> list[Callable[[], None]]:
    def empty(verifier: Process) -> None:
        replace_ledger(verifier, folders=("data",))

    def corrupt(verifier: Process) -> None:
        for path in sorted(verifier.data.glob("checkpoint.sqlite*")):
            if net.rng.random() < 0.7:
                flip(net.rng, path, net.rng.choice([1, 20, 200]))
            else:
                path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])

    def go_back() -> None:
        copies = snapshots(net)
        time.sleep(8)
        lose_checkpoints(net, "old data_dirs", lambda it: replace_ledger(it, copies[it], ("data",)))

    def lose_one_log() -> None:
        victim = net.rng.choice(net.verifiers)
        lose_checkpoints(net, "empty, and a log lost", lambda it: replace_ledger(it) if it is victim else empty(it))

    return [
        lambda: lose_checkpoints(net, "empty data_dirs", empty),
        lambda: lose_checkpoints(net, "corrupt checkpoints", corrupt),
        go_back,
        lose_one_log,
    ]


def storm_with_settings(net: Net, harms: list[Callable[[], None]], **settings: int) -> None:
    for verifier in net.verifiers:
        verifier.configure(**settings)
    net.outage("stop", net.verifiers, 0)
    until(net.is_ready, 60)
    with credit_is_conserved(net, "after the storm"):
        with steady_load(net):
            time.sleep(15)
            for harm in net.rng.sample(harms, len(harms)):
                harm()
                time.sleep(net.rng.uniform(2, 12))
        net.settle()


def replay(net: Net) -> None:
    """Under load, the catalogue is lost as every checkpoint is emptied, corrupted, put back or restored."""
    net.launch(**QUICK)

    def restore() -> None:
        backups = dict(zip(net.verifiers, net.back_up_ledger(), strict=True))
        time.sleep(net.rng.uniform(5, 20))

        def install(verifier: Process) -> None:
            replace_ledger(verifier, folders=("data", "secrets/backup"))
            whole = backups[verifier].read_bytes()
            (cut := net.dir / "cut-backup").write_bytes(whole[: net.rng.randrange(len(whole) // 2)])
            codes = [
                subprocess.run([net.binary, "verifier", "restore", path, "--config", verifier.config]).returncode
                for path in (cut, backups[verifier])
            ]
            net.claim("backup_is_restored", codes[0] and not codes[1], f"a cut and a whole backup gave {codes}")

        lose_checkpoints(net, "restore", install)

    storm_with_settings(net, [*checkpoint_harms(net), restore], keep_blocks=64)


def pruned(net: Net) -> None:
    """The same with logs that are always full, so that only the local backups reach back."""
    net.launch(**QUICK)
    storm_with_settings(net, checkpoint_harms(net), keep_blocks=64, max_log_mb=0)


def snapshots(net: Net) -> dict[Process, Path]:
    """Copies of every verifier's home, all from one moment."""
    send(net.verifiers, signal.SIGSTOP)
    copies = {verifier: net.snapshot(verifier.home, []) for verifier in net.verifiers}
    for verifier in net.verifiers:
        verifier.known_notes += tuple(verifier.notes())
    send(net.verifiers, signal.SIGCONT)
    return copies


def put_back(net: Net, copies: dict[Process, Path]) -> dict[Process, Path]:
    """Kills these verifiers as a reboot would, and gives them those copies, keys and all. Returns what they had."""
    kill(list(copies))
    latest = {verifier: net.snapshot(verifier.home, []) for verifier in copies}
    for verifier, copy in copies.items():
        replace_ledger(verifier, copy, WHOLE)
        for note in verifier.known_notes:
            note.unlink(missing_ok=True)
    return latest


def receipts_read(net: Net, receipts: list[tuple[dict[str, Any], Path]]) -> None:
    def reads(write: dict[str, Any], receipt: Path) -> bool:
        path = net.dir / f"got-{next(net.ids)}"
        is_fetched = net.cli("get", receipt, path, timeout=120) is not None
        return is_fetched and path.read_bytes() == content(write["seed"], write["size"])

    done = each(lambda it: reads(*it), receipts, 6)
    net.claim("receipts_read_alone", done and all(done), f"{sum(done)} of {len(done)} receipts read their files")


@contextlib.contextmanager
def nodes_keep_everything(net: Net) -> Iterator[None]:
    """No node may drop a sealed segment meanwhile, and the latest receipts must read their files afterwards."""

    def segments() -> dict[tuple[str, int], int]:
        holders = [node for node in net.nodes if (node.data / "shelf-0").exists()]
        return {(it.name, sector): len(slots) for it in holders for sector, slots in Shelf(net, it).records.items()}

    before = segments()
    yield
    after = segments()
    dropped = [name for name, count in before.items() if after.get(name, 0) < count]
    net.claim("nodes_delete_nothing", not dropped, f"of {len(before)} replicas these are shorter: {dropped}")
    receipts_read(net, net.receipts[-12:])


def is_logged(words: str, since: dict[Process, int]) -> bool:
    return any(words.encode() in (it.home / "log").read_bytes()[size:] for it, size in since.items())


def until_told(net: Net, words: str, since: dict[Process, int]) -> None:
    took = until(lambda: is_logged(words, since), 60, 1)
    net.claim("operator_is_told", took < math.inf, f"`{words}` is logged after {took} s")


def log_sizes(net: Net) -> dict[Process, int]:
    return {verifier: (verifier.home / "log").stat().st_size for verifier in net.verifiers}


def rollback(net: Net) -> None:
    """Under load every verifier is put back from a snapshot, keys and all, until the latest folders return."""
    net.launch(**QUICK)

    def restart(processes: list[Process]) -> None:
        with net.harm("restart", processes, blameless=True):
            kill(processes)
            start(processes)

    with credit_is_conserved(net, "after the rollbacks"):
        with steady_load(net):
            for also in net.rng.sample(["nothing", "old catalogue", "no catalogue", "restarts"], 4):
                time.sleep(8)
                catalogue, copies = net.snapshot_catalogue(), snapshots(net)
                time.sleep(net.rng.uniform(5, 20))
                with verdicts_and_pay_stay(net, f"after a rollback with {also}"):
                    with net.harm(f"roll back, with {also}", net.verifiers):
                        latest, sizes = put_back(net, copies), log_sizes(net)
                        with nodes_keep_everything(net):
                            if also == "restarts":
                                restart(net.nodes + net.gateways)
                                until(lambda: all(node.listens() for node in net.nodes), 60)
                            elif also != "nothing":
                                net.reset_catalogue(catalogue if also == "old catalogue" else None)
                            start(net.verifiers)
                            until_told(net, "have been rolled back", sizes)
                            time.sleep(net.window_s + net.grace_s)
                        put_back(net, latest)
                        start(net.verifiers)
                    until_all_answer(net, "with the latest folders")
                until_saved(net, "with the latest folders")
        net.settle()


def relapse(net: Net) -> None:
    """Two, and then three, of four verifiers are put back from snapshots, and start before the others."""
    net.launch(**QUICK)
    with steady_load(net):
        for count in 2, 3:
            time.sleep(10)
            copies = dict(net.rng.sample(list(snapshots(net).items()), count))
            time.sleep(net.rng.uniform(5, 20))
            with verdicts_and_pay_stay(net, f"after a rollback of {count}"):
                with net.harm("roll back", list(copies)):
                    kill(net.verifiers)
                    latest = put_back(net, copies)
                    with nodes_keep_everything(net):
                        net.reset_catalogue()
                        start(copies)
                        time.sleep(15)
                        start(net.verifiers)
                        took = until(net.is_ready, 60)
                    net.note(f"with {count} rolled back, the gateway is ready by itself after {took} s")
                    if took == math.inf:
                        kill(net.verifiers)
                        put_back(net, latest)
                        start(net.verifiers)
                until_all_answer(net, f"after a rollback of {count}")
            until_saved(net, f"after a rollback of {count}")
    net.settle()


def undo_fork(net: Net, latest: dict[Process, Path], rebuild: bool = True) -> None:
    """The steps of docs/operations/deploy.md."""
    put_back(net, latest)
    start(net.verifiers)
    if until(net.status, 30) == math.inf or until(lambda: not all(it.alive() for it in net.verifiers), 10) < math.inf:
        with net.harm("delete the marks of the fork", net.processes, blameless=True):
            kill(net.processes)
            for process in net.processes:
                for path in process.data / "log-mark.json", process.home / "secrets/witnesses.json":
                    path.unlink(missing_ok=True)
            if rebuild:
                net.reset_catalogue()
            start(net.processes)


def fork(net: Net, rebuild: bool = True) -> None:
    """After an outage of everything, the verifiers and the catalogue return from snapshots before any node is up."""
    net.launch(**QUICK)
    with steady_load(net):
        time.sleep(15)
    # In a quiet moment, so that the catalogue lacks nothing that the old ledger has.
    net.until_sealed()
    time.sleep(5)
    catalogue, copies = net.snapshot_catalogue(), snapshots(net)
    with steady_load(net):
        time.sleep(25)
        with verdicts_and_pay_stay(net, "after the fork"):
            with net.harm("roll back with no witness in reach", net.processes, blameless=True):
                kill(net.processes)
                latest = put_back(net, copies)
                forked_at = now()
                for verifier in [] if rebuild else net.verifiers:
                    (verifier.home / "secrets/nodes.json").unlink()
                with nodes_keep_everything(net):
                    net.reset_catalogue(catalogue)
                    start(net.verifiers + net.gateways)
                    net.note(f"with no node up, the ledger answers after {until(net.status, 60)} s")
                    time.sleep(30)
                    start(net.nodes)
                    time.sleep(30)
                    net.note(f"these verifiers have stopped: {[it.name for it in net.verifiers if not it.alive()]}")
                if not rebuild:
                    kill(net.verifiers)
                    net.record("forced fork", forked_at)
                undo_fork(net, latest, rebuild)
            until_all_answer(net, "with the latest folders")
        if not rebuild and until(net.is_ready, 120, 1) == math.inf:
            net.note("the catalogue of the fork gives only errors, so it is emptied as the guide says")
            net.reset_catalogue()
        until_saved(net, "with the latest folders")
    net.settle()


def unwiped(net: Net) -> None:
    """As `fork`, but the operators start the verifiers without the nodes, and keep the catalogue on the way back. It may give errors, but no wrong answer."""
    fork(net, rebuild=False)


def blink(net: Net) -> None:
    """Every verifier is put back by half a second, as by a failover to disks that are replicated asynchronously."""
    net.launch(**QUICK)

    def fail_over() -> None:
        def is_noticed() -> bool:
            return is_logged("the ledger has forked", sizes) or is_logged("have been rolled back", sizes)

        copies = snapshots(net)
        time.sleep(0.5)
        with net.harm("roll back by half a second", net.verifiers):
            latest, sizes = put_back(net, copies), log_sizes(net)
            start(net.verifiers)
            until(lambda: is_noticed() or net.status(), 120)
            until(is_noticed, 15)
            net.note(f"the rollback {'is' if is_noticed() else 'is not'} noticed")
            if is_noticed():
                undo_fork(net, latest)
        until_saved(net, "after the rollback")

    with steady_load(net):
        for _ in range(6):
            time.sleep(6)
            fail_over()
    net.settle()


SCENARIOS = [replay, pruned, rollback, relapse, fork, unwiped, blink]
