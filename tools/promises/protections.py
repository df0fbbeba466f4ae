"""Scenarios for what a lab can do to protect itself: locks, its own encryption key, and access keys with limits."""

import base64
import csv
import hashlib
import math
import random
import re
import time
from pathlib import Path
from typing import Any

from commands import files_in, run, succeeds
from history import content, digest, outcome
from network import QUICK, Net, Reply, kill, now, until


def md5(data: bytes) -> str:
    return base64.b64encode(hashlib.md5(data).digest()).decode()


def date_in(seconds: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + seconds))


def issue_key(net: Net, *words: str) -> tuple[str, str]:
    done = run(net, "access-key", "issue", *words)
    assert not done.returncode, done.stderr
    key_id, secret = re.findall(r"export AWS_\w+=['\"]?(\w+)", done.stdout)
    return key_id, secret


def put_with(net: Net, key: str, headers: dict[str, str], size: int = 20_000) -> dict[str, Any]:
    file = net.file(size)
    headers = headers | {"x-amz-meta-id": file["id"], "content-md5": md5(body := content(file["seed"], size))}
    return net.write("put", key, file, "PUT", {}, headers, body, gateway=net.any_gateway())


def gateway_storm(net: Net, seconds: float) -> None:
    harms = [lambda: net.outage("kill", net.gateways, 1), net.roll_back, net.reset_catalogue, lambda: time.sleep(12)]
    net.storm(harms, seconds)
    until(net.is_ready, 120)


def locks(net: Net) -> None:
    """A thief hides locked files and attacks their locks. They must outlive three terms, through rebuilds."""
    net.launch(**QUICK | dict(slot_ms=500, term_windows=16, open_windows=2, sector_segments=2, append_ticks=30))
    net.call("PUT", "vault", {}, {"x-amz-bucket-object-lock-enabled": "true"})
    thief, date = issue_key(net, "s3://vault", "--read-write", "--for", "2h"), date_in(3600)
    wanted = {
        mode: {"x-amz-object-lock-mode": mode, "x-amz-object-lock-retain-until-date": date}
        for mode in ("COMPLIANCE", "GOVERNANCE")
    } | {"hold": {"x-amz-object-lock-legal-hold": "ON"}, "unlocked": {}}
    writes = {name: put_with(net, f"vault/{name}", headers, 900_000) for name, headers in wanted.items()}
    assert all(outcome(write) == "saved" for write in writes.values()), writes
    first = net.window()
    for write in writes.values():
        net.save(write["key"], 100, signer=thief)
        net.delete(write["key"], signer=thief)
    succeeds(net, "serves", "renewal", "s3://vault", "off")

    def retention(mode: str, until_date: str) -> bytes:
        return f"<Retention><Mode>{mode}</Mode><RetainUntilDate>{until_date}</RetainUntilDate></Retention>".encode()

    def attack() -> None:
        name, operation, body, signer = random.choice([
            ("COMPLIANCE", "retention", retention("COMPLIANCE", date_in(5)), None),
            ("COMPLIANCE", "retention", retention("GOVERNANCE", date), None),
            ("COMPLIANCE", "retention", b"<Retention/>", None),
            ("GOVERNANCE", "retention", retention("GOVERNANCE", date_in(5)), thief),
            ("GOVERNANCE", "retention", b"<Retention/>", thief),
            ("hold", "legal-hold", b"<LegalHold><Status>OFF</Status></LegalHold>", thief),
        ])
        query = {operation: "", "versionId": writes[name]["version"]}
        headers = {"content-md5": md5(body), "x-amz-bypass-governance-retention": "true"} if name != "hold" else {}
        net.forbidden("locks_cannot_be_ended", str(body), "PUT", f"vault/{name}", query, headers, body, signer=signer)
        net.forbidden("locks_cannot_be_ended", "DeleteBucket", "DELETE", "vault")

    def watch(must: bool = False) -> None:
        for name, headers in wanted.items():
            if headers:
                reply = net.call("HEAD", f"vault/{name}", {"versionId": writes[name]["version"]}, timeout=15)
                # A date comes back with its milliseconds.
                is_locked = all(reply.headers.get(it, "")[:19] == value[:19] for it, value in headers.items())
                if must or reply.status in (200, 404):
                    net.claim("locked_files_stay", is_locked, f"{name}: {reply.status}, {dict(reply.headers)}", True)
                net.get(f"vault/{name}", writes[name]["version"], must=must, timeout=60)
            status = net.call("HEAD", f"vault/{name}", timeout=15).status
            net.claim("deleted_files_stay_hidden", status != 200, f"{name} is shown again", quiet=True)

    with net.load((1, attack, 0.5), (1, watch, 2)):
        gateway_storm(net, 200)
        assert until(lambda: net.window() > first + 3 * 16, 600, 2) < math.inf, "three terms did not pass"
    net.reset_catalogue()
    until(net.is_ready, 120)
    watch(must=True)
    net.note(f"the version with no lock gives {net.get('vault/unlocked', writes['unlocked']['version'])['status']}")


def encryption(net: Net) -> None:
    """Files are saved under SSE-C while the gateway is harmed. Only their key opens them, and no disk holds it."""
    net.launch(**QUICK)
    secret, wrong = net.rng.randbytes(32), net.rng.randbytes(32)

    def with_key(key: bytes) -> dict[str, str]:
        values = {"algorithm": "AES256", "key": base64.b64encode(key).decode(), "key-md5": md5(key)}
        return {f"x-amz-server-side-encryption-customer-{name}": value for name, value in values.items()}

    def add() -> None:
        put_with(net, f"lab/cold/{next(net.ids)}", with_key(secret), random.choice([64, 70_000, 700_000]))

    def look() -> None:
        if net.saved:
            write = random.choice(net.saved)
            span = random.choice([None, (first := random.randrange(write["size"]), first + random.randrange(99_000))])
            net.get(write["key"], span=span, cached=random.random() < 0.5, headers=with_key(secret), timeout=15)
            headers = random.choice([{}, with_key(wrong)])
            net.forbidden("only_the_key_opens", "a read", "GET", write["key"], {}, headers, timeout=15)
            net.forbidden("only_the_key_opens", "a copy", "PUT", "lab/copy", {}, {"x-amz-copy-source": write["key"]})

    with net.load((2, add, 1), (3, look, 0.1)):
        time.sleep(8)
        gateway_storm(net, 60)
    net.reset_catalogue()
    until(net.is_ready, 120)
    for write in net.saved:
        net.get(write["key"], must=True, cached=True, headers=with_key(secret))
    (key_file := net.dir / "lab.key").write_bytes(secret)
    succeeds(net, "serves", "get", "s3://lab/", net.dir / "fetched", "--sse-c-key-file", key_file)
    sent = {write["key"].removeprefix("lab/"): digest(content(write["seed"], write["size"])) for write in net.saved}
    with net.harm("kill", net.processes, lasting=True):
        kill(net.gateways + net.verifiers)
        receipts = Path(net.env["LANTERNVAULT_RECEIPTS"]) / "lab"
        succeeds(net, "receipts_read_alone", "get", receipts, net.dir / "restored", "--sse-c-key-file", key_file)
        net.claim("reads_are_exact", sent.items() <= files_in(net.dir / "restored").items(), f"{len(sent)} restored")
        done, opened = run(net, "get", receipts, net.dir / "stolen"), files_in(net.dir / "stolen")
        net.claim("only_the_key_opens", done.returncode and not opened, f"receipts alone gave {len(opened)} files")
        kill(net.nodes)
    telltales = [secret, base64.b64encode(secret), secret.hex().encode()]
    for write in net.rng.sample(net.saved, 4):
        data = content(write["seed"], write["size"])
        telltales += [data[:32], hashlib.sha256(data).digest(), hashlib.md5(data).digest()]
    paths = (path for path in (net.dir / "net").rglob("*") if path.is_file())
    leaks = [str(path) for path in paths for data in [path.read_bytes()] if any(it in data for it in telltales)]
    net.claim("no_disk_has_the_key", not leaks, f"the key, plaintext or its checksum is in {leaks}")


def keys(net: Net) -> None:
    """A lab issues keys for one folder, which are revoked or expire while gateways are harmed. Its bill must add up."""
    net.launch(**QUICK)
    before = net.balance()
    inside, outside = (net.save(f"lab/{folder}/file", 5000)["key"] for folder in ("run-17", "run-170"))

    def read(signer: tuple[str, str], gateway: int) -> Reply:
        return net.call("GET", inside, signer=signer, gateway=gateway, timeout=15)

    def overreach(signer: tuple[str, str], *more: tuple[Any, ...]) -> None:
        requests = [
            ("GET", outside),
            ("GET", "lab/run-17/../run-170/file"),
            ("GET", outside, {"receipt": ""}),
            ("DELETE", outside),
            ("PUT", outside, {}, {}, b"x"),
            ("PUT", "lab/run-17/copy", {}, {"x-amz-copy-source": outside}),
            ("GET", "lab", {"list-type": 2, "prefix": "run-17"}),
            ("GET", "lab", {"versions": ""}),
            ("PUT", "lab", {"acl": ""}, {"x-amz-acl": "public-read"}),
            ("GET", "", {"statement": "all"}),
            ("GET", "", {"access-keys": ""}),
            ("POST", "", {"access-keys": "", "access": "read-only", "until": date_in(3600)}),
        ]
        for request in [*requests, *more]:
            net.forbidden("keys_keep_to_their_limits", str(request), *request, signer=signer, gateway=net.any_gateway())

    def lend_a_key() -> None:
        until(net.is_ready, 60)
        expires, began = net.rng.random() < 0.3, now()
        signer = issue_key(net, "s3://lab/run-17", "--read-write", "--until", date_in(20 if expires else 3600))
        statuses = [read(signer, gateway).status for gateway in range(len(net.gateways))]
        net.claim("issued_keys_work", set(statuses) == {200}, f"a new key's reads get {statuses}", quiet=True)
        overreach(signer)
        if expires:
            time.sleep(max(0, began + 21 - now()))
        else:
            succeeds(net, "serves", "access-key", "revoke", signer[0])
        for gateway in range(len(net.gateways)):
            net.forbidden("ended_keys_stop", "a read", "GET", inside, signer=signer, gateway=gateway)
        ended.append(signer)

    ended: list[tuple[str, str]] = []
    lend_a_key()
    with net.load((4, net.race, 0.2), (1, lambda: overreach(random.choice(ended), ("GET", inside)), 0.5)):
        harms = [net.roll_back, net.reset_catalogue, lambda: net.outage("kill", net.rng.sample(net.gateways, 1), 2)]
        net.storm([*harms, *3 * [lend_a_key]], 100)
    net.settle()
    rows = list(csv.DictReader(run(net, "statement", "all", "--csv").stdout.splitlines()))
    billed, spent = sum(int(row["credits"]) for row in rows), before - net.balance()
    net.claim("statements_add_up", billed == spent, f"the statement has {billed} credits, and {spent} were spent")


SCENARIOS = [locks, encryption, keys]
