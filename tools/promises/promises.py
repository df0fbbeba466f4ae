#!/usr/bin/env python3
"""Black-box tests of Lanternvault's promises: a devnet, clients, harms, a history, and history.py's verdict on it.

    LANTERNVAULT=path/to/lanternvault promises.py SCENARIO [--seed N] [--seconds S] [--gateways G] [--postgres] [--out DIR]

Exit 1 if a promise was broken, and 2 if the scenario could not be run. The figure is the last line. See docs/reference/check.md.
"""
import argparse, base64, contextlib, functools, hashlib, http.client, itertools, json, math, os, random, re, shutil, signal, statistics, subprocess, sys, time, traceback
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

sys.dont_write_bytecode = True
import commands, edges, lanes, protections, recovery, strains, upgrades
from history import Check, content, load, outcome
from network import ANONYMOUS, BASE_PORT, LEDGER, PART, QUICK, Cartel, Front, Lag, Net, Reply, Shelf, between, disk_bytes, each, flip, isolate, kill, narrow_link, now, replace
from network import Replacements, replace_ledger, say, send, start, until, xml
from strains import AFTER_HANDOVER_S

SCENARIOS = {run.__name__: run for run in recovery.SCENARIOS + upgrades.SCENARIOS + strains.SCENARIOS + lanes.SCENARIOS + commands.SCENARIOS + protections.SCENARIOS + edges.SCENARIOS}


def fails_enough(passes):
    """False only if a node that fails 99% of windows would pass this often in under one run of a hundred."""
    return passes and sum(math.comb(len(passes), k) * 0.01 ** k * 0.99 ** (len(passes) - k) for k in range(sum(passes))) <= 0.99


def scenario(run):
    SCENARIOS[run.__name__] = run
    return run


def usual_load(net):
    return net.load((10, net.race, 0.15), (3, net.add, 0.2), (4, net.add_in_parts, 0.5), (1, net.retag, 1), (4, net.look, 0.05))


def gateway_harms(net):
    one = lambda: net.rng.sample(net.gateways, 1)

    def gateway_dies_behind_a_halted_ledger():
        with net.harm("pause", victims := net.rng.sample(net.verifiers, 2)):
            send(victims, signal.SIGSTOP)
            time.sleep(1)
            net.outage("kill", one(), 4)
            time.sleep(net.rng.uniform(0, 6))
            send(victims, signal.SIGCONT)

    harms = [lambda: net.outage("kill", one(), 8), lambda: net.outage("kill", one(), 0), lambda: net.outage("pause", one(), 14),
             lambda: net.outage("stop", one(), 2), lambda: net.outage("kill", net.gateways, 2),
             gateway_dies_behind_a_halted_ledger, net.reset_catalogue, net.roll_back]
    return harms + ([net.crash_postgres, net.crash_postgres, net.roll_back, net.roll_back] if net.postgres else [])


@scenario
def names(net):
    """Overwrites, deletes, copies, conditions and multipart race at the gateways, while every role dies or freezes."""
    net.launch(**QUICK)
    rng, outage = net.rng, net.outage

    def kill_all_and_resume():
        with net.harm("kill all, and resume the devnet", net.processes):
            net.main.kill()
            kill(net.processes)
            net.main.wait()
            net.resume()

    with usual_load(net):
        net.storm([*gateway_harms(net), lambda: outage("kill", rng.sample(net.nodes, 2), 8), lambda: outage("pause", rng.sample(net.nodes, 3), 8),
                   lambda: outage("kill", rng.sample(net.nodes, 6), 40), lambda: outage("kill", rng.sample(net.verifiers, rng.choice([1, 2, 4])), 6),
                   kill_all_and_resume], 300)
    net.settle()


@scenario
def races(net):
    """On `rig`, a save is held in flight while its bucket is deleted, its upload aborted, or its completion sent again."""
    net.launch(nodes=6, regions=3, max_pads=16)
    lost, stayed, vanished, both, twice, trials = [], 0, 0, 0, 0, 3

    @contextlib.contextmanager
    def held():
        """A receipt takes only a tenth of a second, so the ledger is paused to keep a write in flight."""
        with net.harm("pause", net.verifiers[:2]):
            send(net.verifiers[:2], signal.SIGSTOP)
            yield
            time.sleep(0.5)
            send(net.verifiers[:2], signal.SIGCONT)

    with ThreadPoolExecutor() as pool:
        for trial in range(trials):
            net.call("PUT", bucket := f"race-{trial}")
            with held():
                saving = pool.submit(net.put, f"{bucket}/file", net.file(5000))
                time.sleep(0.5)
                removing = pool.submit(net.call, "DELETE", bucket, gateway=net.any_gateway())
            removal, write = removing.result(), saving.result()
            read, head = net.get(write["key"]), net.call("HEAD", bucket).status
            lost += [write] * (outcome(write) == "saved" and read["status"] == 404)
            stayed += removal.status == 204 and head == 200
            net.delete(write["key"])
            again = net.call("PUT", f"{bucket}/next", body=b"x")
            vanished += head == 200 and again.code == "NoSuchBucket"
            say(f"PUT {write['status']} and DeleteBucket {removal.status}; then GET {read['status']} and HeadBucket {head}; "
                f"after a delete of the file, PUT {again.status} {again.code}")
        for trial in range(trials):
            complete, abort = net.upload_parts(f"lab/aborted-{trial}", net.file(5000), net.any_gateway)
            with held():
                completing = pool.submit(complete)
                time.sleep(0.5)
                aborting = pool.submit(abort)
            both += [outcome(aborting.result()), outcome(completing.result())] == ["saved", "saved"]
        for trial in range(trials):
            complete, _ = net.upload_parts(key := f"lab/retried-{trial}", net.file(100_000), net.any_gateway)
            before = net.balance()
            with held():
                complete(timeout=0.3)
                other = pool.submit(net.put, key, net.file(0))
                time.sleep(0.3)
                retry = pool.submit(complete)
            retry.result(), other.result(), time.sleep(2)
            twice += (count := len(net.versions(key)[key])) > 2
            say(f"a completion, a PUT and the completion's retry left {count} versions, and cost {before - net.balance()}")
    net.claim("upload_completes_once", not twice, f"{twice} of {trials} retried completions were saved twice")
    net.claim("aborted_is_never_saved", not both, f"{both} of {trials} uploads were saved though their abort had answered 204")
    net.claim("saved_can_be_read", not lost, f"{len(lost)} of {trials} acknowledged files gave 404, their bucket being deleted as empty")
    net.claim("deleted_bucket_is_gone", not stayed, f"{stayed} of {trials} buckets were still there after DeleteBucket answered 204, "
              f"and {vanished} then vanished with their last file")


@scenario
def disks(net):
    """Nodes' and verifiers' disks come back old, rotten, short or empty. Then a file loses two replicas, and at last all three."""
    net.launch(nodes=10, regions=5, **QUICK)
    rng, verifier = net.rng, net.rng.choice(net.verifiers)
    files = lambda process: sorted(path for folder in LEDGER for path in (process.home / folder).rglob("*") if path.is_file())

    def damage(what, victim, spoil, has_old_votes=False):
        with net.harm(what, [victim], lasting=True):
            victim.kill()
            spoil(victim)
            victim.start()
        if victim.role == "node":
            time.sleep(net.window_s + net.grace_s)
            net.claim("heals", (took := until(net.is_whole, 120)) < math.inf, f"{what}: whole after a window, the grace and {took} s")
            return
        exits = []
        answers = lambda: net.cli("verdicts", "--verifier", victim.id, timeout=3) or not victim.alive() and (exits.append(1), victim.start())[1]
        is_back = lambda: answers() and (not has_old_votes or victim.votes())
        net.claim("verifier_returns", (took := until(is_back, 60, 1)) < math.inf, f"{what}: answers after {took} s and {len(exits)} exits")
        # It is truly back only if the ledger can do without another.
        with net.harm("pause", others := [rng.choice([other for other in net.verifiers if other is not victim])]):
            send(others, signal.SIGSTOP)
            took = until(lambda: outcome(net.put(f"lab/cold/{next(net.ids)}", net.file(99))) == "saved", 60)
            send(others, signal.SIGCONT)
        net.claim("verifier_votes_again", took < math.inf, f"{what}: with another paused, an upload takes {took} s")
        time.sleep(3)

    with net.load((3, net.race, 0.3), (3, net.add, 0.3), (2, net.look, 0.05)):
        time.sleep(15)
        a, b, c = (node for node in net.nodes if node.id in
                   [it["id"] for it in sorted(net.sure_status()["nodes"], key=lambda it: -it["replicas"])[:3]])
        with net.harm("snapshot", [a]):
            old_node, old_verifier = net.snapshot(a.data, [a]), net.snapshot(verifier.home, [verifier])
        time.sleep(25)
        damage("roll back", a, lambda it: replace(it.data, old_node))
        damage("roll back", verifier, lambda it: replace_ledger(it, old_verifier))
        damage("flip bits", b, lambda it: [flip(rng, path, 20) for path in files(it) if path.stat().st_size > 1000])
        damage("roll back, with its votes", verifier,
               lambda it: [replace(it.home / old.name, old) for old in old_verifier.iterdir() if old.is_dir()], has_old_votes=True)
        damage("truncate", c, lambda it: [os.truncate(path, path.stat().st_size // 2 + 1) for path in files(it) if path.stat().st_size > 1000])
        damage("flip bits", verifier, lambda it: [flip(rng, path, 20) for path in files(it) if path.stat().st_size > 1000])
        damage("truncate", verifier, lambda it: [os.truncate(path, path.stat().st_size // 2 + 1) for path in files(it) if path.stat().st_size > 1000])
        damage("wipe", verifier, replace_ledger)
    until(net.is_whole, 120)
    *doomed, survivor = net.holders(write := net.save("lab/cold/last", 100_000))
    with net.harm("destroy two replicas, and restart the third", [*doomed, survivor], lasting=True):
        kill([*doomed, survivor, *net.gateways])
        start([survivor, *net.gateways])
    until(lambda: all(net.get(write["key"], gateway=number)["status"] == 200 for number in range(len(net.gateways))), 30)
    net.read_everything()
    is_emptied = lambda dead: all(it["replicas"] == 0 for it in net.sure_status()["nodes"] if it["id"] in [node.id for node in dead])
    net.claim("repairs", (took := until(lambda: is_emptied(doomed), 240, 1)) < math.inf, f"two dead nodes hold nothing after {took} s more")
    with net.harm("destroy the third", [survivor], lasting=True):
        survivor.kill()
    until(lambda: is_emptied([survivor]), 240, 1)
    net.settle()
    living = [node for node in net.nodes if node.alive()]
    with net.harm("rot in nearly every segment of every node", living, lasting=True):
        kill(living)
        for shelf in (shelf for node in living for shelf in node.data.glob("shelf-*")):
            flip(rng, shelf, 2 * shelf.stat().st_size // net.profile["segment_bytes"])
        start(living)
    time.sleep(2)
    reads = each(lambda old: net.get(old["key"], old["version"], timeout=15), rng.sample(net.saved, 96), 48)
    net.note(f"with rot everywhere, reads gave {Counter((read['status'], 'cut' if read['cut'] else 'whole') for read in reads)}")


@scenario
def amnesia(net):
    """Verifiers come back with old or empty disks, up to all but f+1 at once, and must catch up. If all do, they must wait for their data."""
    net.launch(**QUICK)
    rng, most, copies = net.rng, len(net.verifiers) // 3 * 2, defaultdict(list)
    saves = lambda: outcome(net.put(f"lab/cold/{next(net.ids)}", net.file(99), timeout=10)) == "saved"

    def keep_copies():
        for verifier in net.verifiers:
            copies[verifier].append(net.snapshot(verifier.home, [verifier]))

    def is_back(what, victims, has_old_votes=False):
        """They are truly back only if the ledger can do without f others. One that exits is started again, as its service would be."""
        exits = []

        def answers(victim):
            if not victim.alive():
                exits.append(victim.name), victim.start()
            return net.cli("verdicts", "--verifier", victim.id, timeout=3) is not None and (not has_old_votes or victim.votes())

        took = until(lambda: all([answers(victim) for victim in victims]), 90, 1)
        net.claim("verifier_returns", took < math.inf, f"{what}: all answer after {took} s; exits: {exits}")
        rest = [verifier for verifier in net.verifiers if verifier not in victims] or net.verifiers
        with net.harm("pause", others := rng.sample(rest, most // 2)):
            send(others, signal.SIGSTOP)
            took = until(saves, 60)
            send(others, signal.SIGCONT)
        net.claim("verifier_votes_again", took < math.inf, f"{what}: with others paused, an upload takes {took} s")
        time.sleep(3)
        keep_copies()

    def forget(what, count, others_too=False, folders=LEDGER):
        victims = rng.sample(net.verifiers, count)
        with net.harm(what, victims):
            kill(net.verifiers if others_too else victims)
            for victim in victims:
                copy = rng.choice([*copies[victim][-3:], *[None] * (folders == LEDGER)])
                replace_ledger(victim, copy, folders)
            # The others come back later, so the forgetful are first alone with each other.
            start(victims)
            time.sleep(rng.choice([0, 8]))
            start(net.verifiers)
        is_back(what, victims, "secrets" in folders)

    def all_forget():
        with net.harm("every disk is old or empty for a while", net.verifiers):
            kill(net.verifiers)
            true, old = [net.snapshot(verifier.home, []) for verifier in net.verifiers], rng.choice([None, -1, 0])
            for verifier in net.verifiers:
                replace_ledger(verifier, None if old is None else copies[verifier][old])
            start(net.verifiers)
            time.sleep(20)
            kill(net.verifiers)
            for verifier, copy in zip(net.verifiers, true):
                replace_ledger(verifier, copy)
            start(net.verifiers)
        is_back("the true disks are brought back", net.verifiers)

    with net.load((4, net.race, 0.3), (3, net.add, 0.3), (2, net.look, 0.05)):
        time.sleep(5)
        keep_copies()
        net.storm([lambda: forget("an old or empty disk", 1), lambda: forget("old or empty disks", most),
                   lambda: forget("old or empty disks, as the others restart", most, others_too=True), all_forget,
                   lambda: forget("an old disk, with its votes", 1, folders=("data", "secrets"))], 240)
    twice = sum(verifier.metric("verifier_double_votes") for verifier in net.verifiers)
    twice += sum((verifier.home / "log").read_text().count("voted twice") for verifier in net.verifiers)
    net.claim("nobody_votes_twice", not twice, f"{twice:.0f} double votes were seen")
    net.settle()


@scenario
def scar(net):
    """A sector loses two replicas, and the third has one flipped bit. Are the files in its other segments made safe again?"""
    last_survivor(net, lambda shelf, sector: flip(net.rng, shelf.path, 1, shelf.replicas[sector][0]))


@scenario
def index(net):
    """The same, but the bit is in the survivor's record of one segment, and no sealed byte is touched."""
    last_survivor(net, lambda shelf, sector: flip(net.rng, shelf.table, 1, net.rng.choice(shelf.records[sector]) + net.rng.randrange(Shelf.RECORD)))


def last_survivor(net, spoil):
    net.launch(**QUICK)
    net.fill(600, lambda: 60_000, 32)
    net.until_sealed()
    sectors = defaultdict(list)
    for write, (_, replicas) in zip(net.saved, each(net.receipt, net.saved, 4)):
        if len(replicas) == 3:
            sectors[int(replicas[0]["sector"])].append(write)
    sector, files = max(sectors.items(), key=lambda item: len(item[1]))
    readable = lambda: sum(read["status"] == 200 for read in each(lambda old: net.get(old["key"]), files, 100))
    *doomed, survivor = net.holders(files[0])
    with net.harm("destroy two replicas, and flip a bit in the third", [*doomed, survivor], lasting=True):
        kill([*doomed, survivor])
        spoil(Shelf(net, survivor), sector)
        survivor.start()
    took, status, before = until(lambda: not net.is_whole(), 30) + until(net.is_whole, net.args.seconds or 150), net.sure_status(), readable()
    net.note(f"whole after {took} s; {status['under_replicated']} under-replicated, repairs {status['repairs']}, warnings {status['warnings']}")
    with net.harm("destroy the third", [survivor], lasting=True):
        survivor.kill()
    time.sleep(5)
    after = readable()
    net.claim("sound_segments_are_rebuilt", after == before, f"one bit cost {len(files) - before} of the sector's {len(files)} files, "
              f"and {before - after} more were left on one node, and lost with it")


@scenario
def halt(net):
    """Two of four verifiers freeze for minutes, and then three. What can a lab still read?"""
    net.launch(**QUICK | dict(deadline_ms=500, window_slots=20))
    net.fill(120, lambda: net.rng.choice([3000, 50_000, 400_000]))
    old, frozen, phase_s = list(net.saved), net.rng.sample(net.verifiers, 3), (net.args.seconds or 200) / 8
    receipt, holders = net.receipt(old[0])[0], net.holders(old[0])

    def phase(name, promised=True, seconds=phase_s):
        reads, lists = [], []
        with net.load((4, lambda: reads.append(net.get(random.choice(old)["key"], gateway=net.any_gateway())), 0.1),
                      (1, lambda: lists.append(net.list("lab/") is not None), 1)):
            time.sleep(seconds)
        good = sum(read["status"] == 200 for read in reads)
        direct = net.cli("get", receipt, net.dir / f"direct-{next(net.ids)}") is not None
        figure = (f"{name}: {good} of {len(reads)} reads (slowest {max(read['t1'] - read['t0'] for read in reads):.1f} s), "
                  f"{sum(lists)} of {len(lists)} listings, `get RECEIPT` {'works' if direct else 'fails'}")
        net.claim("halted_ledger_stops_no_read", good == len(reads) and direct, figure) if promised else net.note(figure)

    def restart(victims):
        with net.harm("restart", victims):
            kill(victims)
            start(victims)
            time.sleep(10)

    with net.harm("pause", frozen[:2]), net.load((2, net.add, 1)):
        send(frozen[:2], signal.SIGSTOP)
        phase("two verifiers frozen", seconds=4 * phase_s)
        with net.harm("kill", holders[:2]):
            kill(holders[:2])
            phase("and two nodes dead")
            start(holders[:2])
        restart(net.gateways)
        phase("and the gateway restarted")
        restart(net.gateways)
        phase("and the gateway restarted again")
        send(frozen, signal.SIGCONT)
        took = until(lambda: outcome(net.put(f"lab/cold/{next(net.ids)}", net.file(99))) == "saved", 120)
        net.claim("resumes", took < math.inf, f"an upload is saved {took} s after the thaw")
    time.sleep(10)
    with net.harm("pause", frozen):
        send(frozen, signal.SIGSTOP)
        time.sleep(8)
        phase("three verifiers frozen, every node well", promised=False)
        send(frozen, signal.SIGCONT)
    net.settle(rebuild=False)


@scenario
def repair(net):
    """On `rig`, a sixth of the nodes is destroyed under light load. docs/design/protocol.md states the time."""
    rate = json.loads(subprocess.check_output([net.binary, "calibrate", "--profile", "rig", "--json"]))["seal_mb_s_per_core"]
    # More nodes on four cores would each take so little at a time that filling them would be very slow.
    net.launch(nodes=6, regions=6, max_pads=16)
    net.fill(12, lambda: 8 << 20, 4)
    net.until_sealed()

    def idle_s():
        rows = [row.split() for row in Path("/proc/stat").read_text().splitlines()]
        return sum(int(row[4]) + int(row[5]) for row in rows if row[0] in [f"cpu{n}" for n in os.sched_getaffinity(0)]) / 100

    with net.load((1, net.add, 8), (2, net.look, 0.2)):
        before = idle_s()
        time.sleep(25)
        spare, held = rate * (idle_s() - before) / 25, Counter()
        for node in net.sure_status()["nodes"]:
            held[node["region"]] += node["segments"] * net.profile["segment_bytes"] / 1e6
        region, lost = held.most_common(1)[0]
        doomed = [node for node in net.nodes if node.region == region]
        with net.harm("destroy", doomed, lasting=True):
            kill(doomed)
        stated, t0 = (net.profile["repair_after"] + 1) * net.window_s + 2 * lost / spare, now()
        marked = until(lambda: not net.is_whole(), 60)
        net.claim("marked_in_time", marked <= net.window_s + net.grace_s, f"the loss shows after {marked} s")
        until(lambda: net.is_whole() and not any(it["replicas"] for it in net.sure_status()["nodes"] if it["region"] == region), 3 * stated, 1)
        net.claim("rebuilt_in_time", now() - t0 <= stated,
                  f"{lost:.0f} MB rebuilt in {now() - t0:.0f} s; {stated:.0f} s are stated, at a spare {spare:.1f} MB/s")
    net.settle(rebuild=False)


@scenario
def cheat(net):
    """Six of twelve shipped nodes are one replica short, on disks that they cannot heal. The other six must pass."""
    net.launch(nodes=12, regions=12, **QUICK | dict(slot_ms=250, window_slots=20, repair_after=16, sector_segments=8, append_ticks=120))
    for turn in range(10):
        net.fill(6, lambda: 2 << 20, 2) if turn < 3 else net.fill(2, lambda: 1000, 1)
        kill(net.gateways)  # Its successor closes its sectors, which leaves some short.
        start(net.gateways)
        until(net.is_ready, 60)
    net.until_sealed()
    time.sleep(2 * net.window_s)
    shelves = sorted(((Shelf(net, node), node) for node in net.nodes), key=lambda it: -len(it[0].replicas))[:6]

    def one_replica(replicas, turn):
        return list(replicas.values())[turn % len(replicas)]

    def scattered(replicas, turn):
        holes, share = [], 0
        for done, blocks in enumerate(sorted(replicas.values(), key=len), 1):
            count = max(0, math.ceil((done / len(replicas) - share) * len(blocks) - 1e-9))
            holes, share = holes + blocks[:count], share + count / len(blocks)
        return holes

    def mean_bytes_from_the_longest(replicas, turn):
        longest = [blocks for blocks in replicas.values() if len(blocks) == max(map(len, replicas.values()))]
        return [block for row in zip(*longest) for block in row][:math.ceil(statistics.mean(map(len, replicas.values())))]

    cheaters, counted = list(zip(shelves, itertools.cycle([one_replica, scattered, mean_bytes_from_the_longest]))), defaultdict(list)
    say("replicas' lengths:", *([len(blocks) // shelf.blocks for blocks in shelf.replicas.values()] for shelf, _ in shelves))
    with net.harm("cheat", [node for _, node in shelves], lasting=True):
        for shelf, _ in shelves:
            shelf.freeze()
        end = now() + (net.args.seconds or 400)
        # The holes move before 16 faults would have a replica repaired away. The windows in which they move do not count.
        for turn in itertools.takewhile(lambda _: now() < end, itertools.count()):
            for (shelf, _), way in cheaters:
                shelf.punch(way(shelf.replicas, turn))
            first = net.window() + 1
            until(lambda: net.window() >= first + 12, 30 * net.window_s, 0.5)
            held = {it["id"]: it["replicas"] for it in net.sure_status()["nodes"]}
            for (shelf, node), way in cheaters:
                # One whose replicas have been repaired away is no longer short.
                counted[way] += [(window, node.id) for window in range(first, first + 12) if held[node.id] == len(shelf.replicas)]
            if all(held[node.id] != len(shelf.replicas) for shelf, node in shelves):
                break
        net.note(f"replicas at first and at last: {[(len(shelf.replicas), held[node.id]) for shelf, node in shelves]}")
        for shelf, _ in shelves:
            shelf.punch([])
    net.next_window()
    passed = {(line["window"], line["node"]): line["passed"] for line in net.cli("verdicts")}
    for way, names in counted.items():
        verdicts = [passed[name] for name in names]
        figure = f"{way.__name__} failed {verdicts.count(False)} of {len(verdicts)} windows"
        net.note(figure) if way is mean_bytes_from_the_longest else net.claim("cheaters_fail", fails_enough(verdicts), figure)
    net.hear_verdicts()


@scenario
def collude(net):
    """One node is a replica short. It and six more of the eight all fall silent in any slot that asks for what it lacks."""
    net.launch(**QUICK | dict(deadline_ms=500, window_slots=20, repair_after=16, sector_segments=8, append_ticks=120))
    net.fill(24, lambda: 4 << 20, 2)
    net.until_sealed()
    shelf, cheater = max(((Shelf(net, node), node) for node in net.nodes), key=lambda it: len(it[0].replicas))
    members = [cheater, *[node for node in net.nodes if node is not cheater][:6]]
    cartel, holes, share = Cartel(net, members), [], 0
    for blocks in sorted(shelf.replicas.values(), key=len, reverse=True):
        if share < 1:
            holes, share = holes + blocks[:shelf.blocks], share + shelf.blocks / len(blocks)

    def passes(windows):
        first = net.next_window()
        until(lambda: net.window() >= first + windows, 6 * windows * net.window_s, 1)
        return [line["passed"] for line in net.cli("verdicts", "--from", first) if line["node"] == cheater.id][:windows]

    with net.harm("cheat", members, lasting=True):
        shelf.freeze()
        shelf.punch(holes)
        net.note(f"{len(holes) // shelf.blocks} segments are zeroed, which is {share:.2f} of a replica; it has {len(shelf.replicas)}")
        alone = passes(3)
        net.claim("cheaters_fail", fails_enough(alone), f"alone, it failed {alone.count(False)} of {len(alone)} windows")
        with cartel.cover_for(cheater):
            t0, covered = now(), passes(round((net.args.seconds or 300) / net.window_s / 1.4))
        assert cartel.vetoes, "the cartel never fell silent"
        net.note(f"{cartel.vetoes} slots were vetoed in {now() - t0:.0f} s")
        others = [line["passed"] for line in net.cli("verdicts", "--from", net.window() - len(covered)) if line["node"] != cheater.id]
        net.note(f"the other nodes failed {others.count(False)} of {len(others)} windows")
        net.claim("colluders_fail", fails_enough(covered), f"a node that is a replica short passed {sum(covered)} of {len(covered)} windows")


@scenario
def blackout(net):
    """Files lose all their replicas: behind a halted ledger, during a gateway's rebuild, and with most nodes. What is a lab told?"""
    net.launch(**QUICK | dict(sector_segments=2))
    (folder := net.dir / "files").mkdir()
    for number in range(40):
        (folder / str(number)).write_bytes(content(number, 200_000))
    net.cli("put", folder, "s3://audited/")
    readable = lambda: each(lambda number: net.call("GET", f"audited/{number}", {}, {"cache-control": "no-cache"}).status, range(40), 40).count(200)

    def audit(trouble):
        left, status, report = readable(), net.sure_status(), net.cli("audit", "s3://audited", "--out", net.dir / "audit")
        skipped = sum(line.get("skipped", 0) for line in net.cli("put", folder, "s3://audited/", timeout=20) or [])
        net.claim("audit_shows_loss", left == 40 or not report,
                  f"{trouble}: {40 - left} of 40 files cannot be read, audit exits {'0 with none unsound' if report else 'non-zero'}, "
                  f"`put` skips {skipped} as kept, status has {status['under_replicated']} under-replicated and "
                  f"{sum(it['present'] for it in status['nodes'])} nodes present")

    sound = until(lambda: net.cli("audit", "s3://audited", "--out", net.dir / "audit"), 2 * net.window_s + net.grace_s + 3, 1)
    net.claim("audit_passes_sound_files", sound < math.inf, f"after {sound} s")
    net.cli("receipt", "s3://audited/0", "--out", net.dir / "receipt")
    off = [node for node in net.nodes if node.id in [it["node"] for it in net.cli("verify", net.dir / "receipt")[0]["replicas"][:3]]]
    with net.harm("pause two verifiers, and kill three nodes", off):
        send(net.verifiers[:2], signal.SIGSTOP)
        time.sleep(2)
        kill(off)
        time.sleep(2 * (net.window_s + net.grace_s))
        audit("two verifiers frozen, three nodes off")
        send(net.verifiers, signal.SIGCONT)
        time.sleep(5)
        before = readable()
        audit("three nodes off")
        net.reset_catalogue()
        until(net.is_ready, 45)
        net.note(f"with three nodes off {before} of 40 files can be read, and 45 s after the gateway has lost its disk {readable()}")
        start(off)
    until(lambda: net.is_ready() and net.is_whole(), 120)
    with net.harm("destroy", net.nodes[1:], lasting=True):
        kill(net.nodes[1:])
        for node in net.nodes[1:]:
            replace(node.data)
    time.sleep(4 * (net.window_s + net.grace_s))
    audit("seven of eight nodes destroyed")


@scenario
def marking(net):
    """With `rig`'s slots, new replicas are zeroed: in turn as they are masked, and once sealed. "Lost data shows within a window and the grace"."""
    net.launch(nodes=12, regions=12, **QUICK | dict(window_slots=20, sector_segments=1))
    net.fill(8, lambda: 2 << 20, 2)
    delays, end = defaultdict(list), now() + (net.args.seconds or 300)
    for form in itertools.takewhile(lambda _: now() < end, itertools.cycle(["masked", "sealed"])):
        until(lambda: net.is_whole() and net.is_sealed(), 120)
        net.next_window()
        zeroed, size = {}, 250_000 if form == "sealed" else 20_000
        receipts = [net.receipt(write, sealed=form == "sealed")[1] for write in net.fill(8, lambda: size)]
        sectors = {replica["sector"]: {it["node"] for it in receipt if it["sector"] == replica["sector"]} for receipt in receipts for replica in receipt}
        for sector, holders in sectors.items():
            for node in [node for node in net.nodes if node.id in holders and node.id not in zeroed][:2]:
                # Every sector keeps a sound replica.
                if form == "masked" and any(others <= {node.id, *zeroed} for others in sectors.values()):
                    continue
                with net.harm(f"zero a new {form} replica", [node], lasting=True):
                    if form == "sealed":
                        Shelf(net, node).zero(int(sector))
                    for path in net.masked_files(node) if form == "masked" else []:
                        with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
                            file.write(bytes(path.stat().st_size))
                zeroed[node.id] = now()
        give_up = now() + 2 * net.window_s + net.grace_s
        while zeroed and now() < give_up:
            asked = now()
            delays[form] += [round(asked - zeroed.pop(it["id"]), 1) for it in net.sure_status()["nodes"] if it["faulty_replicas"] and it["id"] in zeroed]
            time.sleep(0.2)
        net.note(f"{len(zeroed)} were never marked, as if scrubbed and healed first; the {form} delays so far are {sorted(delays[form])}")
    for form, seen in delays.items():
        late = [delay for delay in seen if delay > net.window_s + net.grace_s + 0.5]
        net.claim("marked_in_time", seen and not late, f"{len(late)} of {len(seen)} {form} losses showed after more than "
                  f"{net.window_s + net.grace_s} s, the slowest after {max(seen, default=0)} s")
    net.settle(rebuild=False)


@scenario
def term(net):
    """Terms of ten short windows end. Some files are renewed, and some of those are hidden by versions that are not."""
    net.launch(**QUICK | dict(slot_ms=500, term_windows=10, open_windows=2, sector_segments=1, append_ticks=30))
    net.claim("renewal_is_off", net.call("PUT", "lab", {"renewal": "off"}).status in (200, 204), "so that terms can end")
    first = net.window()
    put = lambda name, size=50_000: net.put(f"lab/{name}", net.file(size))
    ends = lambda write: min(it["statement"]["ends"] for it in json.loads(net.receipt(write)[0].read_text())["certificates"])
    plain, ledger, large, gateway, overwritten, deleted = (put(name, size) for name, size in
        dict(plain=200_000, ledger=50_000, large=900_000, gateway=50_000, overwritten=50_000, deleted=50_000).items())
    last, far, newer = ends(plain), first + 40, put("overwritten")
    net.claim("term_is_whole", last >= first + 10, f"saved in window {first} or so, and kept until {last}")
    for write in ledger, large, overwritten, deleted:
        net.claim("renews", net.cli("renew", net.receipt(write)[0], "--until", far), f"{write['key']} until {far}")
    net.delete("lab/deleted")
    until(lambda: net.window() >= last - 2, 200)
    copied = net.window(), net.copy("lab/copied", plain)
    net.claim("renews", net.cli("renew", "s3://lab/gateway"), "lab/gateway, by the gateway")
    # For each key: what it must give, and until which window. It may never give anything else.
    owed = {"plain": (plain, last), "ledger": (ledger, far), "large": (large, far), "gateway": (gateway, copied[0] + 10),
            "copied": (copied[1], copied[0] + 10), "overwritten": (newer, ends(newer)), "deleted": ({"id": None}, -1)}
    wrong, last_read = Counter(), {}

    def watch(final):
        while net.window() <= final:
            reads, window = {name: net.get(f"lab/{name}") for name in owed}, net.window()
            for name, read in reads.items():
                write, kept = owed[name]
                wrong[f"{name} gave {read['status']} in its term"] += read["status"] != 200 and window <= kept
                wrong[f"{name} gave a hidden version"] += read["status"] == 200 and read["id"] != write["id"]
                last_read.update({name: window} if read["status"] == 200 else {})
            time.sleep(0.3)

    watch(far - 8)
    listed, balance = net.list("lab/"), net.balance()
    net.reset_catalogue()
    net.claim("rebuilds", (took := until(net.is_ready, 60)) < math.inf, f"an empty gateway is ready after {took} s")
    net.claim("rebuilt_names", net.list("lab/") == listed, f"{sorted(listed)}, and then {sorted(net.list('lab/') or [])}")
    net.claim("rebuilt_balance", net.balance() == balance, f"the lab's credit rose by {net.balance() - balance} when the gateway lost its disk")
    watch(far + 3)
    net.claim("kept_for_the_term", not +wrong, f"{dict(+wrong)}; last read in windows {last_read}")
    net.claim("ends", net.list("lab/") == {}, f"after every term the bucket lists {net.list('lab/')}")
    kill(net.gateways)  # A gateway saves its buckets' entries again for as long as it runs.
    took = until(lambda: net.sure_status()["sectors"] == 0, 30 * net.window_s, 1)
    time.sleep(3 * net.window_s)
    left = sum(disk_bytes(node.data) - disk_bytes(node.data / "pads-1") - disk_bytes(node.data / "spare-pads-1") for node in net.nodes)
    net.claim("frees", took < math.inf and left < len(net.nodes) * net.profile["segment_bytes"], f"no sector after {took} s more; {left} bytes on the nodes, apart from pads")
    net.reset_catalogue()
    start(net.gateways)
    until(net.is_ready, 60)
    net.note(f"after another rebuild the empty bucket, whose entries ended while no gateway ran, answers {net.call('HEAD', 'lab').status}")


@scenario
def soak(net):
    """Steady load and no faults. Terms are three minutes, so memory, descriptors and disks should all level off."""
    net.launch(**QUICK | dict(term_windows=18, open_windows=3))
    net.claim("renewal_is_off", net.call("PUT", "lab", {"renewal": "off"}).status in (200, 204), "so that terms can end")
    # With the default, a verifier's files would grow for longer than the run. Blocks are deleted only behind a backup.
    for verifier in net.verifiers:
        verifier.configure(keep_blocks=2048)
    net.outage("stop", net.verifiers, 0)
    until(net.is_ready, 60)
    samples, failed = defaultdict(list), Counter()

    def write():
        key = f"lab/hot/{random.randrange(200)}" if random.random() < 0.3 else f"lab/cold/{next(net.ids)}"
        failed["write", net.put(key, net.file(min(int(random.lognormvariate(9, 1.2)), 1 << 20)), gateway=net.any_gateway())["status"]] += 1

    def read():
        if net.saved and now() - (old := random.choice(net.saved[-500:]))["t0"] < 120:
            failed["read", net.get(old["key"], old["version"], must=True, gateway=net.any_gateway())["status"]] += 1

    def sample():
        for role, processes in ("node", net.nodes), ("verifier", net.verifiers), ("gateway", net.gateways):
            statuses = [Path(f"/proc/{process.pid}/status").read_text() for process in processes]
            of = lambda field: [int(re.search(field + r":\s+(\d+)", status)[1]) for status in statuses]
            figures = {"RSS MB": [kib / 1000 for kib in of("VmRSS")], "threads": of("Threads"),
                       "descriptors": [len(os.listdir(f"/proc/{process.pid}/fd")) for process in processes],
                       "disk MB": [sum(disk_bytes(path) for folder in LEDGER if (path := process.home / folder).exists()) / 1e6 for process in processes],
                       "log MB": [(process.home / "log").stat().st_size / 1e6 for process in processes]}
            for name, values in figures.items():
                samples[role, name].append(statistics.mean(values))
            net.record("sample", now(), role=role, **figures)

    with net.load((16, write, 0.3), (4, read, 0.08), (1, lambda: net.list("lab/hot/"), 10), (1, sample, 15), (1, net.back_up_ledger, 30)):
        time.sleep(net.args.seconds or 1200)
    for (role, name), values in samples.items():
        fifths = [round(statistics.mean(values[n * len(values) // 5:(n + 1) * len(values) // 5]), 1) for n in range(5)]
        figure = f"{role} {name}, by fifths of the run: {fifths}"
        net.note(figure) if name == "log MB" else net.claim("levels_off", fifths[4] <= 1.25 * fifths[2] + 10, figure)
    net.claim("serves", all(status == 200 for _, status in failed), str(dict(failed)))


@scenario
def cuts(net):
    """The same races while links are cut, one way or both, between any roles. Only three nodes are ever cut off themselves."""
    net.launch(cuts=True, **QUICK)
    rng, nodes, verifiers, gateways, everyone = net.rng, net.nodes, net.verifiers, net.gateways, net.processes
    fragile, rest = rng.sample(nodes, 3), lambda side: [process for process in everyone if process not in side]

    def cut(what, links, seconds=15, victims=(), silent=(), how=None, **more):
        how = how or rng.choice(["drop", "drop", "reject with tcp reset"])
        with net.harm(f"cut {what} ({how.split()[-1]})", victims, **more):
            net.wires.cut(links, how)
            with net.silence(silent):
                time.sleep(rng.uniform(2, seconds))
            net.wires.cut([])

    def off(side, seconds=15, **more):
        links = between(side, rest(side))
        way, links = rng.choice([("off", links), ("off", links), ("the way out of", links[::2]), ("the way into", links[1::2])])
        cut(f"{way} {' '.join(process.name for process in side)}", links, seconds, **more)

    def halves():
        side = [*rng.sample(verifiers, 2), *rng.sample(nodes, 4), gateways[0]]
        cut("the network in half", between(side, rest(side)), victims=nodes, blameless=True)

    def node_off():
        side = rng.sample(fragile, rng.choice([1, 2]))
        off(side, 40, victims=side, silent=side)

    def verifiers_in_half():
        order = rng.sample(verifiers, 4)
        cut("the verifiers in half", between(order[:2], order[2:]))

    one = lambda processes: rng.sample(processes, 1)
    harms = [halves, node_off, verifiers_in_half, lambda: off(one(verifiers)), lambda: off(one(gateways), 25), lambda: off(one(verifiers) + one(gateways), 25),
             lambda: cut("one link between verifiers", between(*([it] for it in rng.sample(verifiers, 2)))),
             lambda: cut("a gateway from the verifiers", between(one(gateways), verifiers), 25),
             lambda: cut("a gateway from two nodes", between(one(gateways), rng.sample(nodes, 2))),
             lambda: cut("the gateways from the nodes", between(gateways, nodes)),
             lambda: cut("the nodes from each other", between(nodes, nodes)),
             lambda: cut("each node from some verifier", [link for node in nodes for link in between([node], one(verifiers))], 25),
             lambda: cut("the verifiers from the nodes", between(verifiers, nodes), 40, victims=nodes, blameless=True),
             lambda: cut("a third of the gateways' packets", between(gateways, everyone), how="numgen random mod 3 == 0 drop")]
    if net.postgres:
        harms += [lambda: cut("a gateway from PostgreSQL", between(one(gateways), [net.postgres]), 20)] * 2
        harms += [lambda: cut("the answers of PostgreSQL", [(net.postgres, gateway) for gateway in gateways], 20)]
    with usual_load(net):
        net.storm(harms, 300)
    net.settle()


@scenario
def flaps(net):
    """The links between all verifiers and all nodes fail again and again, for about a deadline. That may cost pay, but no collateral."""
    net.launch(cuts=True, **QUICK)
    net.fill(12, lambda: 1 << 20, 4)
    with net.load((2, net.race, 0.5), (1, net.add, 0.5), (1, net.look, 0.1)):
        with net.harm("cut the verifiers from the nodes, again and again", net.nodes, blameless=True):
            end = now() + (net.args.seconds or 150)
            while now() < end:
                net.wires.cut(between(net.verifiers, net.nodes), net.rng.choice(["drop", "reject with tcp reset"]))
                time.sleep(net.rng.uniform(0.5, 2))
                net.wires.cut([])
                time.sleep(net.rng.uniform(1, 3))
            time.sleep(5)
    repairs = net.sure_status()["repairs"]["done"]
    net.claim("outage_starts_no_repair", not repairs, f"{repairs} replicas were repaired")
    net.settle(rebuild=False)


@scenario
def mayhem(net):
    """Gateways, nodes, verifiers and links are harmed at the same time."""
    net.launch(cuts=True, **QUICK)
    fragile, verifier = net.rng.sample(net.nodes, 5), net.rng.choice(net.verifiers)
    some, copies = lambda processes, *counts: net.rng.sample(processes, net.rng.choice(counts)), defaultdict(list)

    def old_disk(victim):
        with net.harm("an old or empty disk", [victim], lasting=True):
            victim.kill()
            copies[victim].append(net.snapshot(victim.home, []))
            replace_ledger(victim, net.rng.choice([None, *copies[victim][-3:-1]]))
            victim.start()

    def cut(what, links):
        with net.harm(f"cut {what}", []):
            net.wires.cut(links)
            time.sleep(net.rng.uniform(2, 15))
            net.wires.cut([])

    rest = lambda: time.sleep(10)
    gateways = [harm for harm in gateway_harms(net) if harm.__name__ != "gateway_dies_behind_a_halted_ledger"]
    nodes = [lambda: net.outage("kill", some(fragile, 1, 3, 5), 20), lambda: net.outage("pause", some(fragile, 1, 3), 20),
             lambda: old_disk(net.rng.choice(fragile[:2])), rest]
    verifiers = [lambda: net.outage("kill", some(net.verifiers, 1, 1, 2, 4), 6), lambda: net.outage("pause", some(net.verifiers, 1, 2), 8),
                 lambda: old_disk(verifier), lambda: cut("one verifier from the others", between(some(net.verifiers, 1), net.verifiers)), rest,
                 lambda: cut("a gateway from some nodes and verifiers", between(some(net.gateways, 1), some(net.nodes + net.verifiers, 2, 6)))]
    with usual_load(net):
        net.storm(gateways, 300, nodes, verifiers)
    net.settle()


@scenario
def gaps(net):
    """The gateways lose their catalogue while nodes are off. No answer may be stale."""
    net.launch(**QUICK)

    def behind_dead_nodes(*harms):
        with net.harm("kill", victims := net.rng.sample(net.nodes, 4)):
            kill(victims)
            for harm in harms:
                harm()
                until(net.is_ready, 40)
                time.sleep(net.rng.uniform(2, 10))
            start(victims)
        time.sleep(net.rng.choice([0, 18]))

    def go_back():
        copy = net.snapshot_catalogue()
        time.sleep(6)
        behind_dead_nodes(lambda: net.reset_catalogue(copy))

    restart = lambda: net.outage("kill", net.gateways, 0)
    with usual_load(net):
        time.sleep(10)
        net.storm([go_back, go_back, lambda: behind_dead_nodes(net.reset_catalogue), lambda: behind_dead_nodes(restart),
                   lambda: behind_dead_nodes(net.reset_catalogue, net.roll_back), lambda: behind_dead_nodes(net.reset_catalogue, restart), net.roll_back], 300)
    took = until(lambda: net.call("HEAD", "lab").status == 200, 120, 1)
    net.claim("merges", took < math.inf, f"the catalogue is complete after {took} s")
    net.settle()


@scenario
def absence(net):
    """With saves in flight, a lone gateway is paused or hears no verifier, until the ledger has forgotten them. Its clients wait for their answers."""
    net.launch(nodes=6, regions=3, cuts=True, **QUICK | dict(slot_ms=200, append_ticks=60))
    rng, hot = net.rng, lambda: random.choice([net.hot_key(), f"lab/cold/{next(net.ids)}"])

    def away(how, seconds, then_nodes_die):
        with net.harm(f"{how} for {seconds} s", net.gateways):
            # The ledger is held for a moment, so that appends wait at the verifiers.
            send(held := rng.sample(net.verifiers, 2), signal.SIGSTOP)
            time.sleep(0.5)
            send(net.gateways, signal.SIGSTOP) if how == "pause" else net.wires.cut(between(net.gateways, net.verifiers))
            time.sleep(rng.choice([0, 6]))
            send(held, signal.SIGCONT)
            time.sleep(seconds)
            # With too few nodes, a batch that is sent again can only be refused.
            with net.harm("kill", victims := rng.sample(net.nodes, 4 * then_nodes_die)):
                kill(victims)
                send(net.gateways, signal.SIGCONT)
                net.wires.cut([])
                time.sleep(20 * then_nodes_die)
                start(victims)

    write = lambda: net.put(hot(), net.file(random.choice([100, 5000, 5000, 400_000])), timeout=400)
    with net.load((6, write, 0.4), (1, lambda: net.delete(net.hot_key(), timeout=400), 0.5), (1, net.look, 0.2)):
        net.storm([functools.partial(away, how, seconds, dies) for how in ("pause", "cut off") for seconds in (3, 12) for dies in (False, True)], 150)
        until(net.is_ready, 60)
        time.sleep(5)
        # The ledger keeps a transaction's outcome for 600 slots after its expiry.
        away(rng.choice(["pause", "cut off"]), 150, True)
        until(net.is_ready, 60)
    net.settle()


@scenario
def uploads(net):
    """Multipart uploads, large and small, are aborted and completed again while gateways die and catalogues go back. Then each is priced."""
    net.launch(**QUICK | dict(segment_bytes=1 << 20))
    large = lambda: net.add_in_parts([2 * PART + 1, 4 * PART + 999])
    with net.load((10, lambda: net.add_in_parts([1000, 20_000, 300_000]), 0.3), (1, large, 5), (1, net.race, 0.5), (2, net.look, 0.1)):
        net.storm(gateway_harms(net), 200)
    until(net.is_ready, 120)
    time.sleep(12)

    def finish(step):
        """Sends a request again until it gets a plain answer."""
        for _ in range(60):
            if outcome(last := step(timeout=60)) == "saved" or last["status"] in (400, 404):
                break
            time.sleep(1)
        return last

    def priced(what, after_part=lambda number: None, before_completion=lambda complete: None, afterwards=lambda: None):
        size, numbers = 5 * PART + 999, itertools.count(1)
        before, price = net.balance(), net.quote(size)["price"]
        upload = net.upload_parts(f"lab/cold/{next(net.ids)}", net.file(size), net.any_gateway, between=lambda: after_part(next(numbers)))
        assert upload, f"{what}: the parts could not be sent"
        before_completion(upload[0])
        first = finish(upload[0])
        afterwards()
        again, abort = finish(upload[0]), finish(upload[1])
        until(lambda: before - net.balance() == price, 30, 1)
        net.claim("upload_costs_its_quote", outcome(first) == "saved" and before - net.balance() == price,
                  f"{what}: completed with {first['status']}, again with {again['status']}, aborted with {abort['status']}; "
                  f"it cost {before - net.balance()}, and {price} was quoted")

    def restart(seconds=0):
        time.sleep(seconds)
        net.outage("kill", net.gateways, 0)
        until(net.is_ready, 60)

    def keep(seconds=0):
        time.sleep(seconds)
        copies.append(net.snapshot_catalogue())

    def go_back(seconds=0):
        time.sleep(seconds)
        net.reset_catalogue(copies[-1])
        until(net.is_ready, 60)

    copies = []
    priced("with no fault")
    priced("with a kill after an early part", after_part=lambda number: number in (4, 5) and restart(net.rng.uniform(0, 0.5)))
    priced("with a kill in its completion", before_completion=lambda complete: (complete(timeout=0.1), restart(net.rng.uniform(0, 0.5))))
    priced("with a catalogue from before its parts were saved", after_part=lambda number: number == 6 and keep(), before_completion=lambda _: go_back(3))
    priced("with a catalogue from before its completion", before_completion=lambda _: keep(), afterwards=go_back)
    priced("with an empty catalogue afterwards", afterwards=lambda: (net.reset_catalogue(), until(net.is_ready, 120)))
    for first_number in 1, 9000:
        complete, abort = net.upload_parts(f"lab/cold/{next(net.ids)}", net.file(20_000), net.any_gateway, first_number)
        keep(3), finish(abort), go_back()
        net.note(f"an upload of part {first_number} is aborted, the catalogue goes back, and its completion gets {finish(complete)['status']}")
    net.settle()


@scenario
def buckets(net):
    """Buckets are filled, emptied by many clients at once, and deleted straight away: first in peace, and then while gateways are harmed."""
    net.launch(**QUICK)
    idle, counts = [], Counter()

    def cycle():
        if not idle:
            net.buckets.append(name := f"bucket-{next(net.ids)}")
            idle.append(name)
        with contextlib.suppress(IndexError):
            # A bucket with an unanswered request is left alone from then on, since that might land at any time.
            if run(bucket := idle.pop()):
                idle.append(bucket)

    def run(bucket):
        at = lambda: dict(gateway=net.any_gateway(), timeout=20)
        if (made := net.call("PUT", bucket, **at())).status != 200:
            return made.status in (0, 503)
        keys = [f"{bucket}/{random.choice(['', 'a/', 'é '])}{random.randrange(40)}" for _ in range(random.choice([1, 8, 60]))]
        writes = each(lambda key: net.put(key, net.file(random.choice([0, 100, 5000])), **at()), keys, 32)
        if (listed := net.list(f"{bucket}/", random.choice([7, 1000]), **at())) is None:
            return False
        # Each key is deleted once or twice, alone or in a batch.
        doomed = [*listed, *random.sample(list(listed), len(listed) // 4)]
        random.shuffle(doomed)
        size = random.choice([1, 1, 5, 1000])
        delete = lambda some: [net.delete(some[0], **at())] if size == 1 else net.delete_all(dict.fromkeys(some), **at())
        deletes = sum(each(delete, [doomed[first:first + size] for first in range(0, len(doomed), size)], 48), [])
        if any(outcome(write) == "unknown" for write in writes + deletes):
            return False
        if any(outcome(write) != "saved" for write in deletes):
            return True
        removal = net.call("DELETE", bucket, **at())
        counts[removal.status] += 1
        if removal.status not in (0, None, 503):
            net.claim("empty_bucket_is_deleted", removal.status == 204, f"{bucket} at {now()}: {removal.status} {removal.code}", quiet=True)
        if removal.status == 204 and (head := net.call("HEAD", bucket, **at()).status) in (200, 404):
            net.claim("deleted_bucket_is_gone", head == 404, f"{bucket} at {now()}: {head}", quiet=True)
        return removal.status is not None

    with net.load((4, cycle, 0.2)):
        time.sleep((net.args.seconds or 120) / 2)
        net.note(f"in peace, DeleteBucket gave {dict(counts)}")
        net.storm(gateway_harms(net), 120)
    net.note(f"in all, DeleteBucket gave {dict(counts)}")
    until(net.is_ready, 120)
    time.sleep(12)
    net.claim("buckets_are_made_again", set(each(lambda bucket: net.call("PUT", bucket).status, net.buckets, 16)) == {200}, f"{len(net.buckets)} of them")
    net.settle()


@scenario
def cache(net):
    """A small read cache serves scans and ranges of files that are being overwritten, copied and deleted at both gateways."""
    net.launch(flags=["--read-cache-mib", 8], **QUICK | dict(window_slots=40))
    keys, hits = [f"lab/scan/{number:03}" for number in range(100)], Counter()

    def change():
        key, dice, how = random.choice(keys), random.random(), dict(gateway=net.any_gateway(), timeout=15)
        if dice < 0.1:
            net.delete(key, **how)
        elif dice < 0.3 and net.saved:
            net.copy(key, random.choice(net.saved), **how)
        else:
            net.put(key, net.file(random.choice([1, 1024, 5000, 5000, 70_000, 70_000, 300_000, 1_200_000])), **how)
        net.get(key, cached=True, gateway=net.any_gateway(), timeout=15)

    def scan():
        gateway = net.any_gateway()
        for key in keys[random.randrange(len(keys)):][:40]:
            net.get(key, cached=True, gateway=gateway, timeout=15)

    def slices():
        if net.saved and (old := random.choice(net.saved[-20:]))["size"]:
            for _ in range(8):
                first = random.choice([0, random.randrange(old["size"]), random.randrange(old["size"]) & ~1023])
                net.get(old["key"], old["version"], (first, first + random.choice([0, 1023, 1024, 70_000, 500_000])), cached=True, gateway=net.any_gateway(), timeout=15)

    def count():
        with contextlib.suppress(OSError, http.client.HTTPException):
            hits.update({gateway.pid: gateway.metric("read_cache_hits_total") - hits[gateway.pid] for gateway in net.gateways})

    with net.load((4, change, 0.15), (3, scan, 0.2), (1, slices, 0.1), (1, count, 2)):
        net.storm([*gateway_harms(net), lambda: net.outage("kill", net.rng.sample(net.nodes, 2), 8)], 150)
    assert hits.total(), "the cache served nothing"
    net.note(f"the cache had {hits.total():.0f} hits")
    net.settle()
    net.get((write := net.saved[0])["key"], write["version"], cached=True)
    with net.harm("kill", net.nodes, lasting=True):
        kill(net.nodes)
        read = net.get(write["key"], write["version"])
        net.claim("no_cache_asks_the_nodes", read["status"] != 200, f"with every node dead, a read that forbids the cache gets {read['status']}")


class Twins(Replacements):
    """Two gateways have one key and a catalogue each, so only one may serve. Each has clients of its own."""

    def __init__(self, net, **changes):
        net.launch(cuts=True, **QUICK | changes)
        super().__init__(net)
        first = net.gateways[0]
        assert len(net.gateways) == 1, "this takes one gateway, and adds the other"
        net.gateways.append(net.add_process(first, "gateway-twin", port := next(self.ports), postgres=None, shared_dir=None))
        net.endpoints.append(f"http://127.0.0.1:{port}")
        with net.harm("give it a genesis of its own, through which no news can reach it", [first]):
            first.kill()
            first.configure(network_file=shutil.copy(net.dir / "net/network.json", first.home))
            first.start()
        net.is_ready = lambda: any(map(self.serves, net.gateways))

    def serves(self, gateway):
        return self.net.call("GET", "_ready", gateway=self.net.gateways.index(gateway), timeout=2).status == 200

    def in_turn(self):
        """The one that serves, and the other."""
        self.net.claim("one_serves", (took := until(self.net.is_ready, 90)) < math.inf, f"after {took} s", quiet=True)
        time.sleep(self.net.rng.uniform(3, 8))
        return sorted(self.net.gateways, key=self.serves, reverse=True)

    def load(self):
        net = self.net
        at = lambda gateway, step: lambda: (setattr(net.pinned, "gateway", gateway), step())
        return net.load(*((count, at(gateway, step), pause) for gateway in (0, 1)
                          for count, step, pause in ((4, net.race, 0.2), (1, net.add, 0.3), (4, net.look, 0.1))))

    def cut_off(self, *side):
        """The nodes stay in reach of both sides."""
        self.net.wires.cut(between(side, [process for process in self.net.verifiers + self.net.gateways if process not in side]))

    def until_served(self, gateway, seconds=90):
        took = until(lambda: self.serves(gateway), seconds, 0.5)
        self.net.claim("successor_takes_over", took < math.inf, f"{gateway.name} serves after {took} s")
        time.sleep(self.net.rng.uniform(4, 8))

    def settle(self):
        net, dead = self.net, [process.name for process in self.net.processes if not process.alive()]
        net.claim("keeps_running", not dead, f"dead: {dead}")
        time.sleep(15)
        net.gateways.pop().kill()
        net.settle()


@scenario
def twins(net):
    """Two gateways have one key and a catalogue each. The one in service is cut off or paused, also while verifiers are replaced."""
    pair, rng = Twins(net), net.rng

    def paused(holder, other):
        with net.harm("pause", [holder]):
            holder.send(signal.SIGSTOP)
            pair.until_served(other)
            holder.send(signal.SIGCONT)

    def cut_off(holder, other):
        with net.harm("cut off", side := [holder, rng.choice(net.verifiers)]):
            pair.cut_off(*side)
            pair.until_served(other)
            net.wires.cut([])

    def replaced(holder, other):
        """The old gateway is left with f+1 of the verifiers that it knows: one that was replaced, and then one more."""
        (old, second), new = rng.sample(net.verifiers, 2), pair.newcomer()
        with net.harm("cut off, and replace the verifier", side := rng.choice([[holder, old], [holder, old], [old], [holder]])):
            pair.cut_off(*side)
            with pair.replacing(old, new):
                pass
            time.sleep(rng.choice([0, 0, 3]))
            pair.cut_off(holder, old, second)
            pair.until_served(other, AFTER_HANDOVER_S)
            time.sleep(5)
            net.wires.cut([])
        pair.retire(old)

    with pair.load():
        end, todo = now() + (net.args.seconds or 240), []
        while now() < end:
            todo = todo or [*rng.sample([paused, cut_off, replaced], 3), replaced]
            todo.pop()(*pair.in_turn())
    pair.settle()


@scenario
def handover(net):
    """The same, but the second verifier is 0.1 s away, and is cut off as the others finish the handover, so that it never hears of it."""
    pair = Twins(net, window_slots=90)

    def attempt():
        """The second verifier hears first if it happens to lead that block. And the two agree only if both are cut off in one window."""
        old, second, witness, _ = net.rng.sample(net.verifiers, 4)
        new, lag, (holder, other) = pair.newcomer(), Lag(net, second, 0.1), pair.in_turn()
        logs = {process: open(process.home / "log") for process in (witness, second)}
        has_heard = lambda process: "a new committee" in logs[process].read()
        has_heard(witness), has_heard(second)
        window = net.window()
        with net.harm("replace the first verifier, and cut off", [old, second, holder]):
            pair.cut_off(old)
            with pair.replacing(old, new):
                assert until(lambda: has_heard(witness), 90, 0.002) < math.inf, "no handover was logged"
                lag.silent_until = math.inf
                pair.cut_off(holder, old, second)
            in_one_window = net.window() == window
            pair.until_served(other, AFTER_HANDOVER_S)
            time.sleep((net.args.seconds or 10) * (missed := not has_heard(second)))
            net.note(f"the second verifier {'did not hear' if missed else 'heard'} of the handover, in {'the same' if in_one_window else 'a later'} window")
            net.wires.nft("flush chain ip wires turn")
            net.wires.cut([])
            net.outage("kill", [second], 0)
        pair.retire(old)
        return missed and in_one_window

    with pair.load():
        assert any(attempt() for _ in range(8)), "no handover was missed in the same window"
    pair.settle()


def freeze_everything(net, seconds):
    """The verifiers stop first and go on last, so no node is ever still while a verifier runs. Hence no node is excused."""
    others = [process for process in net.processes if process.role != "verifier"]
    with net.harm(f"freeze every process for {seconds} s", []):
        send(net.verifiers + others, signal.SIGSTOP)
        time.sleep(seconds)
        send(others + net.verifiers, signal.SIGCONT)
    took = until(lambda: outcome(net.put(f"lab/cold/{next(net.ids)}", net.file(99))) == "saved", 120)
    net.claim("resumes", took < math.inf, f"an upload is saved {took} s after the thaw")


@scenario
def frozen(net):
    """On `rig`, under light load, every process is frozen for 100 s and thawed, twice. No node may be faulted for that."""
    net.launch(nodes=6, regions=3, max_pads=16)
    with net.load((2, net.add, 0.3), (1, net.race, 1), (2, net.look, 0.2)):
        net.next_window()
        for _ in range(2):
            time.sleep(net.rng.uniform(5, net.window_s))
            freeze_everything(net, net.args.seconds or 100)
        time.sleep(10)
    net.settle(rebuild=False)
    net.next_window()
    net.hear_verdicts()


@scenario
def chills(net):
    """The same on quick seals and under full load, for 100 s once and for shorter times often."""
    net.launch(**QUICK | dict(deadline_ms=500))
    with usual_load(net):
        time.sleep(15)
        for seconds in net.rng.sample(times := [100, 35, 12, 12, 7, 7, 4, 4, 2, 2, 1, 1, 0.6, 0.6], len(times)):
            time.sleep(net.rng.uniform(2, 10))
            freeze_everything(net, seconds)
    net.settle(rebuild=False)


@scenario
def masked(net):
    """Any role is harmed while bytes are masked, and two nodes lose data. Once all is sealed, every replica alone must give every file."""
    net.launch(nodes=6, regions=6, cuts=True, **QUICK | dict(rounds=12, window_slots=20))
    rng, fragile, copies = net.rng, net.rng.sample(net.nodes, 2), {}

    def spoil(what, victims, how):
        """The victim is running or dead meanwhile."""
        with net.harm(what, [victim := rng.choice(victims)], lasting=True):
            if rng.random() < 0.6 or "disk" in what:
                victim.kill()
            how(victim)
            victim.start()

    def each_file(paths, how):
        for path in paths:
            with contextlib.suppress(FileNotFoundError):
                how(path)

    def old_disk(victim):
        victim.start()
        time.sleep(3)
        copies[victim] = rng.choice([copies.get(victim), None]) or net.snapshot(victim.data, [victim])
        time.sleep(rng.uniform(1, 8))
        victim.kill()
        replace(victim.data, copies[victim])

    def cut_off():
        with net.harm("cut off", side := rng.sample(net.nodes, 1)):
            net.wires.cut(between(side, net.processes))
            time.sleep(rng.uniform(1, 25))
            net.wires.cut([])

    pads, rot = lambda node: sorted(node.data.glob("pads-1/pad-*")), lambda path: flip(rng, path, 3)
    harms = [lambda: spoil("delete masked batches", fragile, lambda it: each_file(net.masked_files(it), Path.unlink)),
             lambda: spoil("rot masked batches", fragile, lambda it: each_file(net.masked_files(it), rot)),
             lambda: spoil("an old disk", fragile, old_disk), lambda: spoil("an empty disk", fragile, lambda it: replace(it.data)),
             lambda: spoil("delete pads", net.nodes, lambda it: each_file(pads(it), Path.unlink)),
             lambda: spoil("rot pads", net.nodes, lambda it: each_file(pads(it), rot)),
             lambda: net.outage("kill", rng.sample(net.nodes, 2), 25), lambda: net.outage("kill", net.nodes, 1),
             lambda: net.outage("pause", rng.sample(net.nodes, 2), 15), lambda: net.outage("kill", net.processes, 3),
             lambda: net.outage("kill", rng.sample(net.verifiers, 2), 8), lambda: net.outage("kill", net.gateways, 3), net.reset_catalogue, cut_off]
    with net.load((2, net.race, 0.7), (2, net.add, 0.5), (1, lambda: net.add_in_parts([1000, 300_000]), 1), (2, net.look, 0.1)):
        net.storm(harms, 200)
    files = net.settle()
    # Lost data must have shown by now, and so must have been mended once all is whole again.
    time.sleep(net.window_s + net.grace_s)
    is_calm = lambda status: not (status["under_replicated"] or status["masked_bytes"] or any(status["repairs"][name] for name in ("queued", "running")))
    net.claim("converges", (took := until(lambda: is_calm(net.sure_status()), 240, 1)) < math.inf, f"sealed, whole and with no repairs after {took} s")
    net.hear_verdicts()
    net.read_from_each_replica(files)


@scenario
def incomplete(net):
    """A gateway gets an old disk, and then an empty one, while the three nodes that have its latest writes are off."""
    net.launch(**QUICK)
    for turn, is_old in enumerate([True, False]):
        keys = [f"lab/hot/{turn}-{name}" for name in ("overwritten", "deleted", "new")]
        olds = [net.save(key, 1000) for key in keys[:2]]
        copy = net.snapshot_catalogue()
        # The writes are repeated, in new sectors, until the old versions keep a replica on another node.
        for _ in range(10):
            net.outage("kill", net.gateways, 0)
            until(net.is_ready, 60)
            holders = net.holders(net.save(keys[0], 1000))
            if all(set(net.holders(old)) != set(holders) for old in olds):
                break
        net.delete(keys[1]), net.save(keys[2], 1000)
        with net.harm("kill", holders):
            kill(holders)
            net.reset_catalogue(copy if is_old else None)
            with net.load((3, lambda: net.get(random.choice(keys), timeout=5), 0.5), (1, lambda: net.list("lab/hot/", timeout=5), 1)):
                # That outlasts the lease, and the time for which a repair waits.
                time.sleep(net.args.seconds or net.profile["repair_after"] * net.window_s + net.grace_s + 30)
            start(holders)
        took = until(lambda: net.get(keys[2])["status"] == 200, 120, 1)
        net.claim("merges", took < math.inf, f"the catalogue is complete {took} s after the nodes are back")
        until(net.is_whole, 120)
    net.settle()


@scenario
def renewal(net):
    """Files outlive three terms of 80 s, by the gateway's own renewals, while it is killed and loses its disk."""
    net.launch(**QUICK | dict(slot_ms=500, term_windows=16, open_windows=2, sector_segments=2, append_ticks=30))
    sizes = dict(small=100, plain=50_000, large=900_000, overwritten=20_000)
    net.save("lab/overwritten", 9000), net.save("lab/deleted", 9000), net.delete("lab/deleted")
    first, kept = net.window(), {name: net.save(f"lab/{name}", size)["id"] for name, size in sizes.items()} | {"deleted": None}
    price, balance, wrong, right = net.quote(*sizes.values())["price"], net.balance(), Counter(), Counter()

    def watch():
        for name, id in kept.items():
            if (read := net.get(f"lab/{name}", gateway=net.any_gateway(), timeout=15))["status"] in (200, 404):
                (right if read["id"] == id else wrong)[f"{name} gave {read['status']}"] += 1

    with net.load((1, watch, 0.5)):
        rest = lambda: time.sleep(8)
        net.storm([lambda: net.outage("kill", net.gateways, 2), lambda: net.outage("kill", net.gateways, 0), net.roll_back, net.reset_catalogue, rest, rest], 240)
        until(net.is_ready, 60)
        time.sleep(3 * net.window_s)
    for name in kept:
        read = net.get(f"lab/{name}", must=bool(kept[name]))
        wrong[f"{name} gave {read['status']} at the end"] += read["id"] != kept[name]
    net.claim("renewed_files_stay", not +wrong, f"{right.total()} right answers; wrong ones: {dict(+wrong)}")
    # Each renewal buys half a term for half the price, once a quarter of a term is left.
    spent, terms = balance - net.balance(), (net.window() - first) / 16
    most = math.floor((terms - 0.75) * 2 + 1)
    net.claim("renewals_are_charged_once", most - 2 <= round(2 * spent / price) <= most,
              f"after {terms:.2f} terms, {2 * spent / price:.2f} renewals have been charged, and at most {most} were due")


@scenario
def safeguards(net):
    """Among the usual races and harms, clients send unknown operations, false checksums and conditions, odd names, and one part thrice at once."""
    net.launch(**QUICK)
    at = lambda: dict(gateway=net.any_gateway(), timeout=15)
    false = lambda name: base64.b64encode(hashlib.new(name, b"other").digest()).decode()
    long_ago = "Mon, 01 Jan 2001 00:00:00 GMT"
    unknown = [("PUT", {name: ""}) for name in ("encryption", "renameObject", "append", "retention", "legal-hold", "notYetInvented")]
    unknown += [("DELETE", {name: ""}) for name in ("retention", "acl", "encryption", "notYetInvented")]
    unknown += [("PUT", {"partNumber": 2}), ("PUT", {"uploadId": "1f"})]
    checksums = [{f"x-amz-checksum-{name}": false(name)} for name in ("md5", "sha1", "sha256", "sha512")]
    checksums += [{f"x-amz-checksum-{name}": base64.b64encode(bytes(size)).decode()}
                  for name, size in dict(crc32=4, crc32c=4, crc64nvme=8, xxhash64=8, xxhash3=8, xxhash128=16).items()]

    def new_file(suffix=""):
        write = net.put(f"lab/cold/{next(net.ids)}{suffix}", net.file(3000), **at())
        return outcome(write) == "saved" and write

    def unsafe():
        if not (write := new_file(random.choice(["", "", "\r", "\r\n", "\t", "<&>", " "]))):
            return
        etag = f'"{hashlib.md5(content(write["seed"], write["size"])).hexdigest()}"'
        conditions = [{"if-unmodified-since": long_ago}, {"if-none-match": f'"other", {etag}'}, {"if-none-match": etag}, {"if-match": '"a", "b"'}]
        for promise, method, query, headers in [
                ("unknown_operations_are_refused", *random.choice(unknown), {}),
                ("false_checksums_are_refused", "PUT", {}, random.choice(checksums)),
                ("false_checksums_are_refused", "PUT", random.choice(checksums), {}),
                ("false_conditions_are_refused", random.choice(["PUT", "DELETE"]), {}, random.choice(conditions))]:
            net.forbidden(promise, f"{method} {query} {headers}", method, write["key"], query, headers, b"corrupted" * (method == "PUT"), **at())
        net.get(write["key"], **at())

    def resume():
        key = net.hot_key()
        if (etag := net.get(key, span=(0, 49), cached=True, **at())["etag"]):
            time.sleep(random.uniform(0, 2))
            rest = net.call("GET", key, {}, {"range": "bytes=50-", "if-range": etag}, **at())
            if rest.status == 206:
                net.claim("resumed_reads_are_of_one_version", rest.headers["etag"] == etag, f"{key}: {etag}, and then {rest.headers['etag']}", quiet=True)

    def one_part_thrice():
        key, files = f"lab/cold/{next(net.ids)}", [net.file(1000), net.file(1000)]
        begun, made = now(), net.call("POST", key, {"uploads": ""}, {"x-amz-meta-id": files[0]["id"]}, **at())
        if made.status != 200 or made.cut:
            return
        query, bodies = {"uploadId": xml(made.body).findtext("UploadId")}, [content(file["seed"], file["size"]) for file in files]
        sent = each(lambda body: net.call("PUT", key, query | {"partNumber": 1}, {}, body, **at()).status, [*bodies, bodies[0]])
        if sent == [200] * 3 and (listed := net.call("GET", key, query, **at())).status == 200 and not listed.cut:
            etag = xml(listed.body).findtext("Part/ETag") or ""
            file = files[hashlib.md5(bodies[1]).hexdigest() in etag] | {"id": files[0]["id"]}
            body = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
            net.write("complete", key, file, "POST", query, body=body.encode(), more={"begun": begun}, **at())

    with net.load((4, net.race, 0.2), (3, unsafe, 0.2), (2, resume, 0.1), (2, one_part_thrice, 0.2), (1, net.look, 0.1)):
        time.sleep(15)
        net.storm(gateway_harms(net), 75)
    net.settle()


@scenario
def tenants(net):
    """A neighbour with the same names, keys with limits, revoked keys and a lab without credit all try what they may not, while gateways die."""
    net.launch(**QUICK)
    at = lambda signer=None: dict(gateway=net.any_gateway(), timeout=15, signer=signer)
    neighbour = net.new_key("add", "neighbour", "--credits", net.quote(1 << 30)["price"])
    reader, writer, elsewhere = (net.new_key("issue-key", "lab", *limits) for limits in (["--read-only"], ["--write-only"], ["--bucket", "elsewhere"]))
    made = [net.call("PUT", "lab", **at(neighbour)).status, net.call("PUT", "elsewhere").status]
    net.fill(8, lambda: 3000)
    first = net.saved[0]["key"]
    granted = made + [net.call("GET", first, **at(reader)).status, net.call("PUT", "elsewhere/a", body=b"a", **at(writer)).status,
                      net.call("GET", "elsewhere/a", **at(elsewhere)).status]
    net.claim("keys_do_what_they_may", set(granted) == {200}, str(granted))

    def trespass():
        old = random.choice([write for write in net.saved[-200:] if "/cold/" in write["key"]] or net.saved[:1])
        key, version = old["key"], {"versionId": old["version"]}
        reads = [("GET", key), ("HEAD", key), ("GET", key, version), ("GET", key, {"receipt": ""}), ("GET", key, {"tagging": ""})]
        copy = ("PUT", f"elsewhere/{next(net.ids)}", {}, {"x-amz-copy-source": first})
        changes = [("PUT", key, {}, {}, b"forged"), ("DELETE", key), ("DELETE", key, {"tagging": ""}), ("PUT", "lab", {"renewal": "off"}),
                   ("PUT", "lab", {"acl": ""}, {"x-amz-acl": "public-read"}), ("GET", "", {"access-log": ""})]
        listings = [("GET", "lab", {"list-type": 2}), ("GET", "lab", {"versions": ""})]
        for who, signer, requests in [("a neighbour", neighbour, reads + [("PUT", "lab/copy", *copy[2:])]), ("a reader", reader, changes + [copy]),
                                      ("a writer", writer, reads + listings + changes + [copy]), ("a stranger", ANONYMOUS, reads + listings + changes),
                                      ("another bucket's key", elsewhere, reads + listings + changes + [copy])]:
            request = random.choice(requests)
            net.forbidden("limits_hold", f"{who}: {request[:4]}", *request, **at(signer))
        net.get(key, gateway=net.any_gateway(), timeout=15)

    def be_a_neighbour():
        """Its writes are not recorded, so the lab must never see one."""
        key = net.hot_key()
        net.call(*random.choice([("PUT", key, {}, {}, b"the neighbour's"), ("DELETE", key)]), **at(neighbour))
        if (read := net.call("GET", net.hot_key(), **at(neighbour))).status == 200 and not read.cut:
            net.claim("tenants_are_apart", read.body == b"the neighbour's", f"the neighbour read {len(read.body)} bytes", quiet=True)

    def revoke():
        """The key is revoked between a request's headers and its body."""
        signer, write = net.new_key("issue-key", "lab"), net.put(f"lab/cold/{next(net.ids)}", net.file(100), **at())
        if outcome(write) == "saved":
            batch = f"<Delete><Object><Key>{write['key'].split('/', 1)[1]}</Key></Object></Delete>".encode()
            request = random.choice([("PUT", write["key"], {}, {}, b"forged"), ("POST", "lab", {"delete": ""}, {}, batch)])

            @functools.cache
            def revoking():
                time.sleep(0.5)
                subprocess.run([net.binary, "gateway", "tenant", "revoke-key", signer[0]], env=net.env, check=True, capture_output=True)

            net.forbidden("revoked_keys_change_nothing", f"{request[0]} in flight", *request, before_body=revoking, **at(signer))
            revoking()  # The request may not have got as far as its body.
            net.forbidden("revoked_keys_read_nothing", "GET", "GET", write["key"], **at(signer))
            net.get(write["key"], gateway=net.any_gateway(), timeout=15)

    one = lambda: net.rng.sample(net.gateways, 1)
    with net.load((3, net.race, 0.3), (1, net.add, 0.3), (1, net.look, 0.1), (2, trespass, 0.1), (2, be_a_neighbour, 0.2), (1, revoke, 0.5)):
        net.storm([lambda: net.outage("kill", one(), 4), lambda: net.outage("pause", one(), 8), net.roll_back, net.reset_catalogue], 60)
    until(net.is_ready, 120)

    poor = net.new_key("add", "poor", "--credits", credit := net.quote(6 * PART)["price"])
    ask = lambda *request: next(filter(lambda reply: reply.status != 503 or time.sleep(1), (net.call(*request, signer=poor, timeout=120) for _ in range(60))))
    ask("PUT", "lab")
    query, parts = {"uploadId": xml(ask("POST", "lab/large", {"uploads": ""}).body).findtext("UploadId")}, ""
    for number in range(1, 11):
        if (last := ask("PUT", "lab/large", query | {"partNumber": number}, {}, content(number, PART))).status != 200:
            break
        parts += f"<Part><PartNumber>{number}</PartNumber><ETag>{last.headers['etag']}</ETag></Part>"
        time.sleep(1)
    else:
        last = ask("POST", "lab/large", query, {}, f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode())
    ask("DELETE", "lab/large", query)
    left = lambda: net.quote(signer=poor)["balance"]
    time.sleep(10), until(lambda: left() == credit, 30, 1)
    net.claim("a_refusal_costs_nothing", last.code == "AccountProblem" and left() == credit, f"after {last.status} {last.code}, {left()} of {credit} credits are left")

    secrets = [net.env["AWS_SECRET_ACCESS_KEY"].encode(), neighbour[1].encode(), b"the neighbour's"]
    secrets += [content(write["seed"], write["size"])[:32] for write in net.saved[:8]]
    seen = []
    for path in [*(path for process in net.nodes + net.verifiers for folder in LEDGER for path in (process.home / folder).rglob("*")), *(it.home / "log" for it in net.processes)]:
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            data = path.read_bytes()
            seen += [path.name] * any(secret in data for secret in secrets)
    net.claim("only_ciphertext_leaves_the_gateway", not seen, f"plaintext or an S3 secret is in {seen}")
    net.settle()


@scenario
def settings(net):
    """A change to a bucket gets no answer behind a halted ledger, and the lab asks for the opposite. What was answered must hold, and survive a rebuild."""
    net.launch(**QUICK)
    acl = lambda bucket, value: ("PUT", bucket, {"acl": ""}, {"x-amz-acl": value})
    cases = {}
    for trial in range(3):
        closed, renewed, made = (f"{name}-{trial}" for name in ("closed", "renewed", "made"))
        assert {net.call("PUT", name).status for name in (closed, renewed, made, f"{closed}/file")} == {200}, "the buckets could not be made"
        # For each bucket: the first request, its opposite, and whether the opposite holds.
        new = {closed: (acl(closed, "public-read"), acl(closed, "private"),
                        lambda bucket: net.call("GET", f"{bucket}/file", signer=ANONYMOUS, gateway=net.any_gateway()).status == 403),
               renewed: (("PUT", renewed, {"renewal": "off"}), ("PUT", renewed, {"renewal": "on"}),
                         lambda bucket: json.loads(net.call("GET", bucket, {"renewal": ""}, gateway=net.any_gateway()).body)["is_on"]),
               made: (("DELETE", made), ("PUT", made), lambda bucket: net.call("HEAD", bucket, gateway=net.any_gateway()).status == 200)}
        with net.harm("pause", victims := net.rng.sample(net.verifiers, 2)), ThreadPoolExecutor() as pool:
            send(victims, signal.SIGSTOP)
            each(lambda case: net.call(*case[0], gateway=net.any_gateway(), timeout=1), new.values())
            answers = {bucket: pool.submit(net.call, *case[1], gateway=net.any_gateway(), timeout=90) for bucket, case in new.items()}
            time.sleep(2)
            send(victims, signal.SIGCONT)
        until(net.is_ready, 60)
        for bucket, answer in answers.items():
            if answer.result().status in (200, 204) or until(lambda: net.call(*new[bucket][1]).status in (200, 204), 30, 1) < math.inf:
                cases[bucket] = new[bucket][2]
        net.save(f"lab/cold/{trial}", 100)
    for when in "at first", "after a rebuild":
        time.sleep(5)
        undone = [bucket for bucket, holds in cases.items() if not holds(bucket)]
        net.claim("settings_stay", len(cases) == 9 and not undone, f"{when}, of {len(cases)} answered changes these are undone: {undone}")
        if when == "at first":
            net.settle()


@scenario
def reseal(net):
    """The treasury changes the seal under load, while the gateway has many open sectors. Uploads must go on, and no node may fail a window."""
    net.launch(**QUICK)
    net.save("lab/cold/large", 64 << 20)
    with net.load((2, net.race, 0.5), (1, net.look, 0.2)):
        done = subprocess.run([net.binary, "treasury", "change-seal", "--rounds", "2"], env=net.env, capture_output=True, text=True)
        assert not done.returncode, done.stderr
        time.sleep(6 * net.window_s)
        answers = Counter(time.sleep(1) or net.put(f"lab/cold/{next(net.ids)}", net.file(5000))["status"] for _ in range(20))
    net.claim("uploads_go_on", set(answers) == {200}, f"six windows after the change, uploads get {dict(answers)}")
    net.settle()


def back_up_and_restore(net, meanwhile=lambda: None):
    """Files are saved before a backup and after it. Gives the writes of each time, and two earlier files that were deleted after it."""
    net.launch(**QUICK)
    *earlier, one, other = net.fill(22, lambda: net.rng.choice([100, 5000, 300_000]))
    backups = net.back_up_ledger()
    later = net.fill(20, lambda: net.rng.choice([100, 5000, 300_000]))
    assert all(outcome(write) == "saved" for write in [*earlier, *later, net.delete(one["key"]), net.delete(other["key"])]), "a write failed"
    net.until_sealed()
    with recovery.nothing_withdrawn(net, "after the restore"):
        net.restore_ledger(backups, meanwhile)
    return earlier, later, [one, other]


def are_read(net, promise, when, writes):
    wrong = Counter(read["status"] for write in writes if (read := net.get(write["key"]))["id"] != write["id"] or read["cut"])
    net.claim(promise, not wrong, f"{when}, {wrong.total()} of {len(writes)} cannot be read: {dict(wrong)}")


def rebuild(net):
    net.reset_catalogue()
    net.claim("rebuilds", (took := until(net.is_ready, 120)) < math.inf, f"an empty gateway is ready after {took} s")


@scenario
def restore(net):
    """The network restarts from a backup, and the gateway then loses its disk. Earlier and new files must stay, and deleted ones must stay deleted."""
    earlier, later, deleted = back_up_and_restore(net)
    are_read(net, "saved_can_be_read", "after the restore", earlier + later)
    new = net.fill(10, lambda: 5000)
    net.claim("resumes", outcome(net.delete(deleted[0]["key"])) == "saved", "one of the deletions is repeated")
    time.sleep(4 * net.window_s)
    rebuild(net)
    are_read(net, "saved_can_be_read", "after a rebuild", earlier + new)
    answers = [net.get(write["key"])["status"] for write in deleted]
    net.claim("deleted_stays_deleted", answers == [404, 404], f"the file that was deleted twice gives {answers[0]}, and the other {answers[1]}")
    net.settle(rebuild=False)


@scenario
def orphans(net):
    """The same, for the files that were saved after the backup, which the verifiers must replay."""
    _, later, _ = back_up_and_restore(net)
    time.sleep(6 * net.window_s)
    rebuild(net)
    are_read(net, "later_files_stay", "after a restore and a rebuild", later)
    net.settle(rebuild=False)


@scenario
def bereft(net):
    """The same, but the catalogue is lost together with the checkpoints."""
    earlier, later, deleted = back_up_and_restore(net, lambda: replace(net.catalogue))

    def is_complete():
        """Until then the gateway may refuse a read. It may never give a wrong answer."""
        reads = [(write, net.get(write["key"])) for write in earlier + later + deleted]
        for write, read in reads:
            is_right = read["status"] == 404 if write in deleted else read["id"] == write["id"] and not read["cut"]
            net.claim("later_files_stay", is_right or read["status"] == 503, f"{write['key']} gave {read['status']} at {read['t0']}", quiet=True)
        return not any(read["status"] == 503 for _, read in reads)

    def all_stay(when):
        net.claim("merges", (took := until(is_complete, 120)) < math.inf, f"{when}, the catalogue is complete in {took} s")
        are_read(net, "later_files_stay", when, earlier + later)
        answers = [net.get(write["key"])["status"] for write in deleted]
        net.claim("deleted_stays_deleted", answers == [404, 404], f"{when}, the deleted files give {answers}")

    all_stay("after the restore")
    time.sleep(6 * net.window_s)
    rebuild(net)
    all_stay("after another rebuild")
    net.settle(rebuild=False)


@scenario
def returns(net):
    """A holder is replaced during an outage. It comes back with its disk after the three seated holders have been destroyed."""
    net.launch(nodes=8, regions=8, **QUICK | dict(window_slots=16, repair_after=2))
    write = net.save("lab/cold/file", 50_000)
    net.until_sealed()

    def keepers():
        said = subprocess.run([net.binary, "audit", "s3://lab/cold/file", "--json"], env=net.env, cwd=net.dir, capture_output=True).stdout
        return [keeper for sector in json.loads(said)["sectors"].values() for keeper in sector["keepers"]]

    holders = lambda: (lambda ids: [node for node in net.nodes if node.id in ids])([keeper["node"] for keeper in keepers()])
    is_whole = lambda: all(keeper["passing"] for keeper in keepers())
    absentee = net.rng.choice(holders())
    with net.harm("kill", [absentee], lasting=True):
        absentee.kill()
        is_replaced = lambda: absentee not in holders() and is_whole() and not net.sure_status()["repairs"]["unchecked"]
        assert until(is_replaced, 8 * net.window_s, 1) < math.inf, "the holder was not replaced"
        with net.harm("destroy", doomed := holders(), lasting=True):
            kill(doomed)
        until(lambda: not net.is_whole(), net.window_s + net.grace_s)
        absentee.start()
    net.claim("last_copy_is_rebuilt", (took := until(is_whole, 7 * net.window_s, 1)) < math.inf, f"three replicas pass {took} s after the return")
    with net.harm("destroy", [absentee], lasting=True):
        absentee.kill()
    net.get(write["key"], must=True)


@scenario
def dark(net):
    """For over a term, a rebuilt gateway cannot read one sector, whose nodes are off. A sound file in another must be renewed all the same."""
    net.launch(nodes=6, regions=6, **QUICK | dict(slot_ms=250, window_slots=8, grace_ms=3000, term_windows=32, open_windows=1, sector_segments=8, copyset_sectors=1))
    kept, first = net.save("lab/kept", 20_000), net.window()
    wait_past = lambda window: until(lambda: net.window() > window, 300, 0.5)
    wait_past(first + 9)
    for _ in range(8):
        if (theirs := net.holders(net.save("lab/scratch", 1000))) != net.holders(kept):
            break
        wait_past(net.window() + 1)
    assert theirs != net.holders(kept), "both files are on the same nodes"
    wait_past(net.window() + 2)
    with net.harm("kill", theirs, lasting=True):
        kill(theirs)
        net.reset_catalogue()
        wait_past(first + 40)
        start(theirs)
    took = until(lambda: net.get("lab/kept")["status"] in (200, 404), 120, 1)
    net.claim("merges", took < math.inf, f"the catalogue is complete {took} s after the nodes are back")
    are_read(net, "renewed_files_stay", "a term and a quarter later", [kept])


@scenario
def narrow(net):
    """With `production`'s sizes and deadlines, a gateway on a link of 20 Mbit/s saves a file of 64 MiB and reads it. Nothing fails."""
    net.launch(nodes=4, regions=4, cuts=True, profile="production", insecure="true", rounds=1, max_pads=24)
    size, mbit = 64 << 20, 20
    once_s, old = size * 8 / 1e6 / mbit, net.save("lab/cold/old", size)
    narrow_link(net, net.gateways[0], mbit)
    # Each may take twice as long as the link needs, and a minute more.
    read = net.get(old["key"], timeout=2 * once_s + 60)
    took = read["t1"] - read["t0"]
    net.claim("slow_links_carry_reads", read["status"] == 200 and not read["cut"] and took < 2 * once_s + 60,
              f"{read['status']} with {read['length']} bytes after {took:.0f} s; the link needs {once_s:.0f} s")
    write = net.put("lab/cold/new", net.file(size), timeout=6 * once_s + 60)
    net.claim("slow_links_carry_writes", outcome(write) == "saved", f"{write['status']} after {write['t1'] - write['t0']:.0f} s; the link needs {3 * once_s:.0f} s")
    if outcome(write) == "saved":
        net.receipt(write)


@scenario
def hostile(net):
    """A stranger floods three verifiers and two nodes in seven ways, under load. Every request must succeed, and no node may fail a window."""
    net.launch(nodes=6, regions=3, **QUICK)
    net.fill(12, lambda: 300_000)
    memory_mib = lambda process: int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) >> 10
    log_mb = lambda process: (process.home / "log").stat().st_size / 1e6

    def suffer(attack):
        busiest = [it["id"] for it in sorted(net.sure_status()["nodes"], key=lambda it: -it["replicas"])[:2]]
        targets = net.rng.sample(net.verifiers, 3) + [node for node in net.nodes if node.id in busiest]
        ports = [target.ports()["listen"] for target in targets]
        if attack == "idle":
            ports += [verifier.ports()["consensus_listen"] for verifier in targets[:3]] + [net.gateways[0].ports()["listen"]]
            targets += net.gateways[:1]
        before, most, answers = {it: (memory_mib(it), log_mb(it)) for it in targets}, Counter(), []

        def save_and_read():
            answers.append(net.put(f"lab/cold/{next(net.ids)}", net.file(5000), timeout=15))
            answers.append(net.get((old := random.choice(net.saved))["key"], old["version"], timeout=15))

        def measure():
            for target in targets:
                most[target] = max(most[target], memory_mib(target) - before[target][0])

        # The nodes are named as no victims, so none is excused. A real stranger would have processors of its own, so this one yields.
        with net.harm(f"a stranger attacks with `{attack}`", []), net.load((2, save_and_read, 0.3), (1, measure, 0.5)):
            words = ["nice", sys.executable, Path(__file__).with_name("stranger.py"), attack, net.args.seconds or 25, net.args.seed, *ports]
            done = json.loads(subprocess.check_output(map(str, words)))
        assert done.get("handshakes") or done["held"], f"the stranger could not connect: {done}"
        failed = Counter(it["status"] for it in answers if it["status"] != 200 or it.get("cut"))
        net.claim("strangers_stop_nothing", not failed, f"{attack}: of {len(answers)} requests these failed: {dict(failed)}; "
                  f"the slowest took {max(it['t1'] - it['t0'] for it in answers):.1f} s; the stranger did {done}")
        # docs/operations/verifier.md lets strangers hold 2 GiB on a lane. Only `deaf` and `idle` hold anything for long, each on one lane at most.
        net.claim("strangers_take_bounded_memory", max(most.values()) <= 2048 + 256, f"{attack}: a process grew by {max(most.values())} MiB")
        grown = max(log_mb(target) - before[target][1] for target in targets)
        net.claim("strangers_fill_no_log", grown < 1, f"{attack}: a log grew by {grown:.2f} MB")

    with net.load((2, net.race, 0.5), (1, net.look, 0.2)):
        for attack in net.rng.sample(attacks := ["settings", "pings", "resets", "junk", "huge", "deaf", "idle"], len(attacks)):
            suffer(attack)
    dead = [process.name for process in net.processes if not process.alive()]
    net.claim("keeps_running", not dead, f"dead: {dead}")
    net.settle(rebuild=False)


@scenario
def eclipses(net):
    """For five terms, the holders of the latest writes go dark in turn, for up to a term and a quarter, while the gateway dies or loses its disk."""
    term = 32
    net.launch(nodes=9, regions=9, **QUICK | dict(slot_ms=250, window_slots=8, grace_ms=3000, term_windows=term, open_windows=1, sector_segments=8, copyset_sectors=1))
    rng, first, kept, wrong, right = net.rng, net.window(), {}, Counter(), Counter()
    wait = lambda windows: until(lambda end=net.window() + windows: net.window() >= end, 3 * windows * net.window_s + 30, 0.5)

    def change(turn):
        """Adds files, and overwrites and deletes older ones. Gives the last write."""
        old = [key for key, id in kept.items() if id]
        doomed = rng.sample(old, min(len(old), 2))
        for key in doomed[:1]:
            assert until(lambda: outcome(net.delete(key)) == "saved", 60, 1) < math.inf, "a delete failed"
            kept[key] = None
        for key, size in [*((key, 9000) for key in doomed[1:]), *((f"lab/{turn}-{size}", size) for size in (600_000, 20_000, 100))]:
            assert outcome(write := net.save(key, size)) == "saved", "a write failed"
            kept[key] = write["id"]
        return write

    def watch():
        key = random.choice(list(kept))
        if (read := net.get(key, timeout=5))["status"] in (200, 404):
            (right if read["id"] == kept[key] else wrong)[f"{key} gave {read['status']} in turn {turn}"] += 1

    def is_complete():
        return net.call("HEAD", "lab").status == 200

    def all_stay(when):
        net.claim("merges", (took := until(is_complete, 120, 1)) < math.inf, f"{when}, the catalogue is complete after {took} s")
        reads = {key: net.get(key, must=bool(id)) for key, id in kept.items()}
        lost = {key: read["status"] for key, read in reads.items() if (read["status"], read["id"]) != (200 if kept[key] else 404, kept[key])}
        net.claim("renewed_files_stay", not lost, f"{when}, after {(net.window() - first) / term:.1f} terms, of {len(kept)} keys these are wrong: {lost}")

    change("first")
    wait(3)
    harms = [lambda: net.reset_catalogue(), lambda: net.reset_catalogue(copy), lambda: net.outage("kill", net.gateways, 2), lambda: net.reset_catalogue()]
    for turn, (harm, windows) in enumerate(zip(rng.sample(harms, 4), rng.sample([term * 5 // 4, term * 5 // 4, term, term // 2], 4))):
        copy = net.snapshot_catalogue()
        theirs = net.holders(change(turn))
        wait(3)
        with net.harm("kill", theirs, lasting=True), net.load((2, watch, 0.3)):
            kill(theirs)
            harm()
            wait(windows)
            start(theirs)
        until(lambda: all(node.listens() for node in theirs), 30)
        until(net.is_whole, 120, 1)
        all_stay(f"in turn {turn}")
    rebuild(net)
    wait(term // 2)
    all_stay("after a last rebuild")
    net.claim("renewed_files_stay", not wrong, f"while nodes were dark, {right.total()} answers were right, and these wrong: {dict(wrong)}")


@scenario
def production(net):
    """With `production`'s seal and deadlines, but fewer pads and windows half as long, each role is harmed under load. All must be sealed, and pass."""
    # A window may not be much shorter, since a node lends no pads if one seal takes over a quarter of it.
    net.launch(nodes=4, regions=4, profile="production", window_slots=450, max_pads=16)
    rng, fragile, first = net.rng, net.rng.sample(net.nodes, 1), net.window()
    large = net.save("lab/cold/large", 20 << 20, timeout=300)
    net.claim("serves", outcome(large) == "saved", f"20 MiB got {large['status']} after {large['t1'] - large['t0']:.0f} s")
    with net.load((2, net.race, 1), (1, net.add, 1), (1, lambda: net.add_in_parts([1000, 300_000]), 3), (2, net.look, 0.2)):
        time.sleep(30)
        net.storm([lambda: net.outage("kill", net.gateways, 2), net.roll_back, lambda: net.outage("kill", rng.sample(net.verifiers, 2), 8),
                   lambda: net.outage("kill", fragile, 8), lambda: net.outage("pause", fragile, 15)], 150)
    assert len(net.saved) >= 50, f"only {len(net.saved)} files were saved"
    net.until_sealed(net.window_s)
    net.settle()
    until(lambda: net.window() > first, net.window_s, 1)
    net.hear_verdicts()
    assert any(net.heard.values()), "no window was judged"


def set_aside(net, count):
    """Kills that many nodes that hold nothing yet, to be started when they are wanted."""
    spares = [node for node in net.nodes if not net.standing(node)["replicas"]][:count]
    assert len(spares) == count, "too few nodes are empty"
    with net.harm("kill", spares, lasting=True):
        kill(spares)
    return spares


@scenario
def forgers(net):
    """Nodes forge pads, batches and seals in turn, or hide them, and one verifier votes for them. No certificate may vouch for a forgery."""
    tricks = ["honest", *net.rng.sample(tricks := ["faker", "false-pad", "shirker", "hider", "skimper", "idler"], len(tricks))]
    net.launch(nodes=4 + len(tricks), regions=4 + len(tricks), **QUICK | dict(sector_segments=4, max_pads=16))
    spares = set_aside(net, len(tricks))
    net.corrupt("false-reports", spares)

    with net.load((2, net.race, 0.5), (1, net.look, 0.2)):
        for trick, node in zip(tricks, spares):
            staked, writes, named = net.standing(node)["collateral"], [], []
            forfeit = lambda: staked - net.standing(node)["collateral"]

            def certified(write, sealed):
                """What a receipt's certificates say that this node holds."""
                path, replicas = net.receipt(write, sealed=sealed, timeout=240)
                statements = [it["statement"] for it in json.loads(path.read_text())["certificates"]] if replicas else []
                return [it["contents"] for it in statements if node.id in [replica["node"] for replica in it["replicas"]]]

            def has_cheated():
                writes.extend(new := net.fill(2, lambda: 700_000))
                named.extend(contents for write in new if outcome(write) == "saved" for contents in certified(write, False))
                if trick in ("shirker", "hider"):
                    return re.search(f'"suspects":"{node.id}".*did not answer its first challenge', (net.gateways[0].home / "log").read_text())
                return named if trick in ("honest", "idler") else forfeit()

            with net.harm(f"cheat as `{trick}`", [node], lasting=True):
                net.turn([node], trick)
                took = until(has_cheated, 120, 2)
                net.claim("cheats_are_tried_and_found", took < math.inf, f"{trick}: it showed after {took} s, with {forfeit()} forfeited")
                if trick == "idler":
                    passed = net.passes([node], 2)[1:]
                    net.claim("late_seals_are_faults", passed == [False], f"two windows after it took a batch, its verdict is {passed}")
                if trick in ("honest", "skimper", "idler"):
                    # These mask honestly. A skimper's false label is in each sector's second segment.
                    sealed = sum(each(lambda write: certified(write, True), [write for write in writes if outcome(write) == "saved"]), [])
                    named = [it for it in sealed if trick != "skimper" or it["segments"]["count"] > 1]
                net.claim("forgeries_are_in_no_certificate", bool(named) == (trick == "honest"), f"{trick}: {len(named)} certificates vouch for it")
                if trick == "honest":
                    net.claim("collateral_stands", not forfeit(), f"with no trick, it forfeited {forfeit()}")
                node.kill()
    net.settle(rebuild=False)


@scenario
def liars(net):
    """Two of three nodes send late, old or borrowed proofs, or serve wrong bytes or none. They must fail, and reads must be exact."""
    net.launch(nodes=3, regions=3, **QUICK | dict(max_pads=16))
    kept = net.fill(6, lambda: 100_000)
    net.until_sealed()
    gang, proving, serving = net.rng.sample(net.nodes, 2), ["latecomer", "replayer", "relabeller", "borrower"], ["withholder", "garbler", "bluffer", "swapper"]
    must_read = lambda: net.get(random.choice(kept)["key"], must=True, timeout=60)
    with net.harm("cheat", gang, lasting=True), net.load((2, must_read, 0.3)):
        for trick in "honest", *proving, *serving:
            net.turn(gang, trick)
            if trick in serving:
                # Its next read is up to a window away, and docs/design/protocol.md gives verifiers 40 s to decide it.
                took = until(lambda: all(net.standing(node)["faulty_replicas"] for node in gang), net.window_s + 40, 1)
                net.claim("false_proofs_are_faults", took < math.inf, f"{trick}: both are marked after {took} s")
            passed = net.passes(gang, 2)
            net.claim("false_proofs_are_faults", set(passed) == {trick == "honest"}, f"{trick}: {sum(passed)} of {len(passed)} verdicts are passes")
            if trick != "honest":
                net.turn(gang, "honest")
                took = until(net.is_whole, 12 * net.window_s, 1)
                net.claim("heals", took < math.inf, f"{trick}: all pass again {took} s after it has stopped")


@scenario
def snobs(net):
    """All three nodes serve only verifiers, under load. Masked and sealed files must be read all the same. Then they serve nobody, and must fail."""
    net.launch(nodes=3, regions=3, **QUICK | dict(max_pads=16, window_slots=20))
    old, unread = net.fill(4, lambda: 300_000), net.save("lab/cold/unread", 900_000)
    net.until_sealed()

    def save_and_read():
        if outcome(write := net.save(f"lab/cold/{next(net.ids)}", 5000)) == "saved":
            net.get(write["key"], must=True, timeout=120)

    with net.harm("cheat", net.nodes, lasting=True):
        net.turn(net.nodes, "snob")
        net.next_window()
        direct = net.cli("get", net.receipt(old[0])[0], net.dir / "direct", timeout=30)
        assert direct is None, "the nodes served a receipt's holder"
        with net.load((2, save_and_read, 1)):
            each(lambda write: net.get(write["key"], must=True, timeout=120), old)
            net.note(f"nodes that serve only verifiers have these verdicts: {net.passes(net.nodes, 1)}")
        assert len(net.saved) > len(old) + 1, "nothing was saved meanwhile"
        net.until_sealed()
        net.turn(net.nodes, "garbler")
        read, faulty = net.get(unread["key"], timeout=120), lambda: [it["faulty_replicas"] for it in net.sure_status()["nodes"]]
        took = until(lambda: all(faulty()), net.window_s + net.grace_s)
        net.claim("refusal_is_a_fault", took < math.inf, f"the read got {read['status']}, and {took} s later the nodes have {faulty()} faulty replicas")


@scenario
def leaks(net):
    """A verifier tells a node each challenge, and holds its share back until that node could have resealed. Another verifier is down for a while."""
    net.launch(nodes=4, regions=4, **QUICK | dict(deadline_ms=500, repair_after=16, max_pads=16))
    friend = net.rng.choice(net.holders(net.save("lab/cold/first", 100_000)))
    net.until_sealed()
    with net.harm("cheat", [friend], lasting=True), net.load((2, net.race, 0.5), (1, net.add, 0.5), (1, net.look, 0.2)):
        net.turn([friend], "tipped")
        net.corrupt("leaks", [friend])
        first = net.next_window()
        net.passes([friend], 1)
        # The liar alone then completes each beacon, and so chooses when the others learn it.
        with net.harm("kill", away := net.rng.sample(net.verifiers, 1)):
            kill(away)
            time.sleep(net.args.seconds or 60)
            start(away)
        net.passes([friend], 2)
        passed = [line["passed"] for line in net.cli("verdicts", "--from", first) if line["node"] == friend.id]
        net.claim("leaks_earn_no_pass", passed and not any(passed), f"the node passed {sum(passed)} of {len(passed)} windows")
        friend.kill()
    net.settle(rebuild=False)


@scenario
def botched(net):
    """A dead node's replicas go to one that leaves a segment of each unsealed. It must forfeit, and the next repairer alone must give every file."""
    net.launch(nodes=5, regions=5, **QUICK | dict(sector_segments=4, max_pads=16))
    forger, heir = set_aside(net, 2)
    writes = net.fill(6, lambda: 900_000, 2)
    net.until_sealed()
    lost, *others = net.rng.sample([node for node in net.nodes if node.alive()], 3)
    staked = net.standing(forger)["collateral"]
    with net.load((2, lambda: net.get(random.choice(writes)["key"], must=True), 0.3)), net.harm("destroy", [lost], lasting=True):
        net.turn([forger], "skimper")
        lost.kill()
        took = until(lambda: net.standing(forger)["collateral"] < staked, 15 * net.window_s, 1)
        net.claim("faked_repairs_forfeit", took < math.inf, f"after {took} s it has lost {staked - net.standing(forger)['collateral']}")
        heir.start()
        is_redone = lambda: net.is_whole() and not any(net.standing(node)["replicas"] for node in (lost, forger)) and not net.sure_status()["repairs"]["unchecked"]
        net.claim("faked_repairs_are_redone", (took := until(is_redone, 30 * net.window_s, 1)) < math.inf, f"an honest node has every replica after {took} s")
    after = net.standing(forger)
    net.claim("faked_repairs_earn_nothing", not after["balance"] + after["withheld"], f"it has earned {after['balance']}, and {after['withheld']} are withheld")
    net.hear_verdicts()
    with net.harm("destroy", [forger, *others], lasting=True):
        kill([forger, *others])
    each(lambda write: net.get(write["key"], must=True, timeout=60), writes)


@scenario
def impostor(net):
    """A gateway lies to `put`, `get`, `renew`, `audit` and `verify` in one way at a time. Whatever they then call a success must be true."""
    net.launch(nodes=3, regions=3, **QUICK | dict(max_pads=32, term_windows=100, open_windows=1))
    front, rng, honest = Front(net), net.rng, net.endpoints[0]
    spoil = lambda data: data[:(at := rng.randrange(len(data)))] + bytes([data[at] ^ 1]) + data[at + 1:]
    query = lambda request: {name: values[0] for name, values in parse_qs(urlsplit(request.target).query, True).items() if not name.startswith("X-Amz-")}
    key = lambda request: urlsplit(request.target).path[1:]
    is_file = lambda request, method: request.method == method and key(request).endswith("/file")
    is_copy = lambda request: "x-amz-copy-source" in request.headers

    def bytes_are(change):
        def lie(request, ask):
            reply = ask(request)
            return reply._replace(body=change(reply.body)) if is_file(request, "GET") and "receipt" not in query(request) and reply.status == 200 else reply
        return lie

    def receipts_are(change):
        def lie(request, ask):
            if (reply := ask(request)).status == 200 and is_file(request, "GET") and "receipt" in query(request):
                change(receipt := json.loads(reply.body))
                return reply._replace(body=json.dumps(receipt).encode())
            return reply
        return lie

    def drops_writes(request, ask):
        body = b"<CopyObjectResult></CopyObjectResult>" * is_copy(request)
        return Reply(200, None, {}, body, False) if is_file(request, "PUT") else ask(request)

    def saves_other_bytes(request, ask):
        if not is_file(request, "PUT"):
            return ask(request)
        saved = net.call("PUT", key(request), body=spoil(request.body or net.call("GET", key(request)).body))
        return saved._replace(body=b"<CopyObjectResult></CopyObjectResult>" * is_copy(request))

    def shows_another_file(request, ask):
        asked = {name: value for name, value in query(request).items() if name != "versionId"}
        return net.call("GET", key(request).removesuffix("file") + "other", asked) if is_file(request, "GET") else ask(request)

    def shows_the_old_version(request, ask):
        return net.call("GET", key(request), query(request) | {"versionId": old}) if is_file(request, "GET") else ask(request)

    def hides_the_file(request, ask):
        reply = ask(request)
        return reply._replace(body=re.sub(rb"<Contents>(?:(?!</Contents>).)*file</Key>.*?</Contents>", b"", reply.body, flags=re.S))

    def invent_a_node(receipt):
        replicas = receipt["certificates"][0]["statement"]["replicas"]
        replicas[0]["node"] = net.verifiers[0].id

    def lengthen_the_term(receipt):
        receipt["certificates"][0]["statement"]["ends"] += 1

    writes, reads, all_four = {"put", "renew"}, {"get"}, {"put", "get", "renew", "audit"}
    # Each lie, and the commands that must fail.
    lies = {"nothing": (front.lie, set()), "drops writes": (drops_writes, writes), "saves other bytes": (saves_other_bytes, writes),
            "alters bytes": (bytes_are(spoil), reads), "cuts bytes": (bytes_are(lambda data: data[:-1]), reads),
            "adds bytes": (bytes_are(lambda data: data + b"x"), reads), "shows another file": (shows_another_file, all_four),
            "shows the old version": (shows_the_old_version, all_four), "hides the file": (hides_the_file, all_four - {"put"}),
            "invents a node": (receipts_are(invent_a_node), all_four), "lengthens the term": (receipts_are(lengthen_the_term), all_four)}
    for name, (lie, caught) in lies.items():
        for command in sorted(all_four):
            (home := net.dir / f"lab-{next(net.ids)}").mkdir()
            (folder := home / "files").mkdir()
            place, fresh = f"s3://lab/{home.name}", lambda: content(next(net.ids), 20_000)
            run = lambda endpoint, *words: net.cli(*words, "--endpoint-url", endpoint, "--receipts", home / "receipts", timeout=120) is not None
            (folder / "other").write_bytes(fresh())
            for _ in range(2):
                old = net.call("HEAD", f"lab/{home.name}/file").headers.get("x-amz-version-id")
                (folder / "file").write_bytes(data := fresh())
                assert run(honest, "put", folder, place), "an honest `put` failed"
            if command == "put":
                (folder / "file").write_bytes(data := fresh())
            if command == "renew" and name in ("nothing", "drops writes"):
                # Until a file's term is a hundredth shorter than a new one, its old receipt is as good as a renewal.
                until(lambda first=net.window(): net.window() > first + 2, 6 * net.window_s, 1)
            if command == "audit":
                assert until(lambda: run(honest, "audit", place, "--out", home / "audit"), 60, 1) < math.inf, "an honest `audit` failed"
            front.lie, got = lie, home / "out" / "file"
            words = dict(put=[folder, place], get=[place + "/", home / "out"], renew=[place], audit=[place, "--read", "--out", home / "audit"])[command]
            succeeded = run(front.endpoint, command, *words)
            is_true = net.call("GET", f"lab/{home.name}/file").body == data and (command != "get" or got.exists())
            net.claim("lies_are_caught", not succeeded if command in caught else succeeded and is_true or name != "nothing" and not succeeded,
                      f"a gateway that {name}: `{command}` {'succeeds' if succeeded else 'fails'}", quiet=True)
            net.claim("wrong_bytes_are_not_kept", not got.exists() or got.read_bytes() == data, f"a gateway that {name}: `get` left other bytes", quiet=True)
            if command == "get":
                (home / "bytes").write_bytes(data)
                is_fetched = run(front.endpoint, "receipt", f"{place}/file", "--out", home / "receipt")
                is_valid = is_fetched and net.cli("verify", home / "receipt", "--data", home / "bytes") is not None
                is_false = "audit" in caught and lie is not hides_the_file
                net.claim("lies_are_caught", is_valid != is_false, f"a gateway that {name}: `verify` says {is_valid}", quiet=True)


@scenario
def wages(net):
    """Each node's pay is worked out for every window, while one is dead and while new bytes are masked. No credit may be made or lost."""
    net.launch(nodes=4, regions=4, **QUICK | dict(segment_window=100, repair_after=16, term_windows=1000, max_pads=32))
    net.fill(8, lambda: 300_000)
    net.until_sealed()
    wage = 100 - net.profile["fee_percent"]

    def books():
        """The status as the next window opens, and all the credit that there is."""
        net.next_window()
        return recovery.books(net)

    def one_window(what, meanwhile=lambda: None, dead=None):
        before, credit = books()
        assert not before["masked_bytes"], "bytes are masked already"
        meanwhile()
        after, credit_after = books()
        paid = [new["balance"] - old["balance"] for old, new in zip(before["nodes"], after["nodes"])]
        due = [wage * it["segments"] * (it["id"] != dead) for it in before["nodes"]]
        assert after["window"] == before["window"] + 1, "a window was missed"
        net.claim("pay_is_for_what_was_proved", paid == due and any(due), f"{what}: the nodes got {paid}, and {due} were due")
        net.claim("credit_is_conserved", credit == credit_after, f"{what}: there were {credit} credits, and are {credit_after}")

    one_window("in peace")
    one_window("with new files", lambda: net.fill(4, lambda: 300_000))
    net.until_sealed()
    one_window("once those are sealed")
    with net.harm("kill", [victim := max(net.nodes, key=lambda node: net.standing(node)["segments"])]):
        victim.kill()
        one_window("with a dead node", dead=victim.id)
        victim.start()
        until(net.is_whole, 60)
    one_window("once it is back")
    net.hear_verdicts()


def main():
    listed = "\n".join(f"  {name:10} {run.__doc__}" for name, run in SCENARIOS.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=listed, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--seed", type=int, default=1, help="repeats the harms, but not the clients' races")
    parser.add_argument("--seconds", type=float, help="how long the harms or the load go on")
    parser.add_argument("--gateways", type=int, help="default: 2 with PostgreSQL and where gateways race, otherwise 1")
    parser.add_argument("--verifiers", type=int, default=4, help="7 suits `amnesia` and `mayhem`")
    parser.add_argument("--postgres", action="store_true", help="keep the catalogue in a PostgreSQL that the run starts and harms")
    parser.add_argument("--out", metavar="DIR", help="keep the history and the logs here")
    args = parser.parse_args()
    args.gateways = args.gateways or (2 if args.postgres or args.scenario in ("names", "cuts", "mayhem", "gaps", "uploads", "buckets", "cache", "safeguards", "tenants", "settings", "inflight", "keys") else 1)
    isolate()
    net = Net(args)
    say("checking", net.binary)

    def stop(*_):
        net.close(patience=0)
        shutil.rmtree(net.dir, ignore_errors=True)
        print(f"{args.scenario}: did not finish: it was stopped", flush=True)
        os._exit(2)

    signal.signal(signal.SIGTERM, stop), signal.signal(signal.SIGINT, stop)
    try:
        try:
            SCENARIOS[args.scenario](net)
        except Exception:
            net.errors.append(traceback.format_exc())
        finally:
            net.close()
        held = Check(load(net.path)).report(args.scenario)
    finally:
        shutil.rmtree(net.dir, ignore_errors=True)
    if net.errors:
        print(net.errors[0], f"{args.scenario}: did not finish: {net.errors[0].strip().splitlines()[-1]}", sep="")
    sys.exit(2 if net.errors else 0 if held else 1)


if __name__ == "__main__":
    main()
