"""Scenarios that upgrade a network of the previous release, whose binary LANTERNVAULT_PREVIOUS names."""

import os
import signal
import subprocess
import time

from network import QUICK, Net, kill, replace_ledger, until
from recovery import (
    credit_is_conserved,
    lose_checkpoints,
    receipts_read,
    steady_load,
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


SCENARIOS = [reopen]
