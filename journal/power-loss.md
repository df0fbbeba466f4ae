# Power loss, on 15 VMs

Killing a process leaves its writes in the page cache, so no test on one machine shows that a sync is there. An independent check founded
a `rig` network by [the documented steps](../docs/operations/deploy.md): 4 verifiers of 2 cores, and 9 nodes,
a gateway and a client of 4. A cut killed a VM's programs and dropped all that they had not synced; keys and secrets were on that disk too.
It does not tear a 4 KiB block, and any sync saves all creates and renames, so **a missing sync of a folder would not show.**

    cargo xtask diary FILE keep --uploads 3000 --reads 3000 --seconds 400    # 5,000 uploads in run 3
    cargo xtask diary FILE check

The diary holds the answer to each upload, each receipt, and each verdict as each verifier first gave it. The build was 0df2d91, dev profile.
Each run cut one or three nodes, all nodes, the gateway, one verifier and all verifiers, mostly for 1 to 3 s, and ended with a cut of every VM.
That one took the client too, so the uploads then in flight are not in the diary.

| | run 1 | run 2 | run 3 | no sync |
|---|---|---|---|---|
| a node's disk: operations and MiB a second | no cap | 100, 4 | 600, 30 | no cap |
| cuts, in seconds | 6 in 125 | 12 in 190 | 8 in 102 | 1 |
| acknowledged files | 5,443 | 6,826 | 9,886 | 618 |
| **of those, not read back exactly** | 0 | 0 | 0 | **618** |
| receipts that changed or did not verify | 0 | 0 | 0 | 0 |
| refused uploads that exist | none refused | 0 of 129 | 0 of 164 | none refused |
| unanswered uploads, neither whole nor absent | 0 of 362 | 0 of 2,460 | 0 of 1,207 | |
| segments that one of the three replicas did not serve | 0 of 342 | 0 of 765, with run 1's | 0 of 486 | **42 of 42** |
| replicas missing when a node started (its log) | 0 | 0 | 0 | **15** |
| replicas that the ledger had repaired | 0 | **41, later 63** | none of its own | 0 |
| verdicts changed at any verifier | 0 | 0 | 0 | 0 |

No log has a double vote, a healed replica or a panic. Run 2 also cut the verifiers and the gateway again 4 s into their recovery, and kept all nodes
off for 25 s. Run 3 cut the three holders of the newest receipt within a second, and every role within a second while the client lived.
The last column is the control: nodes built without the two `sync_data` calls of `node/src/store/files.rs`, cut once.

## Run 2 failed its check

No byte was lost, but the check asks that no replica be replaced, since a repair could hide a loss. Nodes owned up to 467 openings, every one `late`
and none rotten or not held. 435 of them fell in the 15 s after a restart of all nodes, when caches were cold and every read went to the disk.
Three faulty windows of 16 make a replica due, so the ledger moved sound replicas, as its rules say.

The likely cause, not tested alone: proofs go first on a disk, but two whole-segment reads could already be on their way, and at 4 MiB/s those took
the whole 500 ms deadline. At 30 MiB/s no opening was late.

**It is now mended:** a segment is read in pieces that each give way, which costs a hard disk some seeks. [Runs 1 and 2 were repeated](final-check.md#the-check-before) on d45540d,
and passed: 13,096 files, no opening owned up to as late, and no repair. An older build beside it had 567 late openings and 51 repairs.

The check first read only from the nodes that a receipt names, and found 173 segments gone without saying why. It now reads from the three that hold
the sector, and counts each repair as a breach of its own, so run 2 still fails it.

## Production across three regions, on 18 VMs

12 nodes of 8 cores with AVX-512, 4 verifiers and a gateway of 4, and a client beside the gateway; 80 ms round trips between regions, and no faults.
Traffic went through tunnels, and VMs differ in speed. One run:

    cargo xtask diary FILE keep --uploads 5000 --reads 2000 --seconds 180

| | requests | p50 | p99 | longest | refused, failed or wrong |
|---|---|---|---|---|---|
| receipt | 15,026 | 34.6 s | 53.8 s | 54.9 s | 0 |
| cold read | 2,987 | 179 ms | 318 ms | 723 ms | 0 |

No verifier counted a miss or abstained in 288 rounds, and no replica was faulty; that is a part of one 30-minute window. The files were not all read back.
The mean receipt waited 3.5 s for packing, 30.7 s for the seal and 1.8 s for admission. Of the first 28 appends the gateway sent 16 as bulk:
one tenant at this rate has about 45 MB waiting, which is where bulk begins. That may be the tail.

## With tails, on 48 nodes

At 40b1644 a diary kept 5,000 uploads a minute going against `production` on 48 nodes in four regions. Within 80 s we cut the power of all the nodes at once, then of the gateway, and then of all four verifiers, and started each again two seconds later.
Every file of the run was still masked. The check waited until all was sealed, and found nothing broken: 5,265 acknowledged files and their receipts, 321 refused ones, 411 that had no answer, and 147 acknowledged parts.
Thirteen sectors had a replica that was faulty for the slots that its node missed. All of them passed again in the next window, and none was replaced.

At cfda8d9 three whole devnets had each lost power once under load, with none of 13,470 acknowledged files broken.
