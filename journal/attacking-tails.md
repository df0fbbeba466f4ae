# Attacking tails

An independent check of the write path with pads, at 4127533, by someone who wrote none of it. We read the ledger's rules, the verifier's inspections, the node's intake, custody and sealing, the mask, and the clients' checks of
receipts and health. We tried to break each promise as a node, three conspiring nodes, a gateway, a peer, a reader and f verifiers. Every finding in the first table had a test that failed before its fix.
We did not attack the seal itself, ran nothing on `production` or on a slow disk, and did not read the gateway's planner beyond its use of pads.

## What broke, the worst first

| what could be done | why | fix | test |
|---|---|---|---|
| **Get a sealed certificate for a file that was lost, and that nobody ever sealed.** A lab is told to wait for that certificate before it deletes its own copy. A forged repair could be in one too | Repair counts a tail as sealed as soon as it takes the seat, with placeholders or on a sample | A repaired tail is certified once it is decoded in full, and only up to its first placeholder. Until then a batch's certificate names the three masked copies | `sealed_certificates` |
| **Stop every other lab's uploads to a node, for free,** with one page for each pad every three slots | Promises hid pads from `FreePads`, and a gateway sends nothing to a node that has none. So the rule that takes promises from a hoarder never ran. The old test used a payer that ignores `FreePads` | The answer counts the caller's share of others' promises | `an_owner_that_hoards_promises_does_not` |
| **Get an honest node faulted, as f verifiers, while one honest verifier is cut off** | The two are f+1. After 5 s of their old list the node took it for a rollback, and dropped its tails' tasks. It would then abandon seals, and delete masked pages that were still drawn | An older list takes 2f+1 | `a_liar_and_a_verifier` |
| **Stay masked and unfaulted for many windows:** 16 on `rig` with 64 small sectors, by arithmetic, where the documents said two | A commit stops the clock, and a verifier's patience began at a failed call. A node that answers just inside the timeout fails none | A verifier waits one window in all for a node's seals. Its own decodes and stalls do not count | `a_node_that_hands_over`, `a_node_that_has_been_slow` |
| Have all of a node's pads lent at once, whatever its ration, and so make it overdue | A promise lasts 3 slots and a signature 60, and each new promise took another pad. A test even required that | Only the lowest-numbered pads within the ration are promised | `hoarded_signatures_name_no_more` |
| Fill a nearly full disk, so that an owed seal has no room | Only a segment's first batch was checked for room, and a later one need follow nothing | Later batches are checked once batches outgrow the pads' reserve | `batches_that_are_never_appended` |
| Take all of a verifier's turns for batches, seals or pads, with 16, 12 or 4 slow nodes | Only retries were held to half of the turns | Nodes that were lately slow share that half | `nodes_that_are_slow` |
| Make a node write and sync without limit | A batch that is sent again counts against no quota, and was written again | It is written only if it is damaged | `sending_a_batch_again` |

The first fix has a price. If a node dies with a tail, a lab that waits for the seal now also waits for the backlog, which can be days after a large loss.

## What held

- **Receipts.** We found no way to a certificate without three signatures, three first challenges and three full checks. Places cannot overlap or be reused, and a signature binds the replica, the place, the pad and the commitment.
- **Pay.** Only what is sealed when a window opens earns. Sealing clears no fault and no debt.
- **Reads.** Every byte is checked against its batch's hash. A shared segment's root covers its index page and its zeros, and a grant opens only its own batch.
- **Deleting.** Masked pages go only after the node has found each batch in its own sealed copy. A batch that a verifier has touched goes through the trash.
- **Collateral.** Only bytes under a node's own commitment can be a forgery, so no gateway, peer or f verifiers can take it.
- **`leave_time_to_seal`** runs once for each segment, by five eighths of a window at the latest. It moves no deadline on `rig` or `production`.
- **Fresh draws that begin 3 to 7 slots late** gain a cheater nothing. It must show every byte just before, and pass the draws afterwards.
- **Void fresh draws** need an honest verifier to have seen the leaves. They earn nothing, and do not stop the seal's clock.

[The table of cheaters](../docs/design/attacks.md#cheaters-on-pads-and-tails) gained four: hints of a pad, another node's pad, an altering append and slow seals. Our first hint keeper was never caught, and rightly.
Its batch had 15 pages, and the half of the pad that it kept began with those.

## Fixed since

The check left twelve findings open, which it had found by reading. Each of these has a test that fails without its fix.

| what could be done | fix | test |
|---|---|---|
| Make proofs late on a spinning disk, with 32 syncs of 16 MiB at once | Pads and large batches wait for proofs' reads, and at most 32 MiB and one more are written at once. We have not measured this on a spinning disk | `a_pad_and_a_large_batch`, `only_two_full_batches` |
| Give a node an old time or an old list of batches, as a liar with a verifier that is cut off | A verifier that only f others vouch for holds its answers back, so that newer ones come first. Refusing to answer would have made a halted ledger unreadable, and a fix in each caller would have missed the next one | `a_verifier_that_hears_only_a_liar`, `a_halted_ledger_is_still_read` |
| Stay masked for about three and a half windows | A check that begins after the deadline has that much less time, down to half a window. We did not take the other half, since slow verifiers can be why it began late | `no_node_stays_masked`, `a_check_that_began_after` |
| Take the cores that an owed seal needs, by sending one batch again and again over a fast link | A node masks nothing while a running seal has less than a quarter to spare | `no_batch_is_masked_while` |
| Make nodes refuse a gateway for a week, as a peer that fails its batches | A refused batch counts only in its own sector, which the refusal has closed. Keys are free, so the owner's quota never bounded more than that | `batches_that_verifiers_have_seen` |
| Take 4 GiB of a verifier's memory, by withholding the last byte of 128 large batches | Large batches are limited by their bytes, in all and for each node | `large_batches_that_hang` |
| Lose a tail that was restored from a backup, and have `audit` call it proven | The replica's proof keeps the backup's date until it is sealed | `a_restored_tail_has_no_fresh_proof` |

## Left open, the worst first

We found these by reading, and have tested only the bound in the second.

1. **Load that comes after a node has taken its segments can fault it.** If all its pads complete at once and late, the ration leaves about twofold slack. Labs' reads and masking now give way before a seal is late.
   Other programs on the machine do not, and nor do the decodes that verifiers and repairers ask for.
2. **Conspirators can stay masked for two and a half windows, and not one:** one to commit, one for a check, and half for a check that waited behind it. Decoders add up to half a window to each check. Six nodes fill the slow half
   of a verifier's turns, and only a node whose turn it is loses time, so a larger gang gains more. They earn nothing, and the file shows as not sealed. One window is out of reach while a commit stops the clock, and
   without that rule slow verifiers would fault honest nodes.
3. **Sixteen nodes can still hold up every receipt once,** for a call's timeout, before they are known to be slow. Just under the threshold for slowness they can add up to 5 s on `production` for good. Eight can do it to batches of over 1 MiB.
4. **The check backlog stops a node's intake whoever is to blame.** Nodes with hundreds of seals at the head of the shared first-challenge queue can delay everyone's past its limit. That takes hundreds of sectors on each, which is cheap only on a small network.
5. **Many keys still crowd promises.** With a sector and a key for each pad, a hoarder leaves every other owner one promise at a time. A closed sector will do, since a node does not ask again whether it is open.
6. **Later batches are free** within a slot's free room. That is about 128 rounds a second on `production`, half as many again as the design load, and beyond it everybody pays for room.
7. **A restored tail is not challenged** until it is sealed, since its node may rightly have deleted the masked pages. It no longer shows as proven meanwhile.
8. **A retired replica's pads stay lent,** so a node that comes back after its replicas were replaced has fewer to lend until the backlog is decoded.
9. **Old answers are slowed, and not ruled out.** For 3 s after a verifier is cut off, and to a caller whose links to the other honest verifiers take over a second, it and the liars can still answer first.
10. A replica that is due for repair, but has no repairer yet, keeps its collateral if it seals and passes the next window's sweep. Any faulty replica may do the same.

## The fault tests that moved

We compared the tests at 0558d12 with those that replaced them. These are less strict:

- Test windows went from 6 slots to 12. A bound that is stated in windows is twice as long in seconds, and a cheater faces twice the draws in each. The test of a deleted disk keeps its bound of 11 slots.
- The nine seeds of the simulation that once found a bug now draw other histories, and nobody has shown that they still reach those bugs.
- `5_receipts_stand` does not compare the commitment of a replica that has sealed since its batch was certified.
- The census in `7_nothing_in_term_is_deleted` takes a sealed segment in a batch's place for that batch, without decoding it.
- `sectors_with_the_fewest_survivors_go_first` now allows a less urgent repair on a node that could take no urgent one.

Eight more were weaker for a while and have been mended: the deleted disk with sealed data, the exact forfeit for a false seal, the storms with pads, the stalling node, a failed sync of a batch,
an abandoned seal's place in the queue, a verifier's memory while batch checks hang, and a disaster that corrupts a masked segment (`tail-corrupted`).
