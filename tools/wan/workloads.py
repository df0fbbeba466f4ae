"""The loads that a lab offers. Each uses fresh data, and checks every answer."""

import filecmp
import json
import math
import os
import random
import re
import subprocess
import sys
import tempfile
import time
from argparse import Namespace
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import faults
import pads
import stages
import timeline
import usage
from network import Network

Report = dict[str, Any]

# What is kept of the load generator's report.
TOTALS = ["saved_bytes", "filled", "lost_files", "honest_faults"]
LATENCIES = ["receipts", "receipts_to_64_kib", "receipts_near_1_mib", "receipts_near_8_mib", "receipts_larger"]
LATENCIES += ["all_reads", "cold_reads"]
TARGET_S = 0.35
SMALL_BYTES = 64 << 10
# A fault's figures are of the uploads that were due from so long before it until so long after.
AROUND_FAULT_S = 1, 11
DAY = "--mean-kib=781 --sigma=2 --burst=8 --surges"


def small(network: Network, options: Namespace) -> Report:
    """5,000 uploads and 20,000 reads a minute, of files that average 16 KiB"""
    return fleet(network, options, f"--seconds={options.seconds}")


def day(network: Network, options: Namespace) -> Report:
    """the same rates with files that average 0.8 MB, in bursts and surges, the large ones in parts and ranges"""
    return fleet(network, options, f"--seconds={options.seconds} {DAY} --parts")


def whole(network: Network, options: Namespace) -> Report:
    """the same day, with each file in one request"""
    return fleet(network, options, f"--seconds={options.seconds} {DAY}")


def mib1(network: Network, options: Namespace) -> Report:
    """600 uploads a minute of 1 MiB each, and as many reads"""
    return fleet(network, options, f"--seconds={options.seconds} --mean-kib=1024 --sigma=0 --uploads=600 --reads=600")


def mib8(network: Network, options: Namespace) -> Report:
    """120 uploads a minute of 8 MiB each, and as many reads"""
    return fleet(network, options, f"--seconds={options.seconds} --mean-kib=8192 --sigma=0 --uploads=120 --reads=120")


def idle(network: Network, options: Namespace) -> Report:
    """one upload of 16 KiB with curl, after --seconds without any request"""
    environment = network.environment()
    bucket = f"{environment['AWS_ENDPOINT_URL']}/idle-{random.getrandbits(64):x}"
    user = "{AWS_ACCESS_KEY_ID}:{AWS_SECRET_ACCESS_KEY}".format_map(environment)
    curl = ["curl", "-fsS", "-XPUT", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", user, "-w", "%{time_total}"]
    curl += ["--noproxy", "*", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--data-binary", "@-"]
    subprocess.check_output(network.lab.command(*curl, bucket), input=b"")
    time.sleep(options.seconds)
    took = subprocess.check_output(network.lab.command(*curl, f"{bucket}/file"), input=os.urandom(16 << 10))
    return {"receipt_s": float(took), "ok": True}


def fill(network: Network, options: Namespace) -> Report:
    """as many files of 2 MiB as the network will take, and no reads"""
    return fleet(network, options, f"--fill-seconds={options.seconds} --waiting-mib=512")


def large(network: Network, options: Namespace) -> Report:
    """`put` and `get` of one file of 1.6 GB"""
    return put_and_get(network, options, [1_600_000_000], lambda verb: [network.binary, verb])


def folder(network: Network, options: Namespace) -> Report:
    """`put` and `get` of 10,000 files that average 16 KiB"""
    return put_and_get(network, options, small_sizes(10_000), lambda verb: [network.binary, verb])


def cp(network: Network, options: Namespace) -> Report:
    """`aws s3 cp` of one file of 2 GB, there and back, with the `aws` on the PATH and its default settings"""
    make_bucket(network)
    return put_and_get(network, options, [2_000_000_000], lambda _verb: ["aws", "s3", "cp", "--recursive"])


def sync(network: Network, options: Namespace) -> Report:
    """`aws s3 sync` of 1,000 such files, in the same way"""
    make_bucket(network)
    return put_and_get(network, options, small_sizes(1000), lambda _verb: ["aws", "s3", "sync"])


ALL: dict[str, Callable[[Network, Namespace], Report]] = {
    it.__name__: it for it in [small, day, whole, mib1, mib8, idle, fill, large, folder, cp, sync]
}


def make_bucket(network: Network) -> None:
    argv = network.lab.command("aws", "s3", "mb", "s3://timed")
    subprocess.run(argv, env=network.environment(), stdout=subprocess.DEVNULL, check=True)


def small_sizes(count: int) -> list[int]:
    return [round(random.lognormvariate(9.2, 1)) for _ in range(count)]


def fleet(network: Network, options: Namespace, arguments: str) -> Report:
    """The costs count until every byte is sealed, and leave out the reading back that follows."""
    listed, began = network.folder / "receipts.json", time.time()
    argv = [options.fleet, network.layout, f"--receipts={listed}", *arguments.split(), *options.load.split()]
    argv += ["--harmed"] if options.fault else ["--hurry"]
    argv += ["--shared-catalogue"] if options.postgres else []
    before = sealed = usage.totals(network)
    pipes: dict[str, Any] = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    report: Report = {}
    watched: Future[Report] | None = None
    with subprocess.Popen(network.lab.command(*argv), env=network.environment(), **pipes) as process:
        try:
            for line in process.stdout or []:
                if line.startswith("the traffic is running"):
                    began = time.time()
                    if options.stages and not options.fault:
                        watched = ThreadPoolExecutor().submit(timeline.watch, network, options.seconds)
                    if options.fault:
                        time.sleep(options.fault_at)
                        faults.inflict(network, options.fault, each_fault_s(options))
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
        report |= over_time(json.loads(listed.read_text()), options)
        if options.stages:
            report["stages"] = stages.report(network.layout, began)
        if watched:
            report["time"] = watched.result() | timeline.receipts(network.layout, began)
    return report


def each_fault_s(options: Namespace) -> float:
    return float((options.seconds - options.fault_at) / len(options.fault))


def over_time(receipts: list[tuple[float, float | None, int]], options: Namespace) -> Report:
    """How many small receipts missed the target in each second, and the p50, p99 and longest of all around a fault."""
    timed = [(at, took or math.inf, size) for at, took, size in receipts]
    slow = Counter(int(at) for at, took, size in sorted(timed) if took > TARGET_S and size <= SMALL_BYTES)
    report: Report = {"slow_by_second": " ".join(f"{second}:{count}" for second, count in slow.items())}
    for number, fault in enumerate(options.fault):
        struck = options.fault_at + number * each_fault_s(options)
        times = sorted(took for at, took, _ in timed if -AROUND_FAULT_S[0] <= at - struck < AROUND_FAULT_S[1])
        ranked = [times[math.ceil(len(times) * part) - 1] for part in [0.5, 0.99, 1]]
        report.setdefault("faults", []).append([fault, *(round(it, 3) if it < math.inf else None for it in ranked)])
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


def put_and_get(
    network: Network, options: Namespace, sizes: list[int], command: Callable[[str], list[object]]
) -> Report:
    with tempfile.TemporaryDirectory(dir=network.folder) as scratch:
        sent, back, url = Path(scratch, "sent"), Path(scratch, "back"), f"s3://timed/{random.getrandbits(64):x}/"
        sent.mkdir()
        names = [str(number) for number in range(len(sizes))]
        for name, size in zip(names, sizes, strict=True):
            (sent / name).write_bytes(os.urandom(size))

        report: Report = {}
        for verb, source, target in ("put", sent, url), ("get", url, back):
            if verb == "get":
                # Every full segment has then been sealed.
                pads.until_made(network, options.settle)
            argv, began = network.lab.command(*command(verb), source, target), time.monotonic()
            if subprocess.run(argv, env=network.environment(), cwd=scratch, stdout=subprocess.DEVNULL).returncode:
                return {**report, "ok": False}
            took_s = time.monotonic() - began
            report[verb] = {"mb_s": round(sum(sizes) / 1e6 / took_s, 1), "files_s": round(len(sizes) / took_s, 1)}
        return {**report, "ok": filecmp.cmpfiles(sent, back, names, shallow=False)[0] == names}
