# A stranger that called while a verifier started counted as known for ten minutes

**Who found it.** An independent tester, attacking [the fix for strangers on busy cores](bug-stranger-on-busy-cores.md).

**How it showed.** A stranger with one address made a call every 50 ms while the verifiers were restarted one at a time, and then flooded them on busy cores. In one run 14 of 56 requests got a 503, and in both runs the slowest took 13 s.
When the stranger was silent during the restarts, none of 196 failed and the slowest took 0.4 s.

**The cause.** A verifier takes calls before it has loaded its ledger, and counted every key as known until then. An address keeps its whole share for ten minutes after a known key has called from it, so that guess outlived its reason.

**The fix.** Without a ledger, a verifier knows only the committee and the nodes in the directory that it keeps in `secrets_dir`.

**The test.** `a_verifier_without_a_ledger_vouches_for_remembered_nodes_and_for_no_stranger`, in the verifier's `serve` module.

**The cost.** While a verifier has no ledger and its machine is short of cores, a gateway's address gets a stranger's share, as does a node that the verifier does not remember. The first call after the ledger is loaded ends that.
