"""Scenarios that each set up the rare state about which one promise is made."""

import itertools
import math
import signal
import time

from history import outcome
from network import QUICK, Net, each, kill, narrow_link, now, start, until
from recovery import steady_load
from strains import resumes


def unconfirmed(net: Net) -> None:
    """One verifier attests to false states, and one is paused. The rest execute blocks, but may show none."""
    net.launch(**QUICK | dict(window_slots=20))
    net.corrupt("false-digests", [])
    account, ahead = net.verifiers[0].id, 0.0

    def balances() -> set[int]:
        return {line["balance"] for line in net.cli("balance", account, timeout=3) or []}

    def issue() -> object:
        return net.cli("treasury", "issue", account, 1000, timeout=5)

    with steady_load(net):
        for paused in net.rng.sample(net.verifiers, 3):
            assert until(issue, 30) < math.inf, "no credit could be issued"
            time.sleep(8)
            before, other = balances(), next(it for it in net.verifiers if it is not paused)
            with net.harm("pause", [paused]):
                paused.send(signal.SIGSTOP)
                is_issued, shown = issue() is not None, balances() | balances()
                ahead = max(ahead, other.metric("verifier_height") - other.metric("verifier_confirmed_height"))
                paused.send(signal.SIGCONT)
            figure = f"an issue of credit was {'' if is_issued else 'not '}answered, and {before} became {shown}"
            net.claim("only_confirmed_states_show", not is_issued and shown <= before, figure)
            resumes(net, 0, "with three honest verifiers again")
    assert ahead, "no verifier executed a block that was not confirmed"
    net.settle(rebuild=False)


def doubts(net: Net) -> None:
    """A deleted file is renewed past its deletion, which ends while no gateway runs. Then the catalogue is lost."""
    net.launch(**QUICK | dict(slot_ms=500, term_windows=10, open_windows=2, sector_segments=1, append_ticks=30))
    write = net.save("lab/deleted", 50_000)
    assert net.cli("renew", net.receipt(write)[0], "--until", net.window() + 80), "the file was not renewed"
    net.passes(net.nodes, 3)
    assert outcome(net.delete(write["key"])) == "saved", "the file was not deleted"
    with net.harm("kill for over a term", net.gateways):
        kill(net.gateways)
        net.passes(net.nodes, 16)
    for _ in range(2):
        net.reset_catalogue()
        net.claim("rebuilds", (took := until(net.is_ready, 60)) < math.inf, f"the gateway is ready after {took} s")
        read, listed = net.call("GET", write["key"]), net.list("lab/") or {}
        is_hidden = read.status in (404, 503) and write["key"] not in listed
        net.claim("deleted_stays_deleted", is_hidden, f"a read gets {read.status}, and a listing has {list(listed)}")
        assert read.status == 200 or write["version"].encode() in read.body, f"the file is not in doubt: {read.body!r}"


def leeway(net: Net) -> None:
    """A verifier dies just as the gateways reboot with an old catalogue. Writes wait for it, but reads of unchanged keys may not."""
    net.launch(**QUICK | dict(window_slots=20))
    changed, *unchanged = net.fill(12, lambda: 20_000)

    def are_read() -> bool:
        return all(it["status"] == 200 for it in each(lambda write: net.get(write["key"], timeout=2), unchanged))

    def take_over(dead: int) -> float:
        time.sleep(10)
        copy = net.snapshot_catalogue()
        net.save(changed["key"], 20_000)
        kill(net.rng.sample(net.verifiers, dead))
        net.lose_gateways()
        net.reset_catalogue(copy)
        return until(are_read, 60)

    with net.load((2, lambda: net.get(changed["key"], timeout=5), 0.2), (2, net.add, 0.5)):
        usual, took = take_over(0), take_over(1)
        figure = f"reads resume after {took} s, and after {usual} s with every verifier up"
        net.claim("reads_wait_out_no_leeway", took <= usual + 6 < math.inf, figure)
        write = net.put(f"lab/cold/{next(net.ids)}", net.file(99), timeout=15)
        assert outcome(write) != "saved", "writes did not have to wait"
        start(net.verifiers)
        resumes(net, 0, "with the verifier back")
    net.settle()


def mute(net: Net) -> None:
    """A verifier lies in five ways, and confirms no lease. The gateways' machines and catalogue are lost during each."""
    net.launch(**QUICK | dict(window_slots=20))
    friend = net.rng.choice(net.nodes)
    liar = net.corrupt("false-reports", [friend])
    with steady_load(net):
        for treachery in "false-reports", "withholds", "equivocates", "false-digests", "withholds-tips":
            with net.harm(f"lie with `{treachery}`", [liar]):
                net.run_as(liar, "turncoat", treachery, liar.home, friend.id)
            time.sleep(10)
            with net.harm("reboot", net.gateways):
                net.lose_gateways()
                net.reset_catalogue()
                start(net.gateways)
            resumes(net, 0, f"with `{treachery}` and a lost catalogue")
    net.settle()


def trickle(net: Net) -> None:
    """With `production`'s sizes, three reads of 4 MiB share 2 Mbit/s. None may be given up for being slow."""
    net.launch(nodes=4, regions=4, cuts=True, profile="production", insecure="true", rounds=1, max_pads=24)
    writes = net.fill(3, lambda: 4 << 20, 1)
    narrow_link(net, net.gateways[0], 2)
    reads = each(lambda write: net.get(write["key"], must=True, timeout=240), writes)
    net.note(f"the reads took {[round(it['t1'] - it['t0']) for it in reads]} s")


def restarts(net: Net) -> None:
    """With `production`'s deadlines, each node in turn is dead for 2 s, for two windows. None is excused."""
    net.launch(nodes=4, regions=4, profile="production", insecure="true", rounds=1, max_pads=24, window_slots=60)
    net.fill(6, lambda: 4 << 20, 1)
    last, nodes = net.window() + 1, itertools.cycle(net.nodes)
    with net.load((1, net.add, 1), (2, net.look, 0.2)):
        while net.window() <= last:
            time.sleep(net.rng.uniform(3, 6))
            node, began = next(nodes), now()
            with net.harm(f"restart {node.name}", []):
                node.kill()
                time.sleep(2)
                node.start()
                until(node.listens, 30, 0.02)
            assert now() - began < 3, f"a restart took {now() - began:.1f} s"
    net.hear_verdicts()
    net.read_everything()


def duplicates(net: Net) -> None:
    """Nodes pause, so batches go to several lanes. Half the files are deleted, and rebuilds follow for two terms."""
    net.launch(**QUICK | dict(slot_ms=500, term_windows=16, open_windows=2, sector_segments=2, append_ticks=30))
    with net.load((4, lambda: net.put(f"lab/cold/{next(net.ids)}", net.file(5000)), 0.5)):
        for _ in range(10):
            net.outage("pause", net.rng.sample(net.nodes, 3), 2)
            time.sleep(1)
    assert (moved := net.gateways[0].metric("archive_moved_batches")), "no batch went to a second lane"
    net.note(f"{moved:.0f} batches went to another lane")
    kept = {write["key"]: write["id"] for write in net.saved}
    for key in list(kept)[::2]:
        assert outcome(net.delete(key)) == "saved", "a delete failed"
        kept[key] = None
    last = net.window() + 32
    while net.window() < last:
        net.passes(net.nodes, 3)
        net.reset_catalogue()
        net.claim("rebuilds", (took := until(net.is_ready, 60)) < math.inf, f"the gateway is ready after {took} s")
        reads = {read["key"]: (read["status"], read["id"]) for read in each(net.get, kept)}
        wrong = {key: reads[key] for key, id in kept.items() if reads[key] != (200 if id else 404, id)}
        net.claim("deleted_stays_deleted", not wrong, f"of {len(kept)} keys these are wrong: {wrong}")


SCENARIOS = [unconfirmed, doubts, leeway, mute, trickle, restarts, duplicates]
