"""Records the folders of a network that the previous release wrote and was killed on.

tests/network/upgrades.rs opens them. docs/reference/formats.md has the commands that made those in tests/stored.
"""

import argparse
import itertools
import json
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from network import BUCKET, Network, end, wait_for

# The watermark of a verifier that has answered from the genesis under rules 8, with its BLAKE3 hash.
# Release 0.1 then runs the whole network under those rules.
RULES_8_STATE = bytes([0, 1, 0, 8]) + bytes(32)
RULES_8_HASH = bytes.fromhex("b4f1028c7a43cccd697a4f19496303e8ec9cba3e82aae55d21995391b392ab0a")
RULES_8_WATERMARK = (bytes([len(RULES_8_STATE)]) + RULES_8_STATE + RULES_8_HASH).ljust(128, b"\0")
SETTLE_S = 0.8
# The files that name the folder, the binary or the database.
TEXT_FILES = ["devnet/env", "devnet/plan.json", "devnet/devnet.json", "devnet/*/config.toml"]


def begin_under_rules_8(home: Path) -> None:
    """Gives each founder that watermark while it holds the ceremony."""
    for index in range(4):
        secrets = home / f"devnet/verifier-{index}/secrets"
        wait_for("the ceremony", secrets.exists)
        (secrets / "watermark").write_bytes(RULES_8_WATERMARK)


def save(network: Network, key: str, size: int) -> None:
    """Saves a file, and keeps its bytes and its receipt."""
    body = (f"{key} of {size} bytes\n".encode() * size)[:size]
    network.s3.put_object(Bucket=BUCKET, Key=key, Body=body)
    (network.home / "files" / key).write_bytes(body)
    receipt = network.home / "receipts" / key
    receipt.unlink(missing_ok=True)
    network.run("receipt", f"s3://{BUCKET}/{key}", "--out", receipt)


def restore_a_backup(network: Network) -> None:
    """Rolls the ledger back past one file, and lets the gateway recover it."""
    backup = network.home / "backup"
    config = network.verifiers[0].dir / "config.toml"
    wait_for("a checkpoint", lambda: network.run("verifier", "backup", "--config", config, backup))
    save(network, "after-the-backup", 9000)
    end(network.verifiers)
    for verifier in network.verifiers:
        network.run("verifier", "restore", "--number=1", "--config", verifier.dir / "config.toml", backup)
    network.start(network.verifiers)
    network.wait_for_windows(4)
    network.wait_for_gateway()
    # The gateway has saved that file again, and its first receipt names a sector that the ledger has forgotten.
    receipt = network.home / "receipts/after-the-backup"
    receipt.rename(network.home / "forgotten.receipt")
    network.run("receipt", f"s3://{BUCKET}/after-the-backup", "--out", receipt)
    backup.unlink()
    for folder in network.home.glob("devnet/*/data/before-restore-*"):
        shutil.rmtree(folder)


def issue_keys(network: Network) -> dict[str, object]:
    """A key that can only read one bucket, one that has been revoked, and a bucket that has been deleted."""
    issue = ["access-key", "issue", "--json", "--until=2099-01-01"]
    reader = json.loads(network.run(*issue, "--read-only", f"s3://{BUCKET}"))
    revoked = json.loads(network.run(*issue, "--read-write", "--all-buckets"))
    network.run("access-key", "revoke", revoked["access_key_id"])
    network.s3.create_bucket(Bucket="gone")
    network.s3.delete_bucket(Bucket="gone")
    return {"reader": reader, "revoked": revoked}


def fill(network: Network, restore: bool, hold: bool, keys: bool) -> dict[str, object]:
    """Uses the network, and kills it with masked tails, a repair under way and an unfinished upload."""
    network.start(network.members)
    network.wait_for_gateway()
    network.s3.create_bucket(Bucket=BUCKET)
    for key, size in [("empty", 0), ("small", 100), ("large", 60_000), ("replaced", 500), ("deleted", 600)]:
        save(network, key, size)
    if hold:
        network.s3.create_bucket(Bucket="vault", ObjectLockEnabledForBucket=True)
        network.s3.put_object(Bucket="vault", Key="held", Body=b"held", ObjectLockLegalHoldStatus="ON")
    if keys:
        (network.home / "keys.json").write_text(json.dumps(issue_keys(network)))
    network.wait_for_windows(2)
    if restore:
        restore_a_backup(network)
    save(network, "replaced", 20_000)
    network.s3.delete_object(Bucket=BUCKET, Key="deleted")
    for folder in ("files", "receipts"):
        (network.home / folder / "deleted").unlink()
    upload = network.s3.create_multipart_upload(Bucket=BUCKET, Key="unfinished")["UploadId"]
    (network.home / "unfinished").write_bytes(body := b"a part\n" * 3000)
    part = network.s3.upload_part(Bucket=BUCKET, Key="unfinished", UploadId=upload, PartNumber=1, Body=body)
    network.wait_for_windows(2)

    verdicts = network.verdicts()
    busiest = max(network.status()["nodes"], key=lambda node: node["replicas"])["id"]
    leaver = next(node for node in network.nodes if node.id == busiest)
    network.run("node", "leave", leaver.id, "--key", leaver.dir / "operator.key")
    for number in itertools.count():
        save(network, f"masked-{number}", 300)
        if (status := network.status())["repairs"]["running"]:
            break
    # A sector that is being placed gets its beacon first, or its fee would move while the ledger is read.
    # The wait is shorter than a deadline, so no node is missed.
    end(network.gateways + network.nodes)
    time.sleep(SETTLE_S)
    end(network.members)
    return {"upload_id": upload, "part_etag": part["ETag"], "status": status, "balances": {}, "verdicts": verdicts}


def read_ledger(network: Network) -> dict[str, object]:
    """What the verifiers say when they are started alone, so that no window closes and nobody is paid."""
    network.start(network.verifiers)
    wait_for("the ledger", network.status)
    status = network.status()
    if not (status["masked_bytes"] and status["repairs"]["running"]):
        raise SystemExit("the kill came too late for the tails or the repair: run this again")
    keys = [status["treasury"], *(node["operator"] for node in status["nodes"]), network.gateways[0].id]
    balances = {key: json.loads(network.run("balance", "--json", key)) for key in keys}
    return {"status": status, "balances": balances, "verdicts": network.verdicts()}


def pack(network: Network, copy: Path, postgres: str | None, archive: Path) -> None:
    """Archives a copy of the folders, with placeholders for whatever is this machine's."""
    (copy / "devnet/devnet.json").write_text(json.dumps(network.description))
    placeholders = {
        postgres or "@POSTGRES@": "@POSTGRES@",
        str(network.binary): "@BINARY@",
        str(network.home): "@HOME@",
    }
    for file in itertools.chain.from_iterable(copy.glob(pattern) for pattern in TEXT_FILES):
        text = file.read_text()
        for local, placeholder in placeholders.items():
            text = text.replace(local, placeholder)
        file.write_text(text)
    options = ["--sparse", "--owner=0", "--group=0", "--exclude=log", "--exclude=pid", "--use-compress-program=xz -9"]
    subprocess.run(["tar", "--create", *options, "--file", archive, "--directory", copy, "."], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the previous release")
    parser.add_argument("archive", type=Path, help="the .tar.xz file to write")
    parser.add_argument("--base-port", required=True, help="the ledger records ports, so each archive has its own")
    parser.add_argument("--postgres", metavar="URL", help="an empty database for the catalogue")
    kind = parser.add_mutually_exclusive_group()
    kind.add_argument("--rules-8", action="store_true", help="begin under rules 8")
    kind.add_argument("--restore", action="store_true", help="restore a backup on the way")
    kind.add_argument("--hold", action="store_true", help="from release 0.2 on: save a file with a legal hold too")
    parser.add_argument("--keys", action="store_true", help="issue two keys, revoke one, and delete a bucket")
    asked = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="lanternvault-") as scratch:
        home, copy = Path(scratch, "home"), Path(scratch, "copy")
        for folder in ("files", "receipts"):
            (home / folder).mkdir(parents=True)
        options = [f"--base-port={asked.base_port}"] + [f"--postgres={asked.postgres}"] * bool(asked.postgres)
        network = Network(
            home, asked.binary.resolve(), options, lambda: begin_under_rules_8(home) if asked.rules_8 else None
        )
        try:
            expected = fill(network, asked.restore, asked.hold, asked.keys)
            subprocess.run(["cp", "--archive", "--sparse=always", home, copy], check=True)
            # The verifiers of release 0.2 answer nothing while no node runs.
            if not asked.hold:
                expected |= read_ledger(network)
        finally:
            end(network.members)
        if asked.postgres:
            dump = ["pg_dump", "--no-owner", "--no-privileges", "--file", str(copy / "catalogue.sql"), asked.postgres]
            subprocess.run(dump, check=True)
        (copy / "expected.json").write_text(json.dumps(expected))
        pack(network, copy, asked.postgres, asked.archive)


if __name__ == "__main__":
    main()
