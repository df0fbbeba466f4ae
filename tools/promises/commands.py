"""Scenarios that follow the guides as a lab or an operator would, with the `lanternvault` command."""

import contextlib
import itertools
import math
import os
import shutil
import sqlite3
import subprocess
from pathlib import Path

from history import content, digest, outcome
from network import BASE_PORT, QUICK, Net, Regions, kill, replace, until
from recovery import steady_load


def run(net: Net, *words: object) -> subprocess.CompletedProcess[str]:
    argv = [net.binary, *map(str, words)]
    return subprocess.run(argv, env=net.env, capture_output=True, text=True, errors="replace", timeout=180)


def succeeds(net: Net, promise: str, *words: object) -> None:
    done = run(net, *words)
    net.claim(promise, not done.returncode, f"`{words[0]}` exits with {done.returncode}: {done.stderr!r}", True)


def files_in(folder: Path) -> dict[str, str]:
    return {str(it.relative_to(folder)): digest(it.read_bytes()) for it in folder.rglob("*") if it.is_file()}


def write_files(net: Net, folder: Path, names: list[str]) -> None:
    for name in names:
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(content(next(net.ids), net.rng.choice([1, 5000, 300_000])))


def ahead(net: Net) -> None:
    """Across regions, each command is given a file the moment that it has a receipt, which the ledger may yet lack."""
    net.launch(cuts=True, **QUICK | dict(sector_segments=1))
    Regions(net, 0.04)
    # Proofs must be under way again before an audit can pass.
    net.next_window()
    net.next_window()
    commands, judged = net.rng.sample(6 * ["renew", "audit", "get"], 18), 0
    for command in itertools.islice(commands, 48):
        write = net.save(f"lab/cold/{next(net.ids)}", 200_000)
        receipt, path = net.dir / "receipt", net.dir / f"got-{next(net.ids)}"
        receipt.write_bytes(net.call("GET", write["key"], {"receipt": ""}).body)
        if command == "renew":
            ends = net.profile["term_windows"] + 1000
            succeeds(net, "new_files_can_be_renewed", "renew", receipt, "--until", ends)
        elif command == "audit":
            done = run(net, "audit", f"s3://{write['key']}", "--out", path)
            # While the whole network's windows are late, no file may pass, so another is audited later.
            if "proofs are out of date" in done.stderr:
                commands.append("audit")
                net.next_window()
            else:
                judged += 1
                net.claim("audit_passes_sound_files", not done.returncode, repr(done.stderr), quiet=True)
        else:
            succeeds(net, "receipts_read_alone", "get", receipt, path)
            is_exact = not path.exists() or path.read_bytes() == content(write["seed"], write["size"])
            net.claim("reads_are_exact", is_exact, write["key"], quiet=True)
    net.claim("audit_passes_sound_files", judged == 6, f"{judged} of 6 audits had proofs that were up to date")
    net.settle()


def folders(net: Net) -> None:
    """A folder with bad entries is saved, changed and audited. Then its receipts alone restore it as it last was."""
    net.launch(**QUICK)
    folder, receipts = net.dir / "survey", Path(net.env["LANTERNVAULT_RECEIPTS"]) / "survey"
    names = [f"run-{number % 3}/file-{number}" for number in range(30)]
    write_files(net, folder, names)
    balance = net.balance()
    succeeds(net, "serves", "put", folder, "s3://survey/", "--dry-run")
    traces = [net.call("HEAD", "survey").status != 404, receipts.exists(), net.balance() != balance]
    net.claim("dry_runs_change_nothing", not any(traces), f"it left a bucket, receipts or a charge: {traces}")
    with steady_load(net):
        bad = [folder / os.fsdecode(b"not-utf8-\xff"), folder / "link-out"]
        bad[0].touch()
        bad[1].symlink_to(net.dir / "profile.toml")
        done, listed = run(net, "put", folder, "s3://survey/"), net.cli("ls", "-r", "s3://survey/") or []
        is_named = "not-utf8" in done.stderr and "link-out" in done.stderr
        figure = f"`put` saved {len(listed)} of {len(names)}, and exits with {done.returncode}: {done.stderr!r}"
        net.claim("bad_entries_stop_nothing", done.returncode and is_named and len(listed) == len(names), figure)
        for path in bad:
            path.unlink()
        net.rng.shuffle(names)
        write_files(net, folder, names[:8])
        net.outage("kill", net.gateways, 1)
        until(net.is_ready, 60)
        succeeds(net, "serves", "put", folder, "s3://survey/")
        for name in names[5:12]:
            (folder / name).unlink()
            succeeds(net, "serves", "rm", f"s3://survey/{name}")

        (blocked := net.dir / "blocked" / names[-1]).mkdir(parents=True)
        (blocked / "folder").mkdir()
        done, fetched = run(net, "get", "s3://survey/", net.dir / "blocked"), files_in(net.dir / "blocked")
        rest = {name: it for name, it in files_in(folder).items() if name != names[-1]}
        lacking = rest.items() - fetched.items()
        figure = f"`get` left out {sorted(lacking)}, and exits with {done.returncode}: {done.stderr!r}"
        net.claim("bad_entries_stop_nothing", done.returncode and names[-1] in done.stderr and not lacking, figure)
        net.note(f"it also left {sorted(fetched.keys() - rest.keys())}")
    net.settle()
    succeeds(net, "serves", "receipts", "s3://survey/", "--data", folder)
    for name in names[-3:]:
        (folder / name).write_bytes(bytes(byte ^ 1 for byte in (folder / name).read_bytes()))
    done = run(net, "receipts", "s3://survey/", "--data", folder)
    is_named = all(name in done.stderr for name in names[-3:])
    net.claim("other_bytes_are_noticed", done.returncode and is_named, repr(done.stderr))
    succeeds(net, "serves", "put", folder, "s3://survey/")
    with net.harm("kill", dead := net.gateways + net.verifiers + net.rng.sample(net.nodes, 2), lasting=True):
        kill(dead)
        succeeds(net, "receipts_restore_a_folder", "get", receipts, net.dir / "restored")
    wrong = files_in(folder).items() ^ files_in(net.dir / "restored").items()
    net.claim("receipts_restore_a_folder", not wrong, f"these differ: {sorted(wrong)}")


def shards(net: Net) -> None:
    """A second shard, with a key of its own, loses its disk three times. The first must not notice."""
    net.launch(cuts=True, **QUICK)
    key_file, tenants, port = net.dir / "shard.key", net.dir / "shard-tenants.toml", BASE_PORT + 40
    key = run(net, "key", "new", key_file).stdout.strip()
    succeeds(net, "starts", "treasury", "issue", key, 10**12)
    settings = dict(key_file=str(key_file), tenants_file=str(tenants), shared_dir=None, access_log_dir=None)
    shard = net.add_process(net.gateways[0], "shard", port, postgres=None, **settings)
    net.endpoints.append(f"http://127.0.0.1:{port}")
    signer = net.new_key("add", "far", "--credits", 10**11, "--config", shard.config)
    there, saved = dict(gateway=len(net.endpoints) - 1, signer=signer), dict[str, bytes]()
    shard.kill()
    shard.start()
    until(lambda: net.call("PUT", "lab", **there).status == 200, 60)
    with steady_load(net):
        for _ in range(3):
            for _ in range(20):
                name, body = net.hot_key(), content(next(net.ids), 20_000)
                if net.call("PUT", name, body=body, timeout=120, **there).status == 200:
                    saved[name] = body
            with net.harm("lose the disk of", [shard]):
                shard.kill()
                replace(shard.data)
                shard.start()
                writes = [net.put(f"lab/cold/{next(net.ids)}", net.file(99)) for _ in range(30)]
            failed = sum(outcome(write) != "saved" for write in writes)
            net.claim("other_shards_go_on", not failed, f"{failed} of {len(writes)} uploads failed")
            took = until(lambda: net.call("GET", "_ready", **there).status == 200, 120)
            wrong = [name for name, body in saved.items() if net.call("GET", name, **there).body != body]
            net.claim("rebuilds", saved and not wrong, f"the shard is ready after {took} s, and lacks {wrong}")
    net.settle()


def future(net: Net) -> None:
    """A gateway finds a catalogue of a later release. It must exit, and leave that as it is."""
    net.launch(**QUICK)
    net.fill(20, lambda: 5000)
    gateway, path = net.gateways[0], net.catalogue / "catalogue.sqlite"
    with net.harm("give a later catalogue to", [gateway]):
        gateway.kill()
        with contextlib.closing(sqlite3.connect(path)) as db:
            db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
            shutil.copy(path, true := net.dir / "true.sqlite")
            db.execute("PRAGMA user_version = 1000")
        before = path.read_bytes()
        gateway.start()
        took = until(lambda: not gateway.alive(), 30)
        is_same = path.read_bytes() == before
        net.claim("later_formats_are_refused", took < math.inf and is_same, f"exit after {took} s; same: {is_same}")
        gateway.kill()
        shutil.copy(true, path)
        gateway.start()
    net.settle()


SCENARIOS = [ahead, folders, shards, future]
