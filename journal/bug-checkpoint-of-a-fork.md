# The way back from a fork ruined the good folders

**Found by** an independent tester, a model, who followed the guide and brought back each verifier's latest `secrets_dir`. Balances were wrong for some seconds, and then the verifiers exited at every start.

**The cause.** The fork's checkpoint was still in `data_dir`. It was higher than the watermark, so it was taken for one fetched from peers, answered from, and copied over the local backup.

**The fix.** Every checkpoint is compared with the blocks on disk before it is used, backed up or offered to peers. One that the log contradicts is set aside. So is one in `data_dir` that lies beyond the log and the watermark, unless it is a backup that `secrets_dir` records.
If the log contradicts the checkpoint of f+1 peers, the verifier exits. We rejected a step in the guide that empties `data_dir`, because forgetting it would still destroy the ledger.

**The test** is `the_latest_secrets_alone_bring_the_ledger_back_from_a_fork_that_has_outgrown_it`.

**The cost.** A start opens the log twice, which has not been timed. No format changes.

## Peers that are left running on the fork

A checkpoint beyond the end of the log cannot be compared with it, and was believed if f+1 peers offered it. The verifier now asks them which block it descends from at the height of its own watermark, and exits if f+1 name one that its log contradicts.
Peers answer from their logs, and not from a confirmed state, which might need the asking verifier's vote.

The test is `a_verifier_with_its_latest_secrets_takes_no_checkpoint_from_peers_that_run_on_a_fork`. Fetching a checkpoint costs one more call, and opens the log f+1 more times.

### Peers that had deleted that block

Their checkpoint was believed. We had argued that a fork and a long absence give the verifier the same answers, and that refusing would strand every verifier that was away for longer than blocks are kept. But only the block's digest is needed, and that can be kept far longer.

Each verifier now keeps eight bytes of every executed block's digest, for the last 33 million blocks and across handovers. Peers that cannot tell no longer count by themselves. They back the word of one that can, since they may have skipped that block in an absence of their own.
If nobody can tell, the verifier waits and says what its operator can do. The test is `nor_does_it_if_they_have_deleted_the_blocks_that_would_show_the_fork`.

| rejected | why |
|---|---|
| Only refuse | A verifier that was down across one backup would need its operator, who would learn to say yes |
| Keep a digest for each checkpoint only | It misses a fork within the last 256 blocks, which is what a short rollback makes |
| List each verifier's starts in the ledger | It changes the rules, and puts a vote before every start |

The cost is one unsynced write for each block, which has not been timed, and up to 256 MiB. Fingerprints begin at the upgrade.

**What remains.** One liar is believed if no other peer can tell. A fork's checkpoint is also believed if an earlier build has already made it the local backup. Such a verifier needs its `data_dir` emptied, `secrets_dir/backup` removed, and its last backup restored if it has one.

## A catalogue that ran on the fork

The guide says to empty it, and `promises unwiped` keeps it. In its first run the gateway then refused everything, and logged without end that too few verifiers had answered.
That run demanded that uploads resume, and failed. The scenario now judges two minutes of answers, and then follows the guide. A second model checked the change.

The second run failed too. That time the gateway served from the fork's catalogue, and listed 66 keys. Once it had been emptied it listed 112.

**The cause.** A catalogue's bookmark names sectors by their ids, and a fork gives the same ids to other sectors. So the bookmark had passed sectors of the true ledger that the catalogue had never read.

**The fix.** The catalogue notes the last block from which each verifier answered its gateway, at a start and whenever the bookmark moves. Before a gateway takes the key's lease, it asks whether those blocks are on the log, with `verifier/has-block/1`.
If f+1 are not, it answers nothing, leaves the lease alone, and logs that the catalogue must be emptied.

| rejected | why |
|---|---|
| Keep the verifiers' marks in a lone gateway's catalogue too | The verifiers would exit on seeing them, and each write would need one more commit |
| Compare each passed sector's data root with the ledger's | That is millions of questions, and says nothing of sectors that were still open |
| Read everything back into the same catalogue | The two histories can give one serial, or one certificate's name, to different things |
| Empty the catalogue automatically | It has the only receipts of what was saved on the fork |

**The test** is `a_catalogue_that_ran_on_a_fork_gives_no_answer_until_it_is_emptied`.

An independent tester, a model, then showed that a lone gateway whose witness vouched for its catalogue served reads before that check, and went on. It now asks before it opens. The test is `nor_does_one_that_is_as_its_gateway_left_it`.
A second model's review found that gateways which share a catalogue still opened it in a halt, even after they had been told of the fork. They now ask too, and the test is `nor_from_one_that_ran_on_a_fork`.
The verifiers that are left in a halt may never get the catalogue's last blocks. Reads then begin after 15 s without an answer, so a fork that ran ahead of a halted ledger goes unnoticed until the ledger has passed it.

**The cost.** A start takes one more round trip, and the catalogue has one more column, which is written every eight slots.

A verifier that has deleted the block of that height, or has passed a handover, now answers from its fingerprint. The test is `nor_does_one_whose_blocks_the_verifiers_have_deleted`.

**What remains.** A verifier that has neither the block nor its fingerprint still says yes, and f+1 such answers are believed. If it said nothing, a gateway would refuse every catalogue that is older than the fingerprints, including a true one that was stopped for the verifiers' upgrade. That needs a third answer, and a way for the operator to vouch for a catalogue, and neither has been built.
So verifiers cannot tell if they run release 0.2, or if the block is older than their fingerprints. Nor can a catalogue that release 0.2 ran on the fork. Then the guide's step is still the only guard.
`a_catalogue_of_a_fork_hides_no_file_although_the_verifiers_cannot_tell` is expected to fail.

With the fix, every check of the gateway's answers held in `promises unwiped`. Two checks still objected that the ledger went back, which the scenario itself forces. They now judge the fork and the true ledger each by itself.
