"""Has a release sign one of each thing that a lab keeps, for tests/network/upgrades.rs to check offline."""

import argparse
import shutil
import tempfile
from pathlib import Path

from network import BUCKET, Network, end, wait_for


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the release")
    parser.add_argument("folder", type=Path, help="the new folder to write them to")
    asked = parser.parse_args()
    folder = asked.folder.resolve()
    folder.mkdir()
    with tempfile.TemporaryDirectory(prefix="lanternvault-") as scratch:
        home = Path(scratch)
        network = Network(home, asked.binary.resolve(), [])
        (home / "data").write_bytes(b"golden\n" * 3000)
        try:
            network.start(network.members)
            network.wait_for_gateway()
            for form, options in [("sealed", ["--wait-sealed"]), ("masked", [])]:
                name = f"s3://{BUCKET}/{form}"
                network.run("put", *options, "data", name)
                network.run("receipt", name, "--out", folder / f"{form}.receipt")
            network.run("receipt", f"s3://{BUCKET}/sealed", "--keyless", "--out", folder / "keyless.receipt")
            network.wait_for_windows(2)
            wait_for("an audit", lambda: network.run("audit", f"s3://{BUCKET}"))
        finally:
            end(network.members)
        for file in ("audit.json", "devnet/network.json"):
            shutil.copy(home / file, folder)


if __name__ == "__main__":
    main()
