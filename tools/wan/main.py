"""The benchmark of saving a file: a network across regions, on one machine. It needs root.

It runs the named workloads in turn on one network, and prints one JSON object. With none, it keeps
the network up until it is interrupted.
"""

import argparse
import json
import os
import shlex
import signal
import sys
from pathlib import Path

import faults
import pads
import workloads
from network import running


def parse() -> argparse.Namespace:
    listed = "workloads:\n" + "\n".join(f"  {name:8}{it.__doc__}" for name, it in workloads.ALL.items())
    raw = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser("cargo xtask wan", description=__doc__, epilog=listed, formatter_class=raw)
    parser.add_argument("workloads", nargs="*", metavar="WORKLOAD")
    for flag, default, text in [
        ("seconds", 120, "how long each open-loop workload lasts"),
        ("settle", 200, "the most seconds that each workload waits for the nodes to make their stock of pads"),
        ("fault-at", 2, "how many seconds into a workload the first fault comes; a day's surge is from 24 to 36"),
        ("nice", 0, "of each role's scheduling group; lower it if the machine has other work"),
        ("nodes", 16, "how many"),
        ("verifiers", 4, "how many"),
        ("gateways", 1, "how many; the lab is on the first's host, and spreads its requests over all"),
        ("regions", 4, "how many"),
        ("delay-ms", 40.0, "each way between regions"),
        ("near-ms", 0.25, "each way within a region"),
        ("jitter-ms", 0.0, "a random extra of up to this much, each way between regions"),
        ("loss-percent", 0.0, "each way between regions; it turns segmentation offload off, which costs CPU time"),
        ("load", "", "more options for the load generator, as in --load='--uploads=2500 --reads=0'"),
        ("binary", Path("target/release/lanternvault"), "the build to time"),
        ("fleet", Path("target/release/fleet"), "the load generator"),
    ]:
        parser.add_argument(f"--{flag}", type=type(default), default=default, help=f"{text} (default: {default})")
    for flag, text in [
        ("real-seal", "use production's seal, and not an insecure one of one round"),
        ("stock-tcp", "leave out the TCP settings of docs/operations/deploy.md"),
        ("postgres", "put the gateways in one region, with one catalogue in PostgreSQL"),
        ("stages", "have the roles log each batch's stages, and report where the slow ones lost their time"),
        ("keep", "keep the network's folder at the end"),
    ]:
        parser.add_argument(f"--{flag}", action="store_true", help=text)
    parser.add_argument("--dir", help="where to make the network's folder (default: the temporary folder)")
    for flag, form, text in [
        ("cap", "WHO=MBIT", "limit the link of a role, or of a host such as node-3, each way"),
        ("set", "ROLE:KEY=VALUE", "add a top-level line to each configuration of a role"),
    ]:
        parser.add_argument(f"--{flag}", action="append", default=[], metavar=form, help=text)
    text = "each has an equal part of the rest of an open-loop workload, and is mended halfway through it"
    parser.add_argument("--fault", action="append", default=[], choices=faults.ALL, help=text)
    options = parser.parse_intermixed_args()
    if unknown := set(options.workloads) - set(workloads.ALL):
        parser.error(f"there is no workload {unknown.pop()}; choose from {', '.join(workloads.ALL)}")
    if os.geteuid() != 0:
        parser.error("only root can make network namespaces")
    return options


def main() -> None:
    options = parse()
    for number in signal.SIGTERM, signal.SIGINT, signal.SIGHUP:
        signal.signal(number, lambda *_: sys.exit("stopped"))
    if options.stages:
        os.environ["RUST_LOG"] = "info,commonware=warn,stages=debug"
    with running(options) as network:
        if not options.workloads:
            lab = shlex.join(network.lab.command())
            print(f"source {network.layout}/env; export AWS_EC2_METADATA_DISABLED=true LAB='{lab}'", flush=True)
            while True:
                signal.pause()
        reports = {}
        for name in options.workloads:
            pads.until_made(network, options.settle)
            reports[name] = workloads.ALL[name](network, options)
    print(json.dumps(reports))
    sys.exit(not all(report["ok"] for report in reports.values()))


if __name__ == "__main__":
    main()
