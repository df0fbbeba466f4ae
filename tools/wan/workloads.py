"""The loads that a lab offers. Each uses fresh data, and checks every answer."""

import filecmp
import json
import os
import random
import re
import subprocess
import sys
import tempfile
import time
from argparse import Namespace
from collections.abc import Callable
from pathlib import Path
from typing import Any

import usage
from network import Network

Report = dict[str, Any]

# What is kept of the load generator's report.
TOTALS = ["saved_bytes", "filled", "lost_files", "honest_faults"]
LATENCIES = ["receipts", "receipts_to_64_kib", "receipts_near_1_mib", "receipts_near_8_mib", "all_reads", "cold_reads"]


def small(network: Network, options: Namespace) -> Report:
    """5,000 uploads and 20,000 reads a minute, of files that average 16 KiB"""
    return fleet(network, options, f"--seconds={options.seconds}")


def day(network: Network, options: Namespace) -> Report:
    """the same rates with files that average 0.8 MB, in bursts, and twice the uploads for a fifth of the time"""
    return fleet(network, options, f"--seconds={options.seconds} --mean-kib=781 --sigma=2 --burst=8 --surges")


def fill(network: Network, options: Namespace) -> Report:
    """as many files of 2 MiB as the network will take, and no reads"""
    return fleet(network, options, f"--fill-seconds={options.seconds} --waiting-mib=512")


def large(network: Network, _options: Namespace) -> Report:
    """`put` and `get` of one file of 1.6 GB"""
    return put_and_get(network, [1_600_000_000])


def folder(network: Network, _options: Namespace) -> Report:
    """`put` and `get` of 10,000 files that average 16 KiB"""
    return put_and_get(network, [round(random.lognormvariate(9.2, 1)) for _ in range(10_000)])


ALL: dict[str, Callable[[Network, Namespace], Report]] = {it.__name__: it for it in [small, day, fill, large, folder]}


def fleet(network: Network, options: Namespace, arguments: str) -> Report:
    """The costs count until every byte is sealed, and leave out the reading back that follows."""
    argv = [options.fleet, network.layout, "--hurry", *arguments.split()]
    argv += ["--shared-catalogue"] if options.postgres else []
    before = sealed = usage.totals(network)
    pipes: dict[str, Any] = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    report: Report = {}
    with subprocess.Popen(network.lab.command(*argv), env=network.environment(), **pipes) as process:
        try:
            for line in process.stdout or []:
                if line.startswith("reading back"):
                    sealed = usage.totals(network)
                if found := re.match(r"(?:.*, after: )?({.*)", line):
                    report = summary(json.loads(found[1]))
                    line = f"so far: {json.dumps(report)}\n"
                print(line, end="", file=sys.stderr)
            report["ok"] = process.wait() == 0
        finally:
            process.kill()
    if report.get("saved_bytes"):
        report["costs"] = usage.report(network, before, sealed, report["saved_bytes"])
    return report


def summary(report: Report) -> Report:
    """A latency is its p50 and p99 in seconds. One that falls on a request that did not succeed is null."""
    kept = {name: report[name] for name in TOTALS if report.get(name) is not None}
    for name in LATENCIES:
        if report.get(name, {}).get("requests"):
            kept[name] = [report[name][it] and round(report[name][it], 3) for it in ["p50_s", "p99_s"]]
    for outcome in "refused", "failed", "wrong":
        kept[outcome] = report["receipts"][outcome] + report["all_reads"][outcome]
    return kept


def put_and_get(network: Network, sizes: list[int]) -> Report:
    with tempfile.TemporaryDirectory(dir=network.folder) as scratch:
        sent, back, url = Path(scratch, "sent"), Path(scratch, "back"), f"s3://timed/{random.getrandbits(64):x}/"
        sent.mkdir()
        names = [str(number) for number in range(len(sizes))]
        for name, size in zip(names, sizes, strict=True):
            (sent / name).write_bytes(os.urandom(size))

        report: Report = {}
        for verb, source, target in ("put", sent, url), ("get", url, back):
            argv, began = network.lab.command(network.binary, verb, source, target), time.monotonic()
            if subprocess.run(argv, env=network.environment(), cwd=scratch, stdout=subprocess.DEVNULL).returncode:
                return {**report, "ok": False}
            took_s = time.monotonic() - began
            report[verb] = {"mb_s": round(sum(sizes) / 1e6 / took_s, 1), "files_s": round(len(sizes) / took_s, 1)}
        return {**report, "ok": filecmp.cmpfiles(sent, back, names, shallow=False)[0] == names}
