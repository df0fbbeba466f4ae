# End each chaos run in a disaster, and judge what a lab is told

**The problem.** Hundreds of chaos runs passed on builds that an outside review then showed to call erased files safe, to delete receipted data after an upgrade, and to leave repairable sectors unrepaired.

## Why the earlier checks missed these faults

1. **The schedule was written to stay within the assumptions.** At most two nodes and one verifier ever lost data, so a sound replica and a sound ledger always survived. The code that runs when they do not was never run.
2. **The checkers were written from the five promises,** which say what happens while the assumptions hold. Nothing said what must still be true when they fail, so there was nothing to check.
3. **The harness believed the ledger.** It asked the verifiers how many sectors were under-replicated, and never compared that with the disks. It never ran `audit`, `status`, `put` or `renew`, which are what a lab believes.
4. **Every harm was lifted before anything was required.** Files had to be readable after the network had converged. That a receipt was useless while the verifiers were down counted as an allowed error.
5. **Each key had one writer, and no request was retried while it was in flight.** That made histories easy to check, and ruled out every race between a completion, its retry and its abort. Nothing listed versions, so a second save was invisible.
6. **Nobody lied, and nothing was scarce.** Nodes had 64 GiB for a few MB, links had no rate, every process ran the same build, and no term ended.

[The last check](final-check.md#what-no-storms-checker-covers) had listed several of these gaps. They were left to single tests, whose authors had the same picture of the system as the code.

## The choice

| option | why, or why not |
|---|---|
| Mix the new faults into the storm | After the first one nothing can be required of the network, so the rest of the run would show nothing |
| A test for each, on a fresh network | The fixes have those. They lack load, and a network that a storm has already worn |
| **One disaster at the end of each run** | The storm's checks lose nothing, and a disaster meets repaired sectors, a rebuilt catalogue and a dead node |

The scripts in `tools/chaos/src/disaster` judge nothing. They record facts that the harness brought about, what each command said, what `get` returned, and how many disks have each segment. The checkers are
pure functions of that record, as before. They were written from the documents and the review, independently of the fixes.

Nothing was added to the binary. The changed rule is a copy of the binary in which one byte of the label that seeds placement is changed. Cheating nodes run inside the harness on the real nodes' keys and disks.
The narrow uplink is in the preloaded library, which has the kernel pace each connection at an equal share.

## Results

Each row is `cargo xtask chaos --no-storm --disaster NAME`. For the third column the harness was built on 77e804c, without the gateway's `read_only` setting, which did not exist.

| checker | disaster | on 77e804c | with the fixes |
|---|---|---|---|
| `6_unsafe_is_not_called_safe` | `nodes-erased` | 48 of 48 runs of `audit`, `status` and `put` said that all was well | passes |
| | `ledger-halted` | 49 of 49 | passes |
| | `verifiers-cut-off` | all 31 that ended during the outage | passes, after the change below |
| | `ledger-lost` | 24 of 24 runs of `status`, from an empty ledger. `5_verifiers_never_go_back` failed too | passes |
| | `segment-corrupted` | 14 of 24 audits passed a file that had failed to read, and `put` skipped it | passes |
| | `tail-corrupted` | not run: there were no tails | passes |
| `6_renewal_is_checked` | `renewal-swapped` | `renew` approved the zeros, and kept no receipt for an honest renewal | passes |
| `7_nothing_in_term_is_deleted` | `rule-changed` | receipted segments went from three copies to none | passes |
| `7_held_can_be_read` | `verifiers-gone` | no read succeeded, by receipt or through the restarted gateway | passes |
| | `ledger-halted`, `ledger-lost` | no read by receipt succeeded | passes |
| | `dark-sector` | the gateway answered 503 for every file until the sector returned | passes |
| `5_repairable_is_repaired` | `survivor-corrupted` | not repaired in 240 s, and the sector's other files died with the survivor | passes |
| | `survivor-refuses` | the same | passes |
| | `full-network` | 32 replicas had nowhere to go | passes |
| `4_short_is_not_passed_or_paid` | `collusive-silence` | the cheater passed windows in which it had hidden a miss | passes |
| | `segment-corrupted` | the damaged replicas passed again | passes |
| `3_readers_fault_nobody` | `greedy-reader` | the node failed each window until repair had taken its replicas away | passes |
| `1_applied_once` | the ordinary load | of 43 races in one run, 17 retries were saved twice, 11 aborted uploads were saved, and 7 deletes ignored their condition | passes |
| `1_charges_stand` | `ended-files-forgotten` | the tenant got back all that it had paid | passes |
| `7_nothing_in_term_is_deleted`, `7_held_can_be_read` | `ledger-restored` | not run: there were no backups | passes |
| `3_outage_costs_no_collateral`, `6_sound_files_pass_audit` | | passed. They guard against fixes that go too far | passes |

**One check failed after the fixes.** On the `small` profile a proof [stayed fresh](../docs/reference/health.md#when-a-proof-is-fresh) for 17.5 s, and the checker allows 15 s. With the verifiers cut off, `audit` and `status` said that all was well until 17.0 s.
The checker's limit comes from promise 3, so we left it and changed the rule: a proof now goes stale after two windows and the grace period at the latest. That changes nothing on `rig` or `production`.

## Wrong guesses

- The first `rule-changed` passed on 77e804c. Its files had gone into sectors that the gateway had opened before the last checkpoint, so the replay placed them as before. It now saves more files than those sectors hold.
- A node with three replicas failed only 2 windows of 10 under the greedy reader, because its proofs were a packet or two. The disaster now saves more files first.
- The narrow uplink took three tries. The first held bytes back in user space, so the fixed node saw none unacknowledged, let every reader send, and failed 3 windows. The second had the kernel pace each socket,
  but its rate swung widely, and the node failed 1 window of 11. On a link that `tc` limited to the same rate the node passed all 11 with no late proof, so we took both failures for the harness's.
  The third moves the rate in bounded steps. With it 77e804c still fails, and the fixed node passed 13 of 13 with no late proof.
- The colluders first hid a random hole of 1.5 replicas. So many slots were drawn again that no whole window closed in 150 s, and the checker had nothing to judge. They now hide one miss in every third slot, and a run in which too few windows close fails.

## Not covered

- A gateway that forges a checksum in an entry. The lying gateway here is a proxy, and swaps a file that was sent in parts, whose checksums cannot be compared with its copy's.
- The dashboard and the alerts, a node that invents a region, rotation of the treasury's key, and TLS to PostgreSQL.
- That an interrupted rebuild resumes where it stopped. It is interrupted, but only its result is checked.
- Pay is checked only for nodes that have no data at all. For a node that is short, the checker relies on the verdict.
- The library's uplink has no shared queue and no loss, so it is not a substitute for a test with `tc`.
