#!/usr/bin/env python3
"""Runs every scenario with fresh seeds, side by side on cores of their own, and prints a line for each.

    cargo xtask promises [--out DIR] [--seed N] [SCENARIO ...]

Exit 1 if a promise was broken, and otherwise 2 if a scenario could not be run. Limit its cores with `taskset`.
"""
import argparse, os, random, signal, subprocess, sys, tempfile, time
from collections import namedtuple
from pathlib import Path

HERE = Path(__file__).resolve().parent
# Each run's cores and arguments. A run's seed depends on its place here, so new ones go last.
RUNS = [(3, "soak"), (4, "repair"), (3, "names"), (3, "names --postgres"), (3, "frozen"), (3, "collude"), (3, "gaps"), (3, "gaps --postgres"),
        (3, "mayhem"), (3, "mayhem --postgres"), (3, "cuts"), (3, "cuts --postgres"), (4, "uploads"), (4, "uploads --postgres"), (2, "absence"),
        (4, "masked"), (2, "marking"), (3, "twins"), (3, "twins --postgres --gateways 1"), (3, "chills"), (3, "amnesia"), (3, "amnesia --verifiers 7"),
        (2, "halt"), (2, "halt --postgres"), (3, "buckets"), (3, "buckets --postgres"), (2, "disks"), (2, "disks --postgres"), (2, "term"),
        (2, "renewal"), (3, "handover"), (3, "cache"), (3, "cache --postgres"), (2, "blackout"), (2, "flaps"), (3, "cheat"), (2, "incomplete"),
        (2, "scar"), (2, "races"), (2, "races --postgres"), (3, "safeguards"), (3, "tenants"), (2, "settings"), (2, "reseal"),
        (2, "restore"), (2, "orphans"), (2, "returns"), (2, "index"), (2, "dark"), (3, "narrow"), (2, "bereft"), (3, "hostile"), (2, "eclipses"),
        (4, "production"), (3, "forgers"), (2, "liars"), (2, "snobs"), (2, "leaks"), (2, "botched"), (2, "impostor"), (2, "wages"),
        (2, "replay"), (2, "replay --postgres"), (2, "pruned"), (2, "rollback"), (2, "rollback --postgres"), (2, "relapse"), (2, "fork"), (2, "unwiped"), (2, "blink"),
        (2, "reopen"), (2, "reopen --postgres"),
        (2, "smudges"), (3, "shorthanded"), (3, "shorthanded --postgres"), (3, "clone"), (4, "bulk"),
        (3, "inflight"), (3, "inflight --postgres"), (3, "inflight --verifiers 7"), (2, "relayed"), (2, "signers"), (2, "journals"), (2, "newcomers"),
        (4, "regions"), (2, "ahead"), (2, "folders"), (2, "shards"), (2, "future"), (2, "locks"), (2, "encryption"), (2, "keys"),
        (2, "unconfirmed"), (2, "doubts"), (2, "leeway"), (2, "mute"), (2, "trickle"), (2, "restarts"), (2, "duplicates")]
LIMIT_S = 1800
Job = namedtuple("Job", "cores title argv folder number")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("only", nargs="*", metavar="SCENARIO", help="started in this order; default: all")
    parser.add_argument("--seed", type=int, default=random.randrange(1000, 10 ** 6) * 100, help="of the first run; the others count up")
    parser.add_argument("--out", metavar="DIR", help="for the output of each run, and the history and logs of those that fail")
    args = parser.parse_args()
    if not os.access(os.environ.get("LANTERNVAULT", ""), os.X_OK):
        sys.exit("Set LANTERNVAULT to the path of a release binary.")
    out, todo = Path(args.out or tempfile.mkdtemp(prefix="check-")), []
    for number, (cores, words) in enumerate(RUNS):
        name, seed = words.split()[0], args.seed + number
        if not args.only or name in args.only:
            folder = out / f"{name}-{seed}"
            todo.append(Job(cores, f"{words} --seed {seed}", [HERE / "promises.py", *words.split(), "--seed", str(seed), "--out", folder], folder, number))
    if unknown := set(args.only) - {job.title.split()[0] for job in todo}:
        sys.exit(f"There is no scenario {unknown.pop()}.")
    if args.only:
        todo.sort(key=lambda job: args.only.index(job.title.split()[0]))
    free, running, codes, began = sorted(os.sched_getaffinity(0)), {}, [], time.monotonic()
    print(f"{len(todo)} runs on {len(free)} cores; the output is in {out}", flush=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        while todo or running:
            while job := next((job for job in todo if job.cores <= len(free) or not running), None):
                todo.remove(job)
                job.folder.mkdir(parents=True, exist_ok=True)
                cores, free = free[:job.cores], free[job.cores:]
                # Root gets a network namespace for each run, and anyone else needs a block of ports for each.
                port = int(os.environ.get("BASE_PORT", 22000)) + 100 * job.number * bool(os.geteuid())
                with open(job.folder / "output", "a") as output:
                    child = subprocess.Popen(["taskset", "-c", ",".join(map(str, cores)), sys.executable, *job.argv],
                                             stdout=output, stderr=output, env=os.environ | {"BASE_PORT": str(port)}, start_new_session=True)
                running[child] = job, cores, time.monotonic()
            time.sleep(1)
            for child, (job, cores, started) in list(running.items()):
                if child.poll() is None:
                    if time.monotonic() - started > LIMIT_S:
                        child.terminate()
                    continue
                del running[child]
                free, last = sorted(free + cores), ((job.folder / "output").read_text().splitlines() or [""])[-1]
                codes.append(child.returncode if child.returncode in (0, 1) else 2)
                print(f"{['held', 'BROKEN', 'NOT RUN'][codes[-1]]:8}{job.title:48}{time.monotonic() - started:5.0f} s  {last.split(': ', 1)[-1]}", flush=True)
                histories = list(job.folder.glob("*.jsonl"))
                if not child.returncode and job.title.startswith("names --seed"):
                    todo.insert(0, job._replace(cores=1, title="the checker, on planted wrong answers", argv=[HERE / "history.py", "--tamper", *histories]))
                elif not child.returncode:
                    subprocess.run(["rm", "-r", *histories, *job.folder.glob("*.logs")])
    finally:
        for child in running:
            child.terminate()
        for child in running:
            child.wait()
    print(f"{codes.count(0)} held, {codes.count(1)} broken and {codes.count(2)} not run, in {(time.monotonic() - began) / 60:.0f} minutes")
    sys.exit(1 if 1 in codes else max(codes))


if __name__ == "__main__":
    main()
