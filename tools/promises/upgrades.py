"""Scenarios that upgrade a network of the previous release, whose binary LANTERNVAULT_PREVIOUS names."""

import math
import os
import signal
import subprocess
import time

from network import QUICK, Net, Process, kill, replace_ledger, until
from recovery import (
    credit_is_conserved,
    lose_checkpoints,
    receipts_read,
    steady_load,
    until_all_answer,
    until_saved,
    verdicts,
    verdicts_and_pay_stay,
)


def launch_previous(net: Net) -> tuple[str, str]:
    """Returns the previous binary and the new one."""
    assert "LANTERNVAULT_PREVIOUS" in os.environ, "set LANTERNVAULT_PREVIOUS to the previous release's binary"
    old, new = os.path.realpath(os.environ["LANTERNVAULT_PREVIOUS"]), net.binary
    net.binary, net.has_old_gateways = old, True
    net.launch(**QUICK)
    for write in net.fill(6, lambda: net.rng.choice([100, 5000, 300_000])):
        net.receipt(write)
    return old, new


def restart_with(net: Net, binary: str, processes: list[Process], how: signal.Signals = signal.SIGKILL) -> None:
    with net.harm(f"restart with {os.path.basename(binary)}", processes):
        for process in processes:
            process.kill(how)
            process.argv[0] = binary
            process.start()


def reopen(net: Net) -> None:
    """A devnet of the previous release is killed under load, during a repair, and the new binary opens it."""
    _, new = launch_previous(net)
    with credit_is_conserved(net, "after the upgrade"):
        with steady_load(net):
            time.sleep(15)
            absent = max(net.nodes, key=lambda node: net.standing(node)["replicas"])
            with net.harm("kill", [absent], lasting=True):
                absent.kill()
            until(lambda: any(net.sure_status()["repairs"][name] for name in ("running", "done")), 90)
            with verdicts_and_pay_stay(net, "after the upgrade"):
                time.sleep(net.rng.uniform(0, 3))
                with net.harm("kill all, and resume with the new binary", net.processes, blameless=True):
                    net.main.kill()
                    kill(net.verifiers + net.processes)
                    net.main.wait()
                    net.binary = new
                    for _ in range(net.rng.choice([0, 1, 3])):
                        doomed = subprocess.Popen([new, "devnet", "--dir", net.dir / "net"], start_new_session=True)
                        time.sleep(net.rng.uniform(0.3, 5))
                        os.killpg(doomed.pid, signal.SIGKILL)
                        doomed.wait()
                        time.sleep(2)
                    net.resume()
                    net.has_old_gateways = False
            # Nothing from before the migration can be replayed, so this needs the backup that it ends with.
            lose_checkpoints(net, "empty data_dirs", lambda it: replace_ledger(it, folders=("data",)))
            time.sleep(15)
        net.settle()
    receipts_read(net, net.receipts[:12])
    failed = [window for (window, node), it in verdicts(net).items() if not it["passed"] and node != absent.id]
    net.note(f"the nodes that only restarted failed these windows: {failed}")


def rolling(net: Net) -> None:
    """One process at a time is upgraded under load, with kills and ways back. One node stays on the old build."""
    old, new = launch_previous(net)
    rng = net.rng
    first, second, third, last = rng.sample(net.verifiers, 4)
    with credit_is_conserved(net, "after the upgrade"):
        with steady_load(net):
            time.sleep(20)
            with verdicts_and_pay_stay(net, "after going back"):
                restart_with(net, new, [first])
                until_saved(net, "with one verifier upgraded")
                restart_with(net, new, [second])
                time.sleep(rng.uniform(2, 10))
                # Three then have voted, although no more than two ever ran the new release at once.
                restart_with(net, old, [first])
                restart_with(net, new, [third])
                time.sleep(rng.uniform(2, 10))
                restart_with(net, old, [second, third])
                until_all_answer(net, "after going back")
            until_saved(net, "after going back")
            time.sleep(10)

            with verdicts_and_pay_stay(net, "after the switch"):
                restart_with(net, new, [first, second])
                time.sleep(rng.uniform(0, 8))
                restart_with(net, new, [third])
                for _ in range(4):
                    time.sleep(rng.uniform(0.1, 2))
                    restart_with(net, new, rng.sample([first, second, third], rng.choice([1, 1, 3])))
                took = until(net.status, 120)
                net.claim("resumes", took < math.inf, f"the old command gets the status {took} s after the switch")
                net.binary = new
                time.sleep(rng.choice([0, 15]))
                restart_with(net, new, [last])
                until_all_answer(net, "after the switch")
            time.sleep(2 * net.window_s)

            # It is never restarted, so it is excused no window.
            laggard = max(net.nodes, key=lambda node: net.standing(node)["replicas"])
            for node in net.nodes:
                if node is not laggard:
                    restart_with(net, new, [node], rng.choice([signal.SIGKILL, signal.SIGTERM]))
                    until(node.listens, 60)
            # They know nothing of lanes, so they can only read.
            for number in range(len(net.gateways)):
                for write, _ in net.receipts[:6]:
                    net.get(write["key"], must=True, gateway=number)
            for gateway in net.gateways:
                for _ in range(3):
                    restart_with(net, new, [gateway])
                    time.sleep(rng.uniform(0.05, 1.5))
                time.sleep(8)
            net.has_old_gateways = False
            until_saved(net, "with the new gateways")
            time.sleep(2 * net.window_s)
        net.settle()
    receipts_read(net, net.receipts[:12])
    dead = [process.name for process in net.processes if not process.alive()]
    net.claim("keeps_running", not dead, f"dead: {dead}")
    held = net.standing(laggard)["replicas"]
    net.claim("old_node_keeps_its_replicas", held, f"it holds {held}")


SCENARIOS = [reopen, rolling]
