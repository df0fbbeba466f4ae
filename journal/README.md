# The journal

One page for each decision: the problem, the options with their numbers, the choice, and what we guessed wrong.
Many figures were taken on a busy machine, and each page says so. [Bugs](bugs.md) lists the earlier bugs, and how each was found. Later ones have [a page each](#bugs).

**Speed today.** [Where the time goes](where-the-time-goes.md)

**At the start.** [Choices made by argument](first-choices.md): full decodes, placement, the cipher, the encoding and two libraries

**The seal.** [Why this one](seal-construction.md) · [the mix](seal-mix.md) · [the graph](seal-graph.md) · [the attacks](seal-attacks.md) ·
[how many rounds](seal-rounds.md) · [how long a segment](seal-segment-size.md) · [the kernels](seal-kernels.md), and [their third pass](seal-third-pass.md) · [where a batch's labels lie](seal-memory-layout.md) · [an independent review](seal-review.md) · [restoring the margin](seal-margin.md)

**Proofs.** [Leaves and blocks](leaf-and-block-size.md) · [the sweep and the draws](challenge-schedule.md) · [rounds and void slots](rounds.md) ·
[pacing and stale beacons](pacing-and-stale-beacons.md) · [abstaining, and making up voids](abstention.md) · [fake outages](fake-outages.md) · [a full link](full-link.md) · [witnesses, and why they went](witnesses.md) · [the storm at the verifiers](proof-storm.md) · [sampling masked copies](sampled-masked-copies.md) · [lanes on the node](lanes-on-the-node.md)
- [The storm with data roots and lanes](storm-with-lanes.md)
- [A lean verifier](a-lean-verifier.md)

**The ledger.** [Order, then execute](order-then-execute.md) · [its store](state-store.md) · [the state digest](state-digest.md) · [backups](ledger-backups.md) · [consensus timers](consensus-timers.md) ·
[never voting twice](never-vote-twice.md) · [resharing](resharing.md) · [a refusal closes the sector](refusal-closes-the-sector.md) ·
[tails and their deadlines](tails-in-the-ledger.md) · [money](money.md) · [outages and maintenance](outages.md) · [the repair queue](repair-queue.md) · [copysets](copysets.md) · [unreadable replicas and lost segments](lost-segments.md) · [the repair reserve and regions](repair-reserve.md) · [closing the abuses](abuses.md) · [the flood at the ledger](flood-at-the-ledger.md) ·
[receipts without consensus](lanes.md) · [how a verifier votes in lanes](voting-in-lanes.md) ·
[recovery that never rolls back](no-rollback.md) · [upgrading a live network](upgrading-a-live-network.md) · [offers of copies](offers.md)

**Nodes and links.** [Installing and packaging](installing.md) · [the disk layout](node-disk-layout.md) · [who seals when](sealing-scheduler.md) · [tails on a node](tails-on-a-node.md) · [the transport](transport.md) · [deleting, and the trash](trash.md) · [sharing the uplink](uplink.md) · [decoders](decoders.md) · [on many machines](many-machines.md) · [scaling out](scaling-out.md) · [what an operator is told](operators.md) ·
- [What a byte costs a node](node-cost-of-a-byte.md)
- [The stock of pads, and how long one is lent](stock-of-pads.md)
- [Bytes on lanes](bytes-on-lanes.md)
[pacing a verifier's replies](pacing-a-verifier.md)
- [Reads under overload](reads-under-overload.md)
- [Unsealed copies](unsealed-copies.md)

**The gateway.** [Entries by content address](entries-by-content-address.md) · [the linger](linger.md) · [moving early](moving-early.md) ·
[the catalogue](catalogue.md) · [ordering and retries](ordering-and-retries.md) · [multipart](multipart.md) · [large uploads](large-uploads.md) · [a request's time outside the archive](outside-the-archive.md) · [stock clients](stock-clients.md) ·
[sharing a catalogue](sharing-a-catalogue.md) · [keeping files hidden](keeping-files-hidden.md) · [the end of a term](the-end-of-a-term.md) · [renewal](renewal.md) · [stale answers](stale-answers.md) · [reading without verifiers](reading-without-verifiers.md) · [rebuilding with gaps](rebuilding-with-gaps.md) · [rebuilding, auditing and waiting in terms of batches](reading-batches.md) ·
[one schema and one migration](catalogue-schema.md) · [its crates and parts](gateway-crates.md) · [differences from S3](differences-from-s3.md)
[uploads that share statements](grouped-writes.md) · [the lease beside the work](lease-beside-the-work.md)

**For people.** [What a lab need not take on trust](labs-and-dashboard.md) · [fresh evidence, and false checksums](fresh-evidence.md) · [keyless receipts](keyless-receipts.md) · [keys, public buckets and the access log](access.md) · [tags, conditional deletes and the lab's page](tags-and-the-lab-page.md) ·
[checking, and not guessing](checking-not-guessing.md) · [restoring a folder from receipts](restoring-from-receipts.md) · [where f+1 verifiers are not enough](old-answers.md)
[collecting receipts](collecting-receipts.md) · [keys that a lab issues](keys-that-a-lab-issues.md) · [monthly statements](monthly-statements.md)

**Speed.** [A benchmark across regions](run-across-regions.md) · [the slow receipts of lanes](slow-receipts.md) · [receipts that waited for TCP's window](congestion-windows.md) · [the planner held back a real day](pacing-a-real-day.md) · [what a byte costs a gateway, and why folders were slow](large-files-and-copies.md) · [refusing uploads by their expected wait](overload.md) · [quick receipts, against waiting for the seal](quick-receipts.md) · [the ration of seals](seal-ration.md) · [the seal queue](seal-queue.md) · [figures from before](performance-before.md) · [the baseline](baseline.md) · [sharing the cores](sharing-the-cores.md) · [why a seal changes cores](roaming.md) · [alone or in lanes](alone-or-in-lanes.md) · [the flood](flood.md), and [with one seal queue](flood-with-tails.md) · [sending batches](sending-batches.md) · [reading real bytes](reading-real-bytes.md) · [a real day on 150 machines](a-real-day.md)

**Checking it.** [The devnet and its tests](devnet.md) · [storms](chaos.md) · [disasters](disasters.md) · [cheaters](cheaters.md) · [model checks](model-checks.md) ·
[simulation](simulation.md), and [of the gateways](gateway-simulation.md) · [checking tails](checking-tails.md), and [attacking them](attacking-tails.md) · [power loss](power-loss.md) · [an independent review of the protocol](protocol-review.md), [a second](second-review.md) and [a third](third-review.md) ·
[a review of the code](code-review.md) · [the check after the last fixes](final-check.md) · [the check of the promises](promise-check.md) · [tests on a slow machine](slow-machines.md) ·
[the limits of verdicts](checking-the-limits.md) · [the gate](the-gate.md)
- [Telling a restart from a restore](restart-or-restore.md)

## Bugs

Each page says how the bug showed, its cause, the fix, the test and the cost. These are open, at least in part:

- [Reads stop early in a halt, after a restart of all gateways or beside a standby](bug-long-halt-stops-reads.md)
- [Reads over a slow link sent bytes again and again, or failed while they were arriving](bug-slow-reads-sent-again.md)
- [A payer with a hundred open demands made others' fail](bug-one-payer-holds-up-demands.md)
- [One lying verifier all but halted the ledger, and could fill the others' disks](bug-liar-halts-consensus.md)
- [A verifier's own delays failed an honest seal, and a few nodes held up every receipt](bug-own-delays-fail-a-seal.md)

What remains of these is a [stated limit](../docs/reference/promises.md#limits-of-verdicts):

- [A miss is forgotten if f+1 verifiers stall at that moment](bug-miss-during-a-stall.md)
- [A node that is short of cores seals late, and goes unpaid](bug-busy-node-seals-late.md)
- [The end of a window left a node no time to commit its seal](bug-no-time-to-commit.md)
- [Five promises that verdicts do not keep](limits-of-verdicts.md)
- [Short outages of the verifiers' links cost honest nodes collateral](bug-short-outages-cost-collateral.md)
- [A verifier's pause hid an outage of its link, and honest nodes got strikes](bug-pause-hides-an-outage.md)
- [A node that stayed up and could not seal forfeited more than a dead one](bug-unsealed-tail-forfeits.md)

These are fixed, or went with the code that had them:

- [A closed connection to PostgreSQL restarted the gateway](bug-closed-connection-restarts-gateway.md)
- [A site that restarted with a verifier down served nothing for 315 slots](bug-restart-with-a-verifier-down.md). That [reads stop in a long halt](bug-long-halt-stops-reads.md) is a limit
- [An honest node with a choked uplink forfeited its collateral](bug-choked-uplink-forfeits.md)
- [Hosts, paths and disks that cannot work](bug-hosts-paths-and-mounts.md)
- [A rebuild showed a file whose tombstone had ended](bug-tombstone-ended-unseen.md)
- [One bad entry stopped a whole walk](one-bad-entry.md)
- [A restore withdraws verdicts, and gave others under the same names](bug-restore-withdraws-verdicts.md)
- [A catalogue that was copied while its gateway ran was served as whole](bug-torn-copy-of-the-catalogue.md)
- [Files from after a backup were lost if the catalogue was lost too](bug-restore-and-lost-catalogue.md)
- [After a restore, an old catalogue preferred a file's forgotten copy to the proved one](bug-old-catalogue-after-a-restore.md)
- [After a restore, a write was dropped while two of its holders were only down](bug-two-silent-holders.md)
- [`audit` gave the wrong verdict in four ways](bug-audit-wrong-verdicts.md)
- [After a restore, the holders of later files could leave before they were searched](bug-left-after-a-restore.md)
- [`get` with a masked receipt replaced the sealed one](bug-masked-receipt-replaced-the-sealed.md)
- [A restarted verifier answered before its peers knew of its new build](bug-new-build-announced-late.md)
- [`audit` left out files that the lab had saved with another access key](bug-audit-left-out-a-second-key.md)
- [The simulation missed two planted bugs](bug-planted-bugs-missed.md)
- [Unharmed nodes sealed late, for a cause that is still not shown](bug-unharmed-nodes-seal-late.md)
- [A rebuild advised giving up files that were intact](bug-intact-batch-given-up.md)
- [After an interrupted `rm`, `audit` blamed the gateway for the lab's own deletions](bug-interrupted-rm-left-no-record.md)
- [With a key that had only ever audited, `audit` passed over a removed file](bug-audit-with-a-second-key.md)
- [A refused batch left open the sectors of its hedges and of a rejected append](bug-refused-batch-left-sectors-open.md)
- [After a restore, the last acknowledged write was dropped if one of its nodes had lost its disk](bug-last-write-lost-with-one-disk.md)
- [A last holder with only part of a sector was no source for repair](bug-partial-survivor-stranded.md)
- [An old copy kept the only room from the repair that it was waiting for](bug-old-copy-kept-the-only-room.md)
- [After a restore, files whose replicas had all moved were never proved again](bug-moved-replicas-after-restore.md)
- [An unfinished repair was deleted although it was the last copy](bug-unfinished-repair-released.md)
- [What a ninth failed repair had copied was forgotten](bug-ninth-leftover-forgotten.md)
- [A verifier whose link was full only on the way out blamed honest nodes](bug-full-uplink-blames-nodes.md)
- [A dump that was restored only in part was taken for a whole catalogue](bug-partly-restored-dump.md)
- [After a restore, a repair could get the id of one from the lost history](bug-repair-id-reused.md)
- [A network that began under version 8 of the rules was replayed under version 9](bug-genesis-replayed-under-new-rules.md)
- [A node could not start on a read-only disk, and went on offering its room](bug-read-only-disk.md)
- [Some tests failed when the machine was very busy](bug-tests-raced-a-busy-machine.md)
- [A sector that a restored ledger had forgotten was taken for one that had ended](bug-forgotten-taken-for-ended.md)
- [A newer backup's files were never read if it was restored after an older one](bug-newer-backup-not-read.md)
- [After a second restore, a sector that had ended made every name give 503](bug-ended-sector-after-second-restore.md)
- [After a restore from a very old backup, renewed files were passed over in silence](bug-term-old-files-passed-over.md)
- [`tenant list` said that nothing was spent while the catalogue was empty](bug-usage-of-an-empty-catalogue.md)
- [After a restore, files on nodes that had joined since the backup could be missed](bug-later-nodes-not-searched.md)
- [A repeated completion named a version that did not exist](bug-completion-named-an-unused-version.md)
- [`put` saved a file's new bytes under its old time and mode](bug-new-bytes-old-time.md)
- [The guide allowed a restore with gateways that could not search the nodes](bug-search-across-releases.md)
- [After a restore, a copy was acknowledged on pieces that the ledger lacked](bug-copy-shared-forgotten-pieces.md)
- [`put` of a file that grew on the way failed, but replaced the good version](bug-growing-file-replaces-a-version.md)
- [`put` skipped a file that an interrupted write was about to replace](bug-put-skips-under-a-write.md)
- [pyarrow could not save a file whose completion had to wait](bug-pyarrow-gives-up-on-a-completion.md)
- [zarr took a refused deletion for a saved one](bug-refused-batch-delete-read-as-success.md)
- [`?receipt=sealed` could answer with a masked receipt](bug-sealed-receipt-of-another-version.md)
- [After a start with a gap, serials were given out twice, or out of order](bug-serials-given-out-twice.md)
- [A gateway that never ran for a whole window renewed nothing](bug-short-runs-renew-nothing.md)
- [`put` could not finish once the gateway had lost a part's bytes](bug-rotten-part-never-resent.md)
- [A public file that could not be looked up was said not to exist](bug-failed-lookup-read-as-absent.md)
- [Anyone could load the catalogue through `/_ready`](bug-ready-loads-the-catalogue.md)
- [`/_ready` said yes while the ledger was halted](bug-ready-in-a-halt.md)
- [s3fs took a refused upload for a saved one](bug-late-refusal-read-as-success.md)
- [`audit` passed when the lab's own receipt was damaged or behind a link](bug-damaged-own-receipt-ignored.md)
- [`aws s3 sync` skipped an edit that was made while an upload was completed](bug-late-time-hides-an-edit.md)
- [A condition on a date took a newer version of the same second for the old one](bug-date-fits-two-versions.md)
- [The key ceremony hung after one founder restarted](bug-ceremony-hung-after-a-restart.md)
- [A file that was put back after `rm` was no longer watched](bug-restored-file-unwatched.md)
- [An append through s3fs replaced the file during an outage](bug-s3fs-replaces-a-file.md)
- [A change of metadata undid an upload or a deletion](bug-self-copy-undoes-a-write.md)
- [Requests that a gateway refused while it could not serve were not in the access log](bug-refusals-not-logged.md)
- [A rollback went unnoticed although the lab had every receipt](bug-rollback-unnoticed.md)
- [A short rollback went unnoticed](bug-short-rollback-unnoticed.md)
- [After a restore, a replaced gateway served old versions and could lose its successor's writes](bug-standby-after-a-restore.md)
- [Read-only mode served an empty or half-rebuilt catalogue as if it were whole](bug-read-only-unfinished-catalogue.md)
- [After a restore, a node that had moved never told the ledger again](bug-moved-node-after-a-restore.md)
- [A refused write replaced the saved file after a restore, although the catalogue was kept](bug-refused-write-after-a-restore.md)
- [An old disk undid an abort](bug-abort-undone.md)
- [A liar and a verifier that was cut off kept a deposed gateway answering](bug-liar-confirms-a-lost-lease.md)
- [A gateway that was frozen with both its clocks gave stale answers](bug-frozen-clocks.md)
- [An acknowledged, listed part was gone](bug-acknowledged-part-lost.md)
- [A backup made after a replacement could not be restored](bug-backup-after-replacement.md)
- [Repairs that had no place hid the rest of the queue](bug-blocked-repair-queue.md)
- [An older request undid an acknowledged change to a bucket](bug-bucket-change-overtaken.md)
- [The catalogue kept every certificate for ever](bug-certificates-never-deleted.md)
- [A change of seal stopped every upload](bug-change-of-seal-stops-uploads.md)
- [Checkers were cited for runs in which they judged nothing](bug-checkers-judged-nothing.md)
- [`put` spent a lab's credit on several files, and saved none](bug-credit-bought-no-file.md)
- [A gateway that was cut off from the verifiers kept the lead](bug-cut-off-gateway-led.md)
- [A bucket's deletion and a put into it both succeeded](bug-deleted-bucket-returns.md)
- [Deleted files came back after a restore of the ledger and a rebuild](bug-deleted-files-returned-after-a-restore.md)
- [A deposed gateway erased its successor's charges](bug-deposed-gateway-erased-charges.md)
- [A devnet could wait for ever for one founder](bug-devnet-waited-for-a-founder.md)
- [A gateway could make `get` deliver any bytes as checked](bug-draft-swapped.md)
- [A file that was named like a folder hid that folder](bug-file-hid-a-folder.md)
- [A node did not serve its tails when its first disk came back](bug-first-disk-returns-without-tails.md)
- [A forger kept its collateral by giving notice](bug-forger-leaves-with-its-stake.md)
- [Junk could keep nodes from redeeming, and repairers from demanding](bug-free-room-used-up.md)
- [A stranger stopped uploads by announcing a sector that does not exist](bug-future-sector-stops-uploads.md)
- [Three states from which a gateway never recovered](bug-gateway-never-recovered.md)
- [`get` replaced devices, and could fill a disk](bug-get-harmed-the-machine.md)
- [The ledger released the last sound copy](bug-last-copy-released.md)
- [An evicted node was let go while it held the only copy](bug-last-holder-let-go.md)
- [Listings renamed keys with a carriage return](bug-listing-renames-keys.md)
- [A node that once could not serve was never given work again](bug-mended-node-gets-no-work.md)
- [Verifiers that missed a handover kept a deposed gateway answering](bug-missed-handover.md)
- [An honest node forfeited copies that it still had, or could have healed](bug-node-forfeits-what-it-has.md)
- [Nodes that were registered and never started stopped every window](bug-unstarted-nodes-stop-windows.md)
- [A copy on an unplugged disk could not be redeemed if verifiers had asked for it](bug-unplugged-disk-taken-for-concealment.md)
- [A node that admitted its losses forfeited as if it had refused to serve](bug-admitted-losses-taken-for-refusal.md)
- [A node's own repairs used up the slack of the seals that it owed](bug-repairs-make-seals-late.md)
- [An honest node made its own seal late](bug-node-makes-its-own-seal-late.md)
- [A node erased its misses by stalling the verifiers](bug-node-stalls-its-verifiers.md)
- [A file ended although its renewal was paid for](bug-paid-file-ended.md)
- [The read cache, and three fixes, were hardly tested](bug-tests-missed-the-cache.md)
- [A deleted file could come back from a second copy](bug-second-copy-outlived-its-tombstone.md)
- [After a restore, files from after the backup were never proved again](bug-files-after-a-backup-unproved.md)
- [After a long outage and a restore, nodes deleted the last acknowledged write](bug-restore-trashed-the-last-write.md)
- [Restoring a newer backup after an older one lost a segment that both had](bug-newer-backup-lost-a-segment.md)
- [A verifier could panic while it stopped](bug-panic-while-stopping.md)
- [A role gave up its pid file before its ports](bug-pid-file-unlocked-early.md)
- [A test took a receipt's date for the end of its sector](bug-test-assumed-an-end.md)
- [A failed `put` replaced the good version with a torn one](bug-put-saved-a-torn-file.md)
- [Readers could make an honest node's seal late](bug-readers-make-seals-late.md)
- [A rebuild believed f+1 verifiers about where a piece might be](bug-rebuild-believed-too-few.md)
- [A kept receipt was replaced without a sync](bug-receipt-replaced-unsynced.md)
- [An upload that the gateway refused took all of a lab's credit](bug-refused-upload-charged.md)
- [A renewal was charged twice if ledger and catalogue were lost together](bug-renewal-charged-twice.md)
- [Sound, funded files ended because their charge could not be recorded](bug-renewal-waited-for-its-charge.md)
- [Just after a restore, a gateway could not read files from after the backup](bug-restored-gateway-could-not-read.md)
- [After a restore, a file from before the backup got an invalid receipt](bug-certificate-of-a-lost-history.md)
- [Retired tails used up a node's ration](bug-retired-tails-use-the-ration.md)
- [After most nodes had been away, one dead node could stop every window](bug-returning-nodes-stayed-absent.md)
- [A revoked key went on overwriting and deleting](bug-revoked-key-still-writes.md)
- [Checksums and conditions were ignored](bug-safeguards-ignored.md)
- [A sector's count of sealed segments went back down](bug-sealed-count-went-down.md)
- [Empty sectors on dead nodes stopped every upload](bug-sectors-on-dead-nodes-stopped-uploads.md)
- [Large files could not be read over an ordinary link](bug-slow-link-reads.md)
- [Large files could not be saved over a slow link](bug-slow-link-uploads.md)
- [Four smaller holes in access](bug-small-holes-in-access.md)
- [A rebuilt gateway served overwritten versions](bug-stale-while-incomplete.md)
- [One stranger took a server's memory, or filled its log](bug-stranger-takes-memory.md)
- [One flipped bit in a node's metadata destroyed sound data](bug-rotten-metadata.md)
- [A node that had never failed forfeited its collateral](bug-faultless-node-forfeits.md)
- [One stranger could get uploads refused on a machine that was short of cores](bug-stranger-on-busy-cores.md)
- [A stranger that called while a verifier started counted as known for ten minutes](bug-stranger-known-after-a-restart.md)
- [One tenant, or one key with limits, could stop the others](bug-one-tenant-stops-the-others.md)
- [One stranger stopped every gateway, or got an honest node faulted](bug-stranger-takes-the-threads.md)
- [A successor was dealt more than its share of a flood](bug-successor-gets-too-much.md)
- [Nothing tested that a node syncs its folders, or survives torn writes](bug-syncs-were-untested.md)
- [Tests failed now and then because their own harms raced the system](bug-tests-raced-their-own-harms.md)
- [A `transfer` that timed out did not say that it may still apply](bug-transfer-in-doubt.md)
- [Conspirators passed windows after their seal was due](bug-unchecked-seals-passed.md)
- [With one silent verifier, a demand blocked every later one](bug-undecided-inspections.md)
- [An unsupported S3 call overwrote or deleted the file](bug-unknown-operation-overwrites.md)
- [An unreadable replica was paid for the window in which it was replaced](bug-unreadable-replica-paid.md)
- [After an empty upload, boto3's next one hung](bug-upload-hangs-after-empty-one.md)
- [A verifier that had missed a restore stopped, and blamed its build](bug-missed-restore-read-as-divergence.md)
- [A verifier that slept through a handover lost its share at a restore](bug-sleeper-loses-its-share.md)
- [A verifier that resumed under an old committee never caught up](bug-verifier-stranded-on-an-old-chain.md)
- [Restoring a folder to a time left out files that had been deleted and put again](bug-versions-of-one-second.md)
- [`put --wait-sealed` missed an edit that was made while it waited for another file](bug-wait-sealed-missed-an-edit.md)
- [Audits passed while the lab's only receipt for a file ran out](bug-own-receipt-ran-out.md)
- [`put` saved the drafts of an unfinished `get`, and the folder could then not be fetched](bug-drafts-were-saved.md)
- [`put --wait-sealed` gave up after 20 minutes](bug-wait-sealed-gave-up.md)
- [`put --wait-sealed` succeeded with two replicas gone](bug-wait-sealed-vouched-for-one-copy.md)
- [A sealed receipt named a repair that had only been sampled, and was forged](bug-sampled-repair-certified.md)
- [`audit` called a file proven while one of its replicas was a repair that had only been sampled](bug-audit-passed-a-sampled-repair.md)
- [A sector's roots could not be learnt if only its ninth holder had one](bug-ninth-holder-never-asked.md)
- [An upload could never finish once the network had lost one of its parts](bug-lost-part-never-asked-for.md)
- [`rm -r` of a folder also deleted the file of the same name](bug-rm-of-a-folder-took-a-file.md)
- [`rm` with a new key recorded the deletion on another tenant's receipt](bug-rm-marked-another-tenants-receipt.md)
- [A symbolic link to itself stopped `put`](bug-link-to-itself-stopped-put.md)
- [`put` left out the files behind more than 40 symbolic links, and exited 0](bug-deep-links-skipped.md)
- [`rm -r` succeeded, and files then appeared in the folder](bug-rm-missed-writes-in-flight.md)
- [`put` said that nothing was saved, when it could not know](bug-put-said-nothing-was-saved.md)
- [`put --wait-sealed` missed three more kinds of change](bug-wait-sealed-missed-a-change.md)
- [The gateway's error messages were shown with XML's escapes](bug-escaped-error-messages.md)
- [A folder whose stamp was cut short was said to be another's](bug-short-stamp-blamed-the-key.md)
- [A write-only key got a 200, and nothing was saved](bug-write-only-key-saved-nothing.md)
- [Making a bucket could overtake its deletion, and so keep its old settings for a while](bug-making-overtook-a-deletion.md)
- [With every node dead, an upload could wait for ever](bug-upload-waits-for-dead-nodes.md)
- [`/_ready` hung behind one silent connection to PostgreSQL](bug-ready-hangs-with-the-database.md)
- [A PUT was taken for a retry, although the file's tags had changed](bug-put-joined-past-new-tags.md)
- [A rebuild doubted files although every tombstone had been kept](bug-needless-doubts.md)
- [The planner held back a real day](pacing-a-real-day.md)
- [One admission controller](admission.md)
- [Small and medium files stay out of whole-segment batches](small-files-in-a-surge.md)
- [What a byte costs a gateway, and why folders were slow](large-files-and-copies.md)
- [Refusing uploads by their expected wait](overload.md)
- [The gateway's side of lanes](lanes-at-the-gateway.md)
- [Object Lock: keeping a version whatever a stolen key does](object-lock.md)
- [SSE-C: files that only a lab's own key opens](customer-keys.md)
- [Closing a lane that too few verifiers remember](stranded-lanes.md)
- [Where a real day's time goes](pads-in-a-real-day.md)
- [Busy nodes cost a gateway its sectors](bug-busy-nodes-cost-sectors.md)
- [Performance before lanes](performance-before-lanes.md)
- [A real day on lanes, and the way to the peak hour](a-real-day-on-lanes.md)
- [An audit said that files were renewed, for a lab with no credit](bug-audit-guessed-at-renewal.md)
- [`audit` passed while the lab's own receipt read nothing](bug-audit-passed-a-dead-receipt.md)
- [A file on a backup from just after its receipt was lost with the catalogue](bug-backup-before-the-certificate.md)
- [A segment on a bad block was never healed](bug-bad-block-never-healed.md)
- [Brief legal holds kept a file almost free](bug-brief-holds-kept-a-file-free.md)
- [A bucket was deleted while a version in it was being locked](bug-bucket-deleted-with-a-lock.md)
- [The way back from a fork ruined the good folders](bug-checkpoint-of-a-fork.md)
- [Three stock clients mistake a refusal](bug-clients-mistake-a-refusal.md)
- [A copy of a named version published a withdrawn file again](bug-copy-undid-a-change-of-tags.md)
- [A damaged local backup was never mended](bug-damaged-local-backup.md)
- [An evicted node with the last copy was no source](bug-departed-node-was-no-source.md)
- [A key with `/./` in it has no receipt for the lab](bug-dot-in-a-key.md)
- [A gateway that started early on the new release could not go back](bug-early-gateway-migrates.md)
- [A test took a file whose proofs were excused for one whose holders had failed](bug-excused-is-not-failed.md)
- [One failing disk stopped every upload](bug-failing-disk-stopped-all-uploads.md)
- [A test that failed in CI left too little to find the cause](bug-failures-left-no-evidence.md)
- [A file escaped a default that was set while its body arrived](bug-file-escaped-the-default-lock.md)
- [The forecast of a lab's credit left out its locked files](bug-forecast-left-out-locks.md)
- [Verifiers forked while most nodes were away](bug-fork-while-most-nodes-were-away.md)
- [`get` destroyed edits that were saved nowhere](bug-get-destroyed-unsaved-edits.md)
- [`get` merged two files on a disk that ignores case](bug-get-merged-names-on-exfat.md)
- [A `get` that overlapped an `rm` erased the record of the deletion](bug-get-undid-the-record-of-an-rm.md)
- [A disk that was away for a window left two replicas for good](bug-given-up-replica-never-passed.md)
- [One badly signed request took 500 MB](bug-header-signed-many-times.md)
- [One hung disk stopped reads from a node's sound disks](bug-hung-disk-stopped-all-reads.md)
- [Idle payers can hold every pad](bug-idle-payers-hold-every-pad.md)
- [`mc mv` deleted a file whose copy had failed](bug-late-error-looked-like-a-copy.md)
- [A lane can close without a receipt's batch when its witnesses are late](bug-late-witness-of-a-lane.md)
- [`layout` let one machine hold all three copies of a file](bug-layout-put-all-copies-on-one-machine.md)
- [A file that was locked as its grace period began was never renewed](bug-locked-as-its-grace-began.md)
- [One node that is alone in its region can stop all uploads](bug-lone-node-stops-all-uploads.md)
- [A stranger's long query stalled the gateway](bug-long-query-stalled-the-gateway.md)
- [An honest vote could be taken for a forgery](bug-long-vote-taken-for-forged.md)
- [After `lost_sectors`, an overwritten version got a plain 200](bug-lost-sector-showed-old-versions.md)
- [The guide's nginx settings gave two wrong answers](bug-nginx-settings.md)
- [A node started empty on its bare mount point](bug-node-started-on-its-bare-mount-point.md)
- [Attaching an old disk erased a node's sound segments](bug-old-disk-erased-sound-copies.md)
- [An old `data_dir` in `extra_disks` did not give back its tails](bug-old-first-disk-hid-its-tails.md)
- [A file that had once been doubted was never renewed again](bug-once-doubted-never-renewed.md)
- [One file or sector stopped other files' renewals](bug-one-file-stopped-renewals.md)
- [One tenant erased another's access log](bug-one-lab-erased-another-s-log.md)
- [95 keys of metadata, and an accented download name, were refused](bug-ordinary-headers-were-refused.md)
- [Behind a proxy, `put` did not outlast a gateway's restart](bug-put-gave-up-behind-a-proxy.md)
- [`put` fails at once if the gateway is down when it begins](bug-put-gives-up-at-its-start.md)
- [A put joined an earlier one that lacked its lock](bug-put-joined-one-without-its-lock.md)
- [`put` sent a file that had shrunk again and again](bug-put-looped-on-a-shrunken-file.md)
- [`put` replaces an SSE-C file that appears after it has begun](bug-put-replaces-a-new-sse-c-file.md)
- [rclone left an SSE-C file's MD5 in the catalogue and the receipt](bug-rclone-left-the-md5-of-an-sse-c-file.md)
- [`rclone --metadata` restored the wrong permissions](bug-rclone-misread-modes.md)
- [Read-only mode served a deleted file that its catalogue doubted](bug-read-only-served-a-doubted-file.md)
- [A node refused a disk that could still be read](bug-readable-disk-was-refused.md)
- [A gateway said that it was ready while every upload failed](bug-ready-while-every-batch-fails.md)
- [A file got its receipt from three nodes that were all failing](bug-receipt-from-failing-nodes.md)
- [A lab's receipt stopped reading a file that it still paid for](bug-receipt-outlived-by-its-duplicate.md)
- [`receipts --data` passed bytes that were saved nowhere](bug-receipts-passed-unsaved-bytes.md)
- [Rot in a filling segment cost two windows](bug-recheck-of-a-filling-segment.md)
- [Behind nginx, one lab's refused uploads gave every lab 502](bug-refused-uploads-looked-like-a-dead-gateway.md)
- [The relay cannot begin a new lane](bug-relay-cannot-begin-a-lane.md)
- [Each relayed batch made the next one slower](bug-relay-slows-itself.md)
- [A statement listed every renewal under "(refunds)"](bug-renewals-listed-as-refunds.md)
- [An honest repairer's pay goes to the treasury](bug-repairers-pay-goes-to-the-treasury.md)
- [A repeated put or a copy got SlowDown while new puts waited](bug-repeated-put-gets-slowdown.md)
- [A late retry of an SSE-C part failed a correct completion](bug-resent-part-failed-a-completion.md)
- [After one copy, a restart searched the whole archive](bug-restart-after-a-copy.md)
- [A retry at another gateway paid in full twice](bug-retry-at-another-gateway-paid-twice.md)
- [A returning node's rotten copies cost it the collateral on its sound ones](bug-rotten-copies-forfeited-sound-ones.md)
- [Rot in a lent pad costs an honest node a window](bug-rotten-pad-costs-a-window.md)
- [After an interrupted `rm -r` and its rerun, a restore brought files back](bug-second-rm-left-files-to-restore.md)
- [Credit that a lock had set aside kept unpaid files for nothing](bug-set-aside-kept-unpaid-files.md)
- [A second shard in the same `shared_dir` erased the first one's parts](bug-shard-erased-another-shards-parts.md)
- [`status` went back a window while the verifiers were split](bug-status-goes-back.md)
- [The treasury's close of a stranded lane can drop a receipt](bug-stranded-lane-overrules-a-node.md)
- [`aws s3 sync` never sent an edit that was made during an upload](bug-sync-skipped-an-edit-during-the-upload.md)
- [A rebuild tied a sound file to its duplicate in a lost sector](bug-tied-to-a-lost-duplicate.md)
- [A sector counts as under-replicated after its node has passed again](bug-under-replicated-after-passing-again.md)
- [A crashed node's last copy was refused](bug-unmarked-batch-spoilt-an-offer.md)
- [Verifiers answered from the past before their secrets were mounted](bug-unmounted-secrets.md)
- [A verifier is seated at a consensus address that nobody can reach](bug-unreachable-consensus-address.md)
- [An upload escaped a default lock that was in an unread sector](bug-unread-default-lock.md)
- [An unread sector that had ended was taken for one that had been read](bug-unread-sector-that-ended.md)
- [A gateway's own unused lanes held every pad, and a large file got SlowDown](bug-unused-lanes-pin-every-pad.md)
- [A presigned upload link removed a legal hold](bug-upload-link-ended-a-hold.md)
- [Putting the usage file back during a rebuild wiped charges](bug-usage-file-put-back-late.md)
- [A verifier with no share looked healthy](bug-verifier-without-a-share.md)
- [A virtual-hosted request overwrote a file in another bucket](bug-virtual-hosted-requests.md)
- [How an answer may differ by client](answers-by-client.md)
- [The shipped proxy is HAProxy](haproxy.md)
- [A gateway answers only at names that it was given](known-host-names.md)
- [A write-only key kept its lab's owner from uploading](bug-write-only-key-locked-its-lab-out.md)
- [A write-only key's repeat replaced a file during a stall](bug-write-only-repeat-in-a-stall.md)
- [Two writers deleted each other's empty batch files](bug-writers-deleted-each-others-blanks.md)
- [The tests that failed now and then](unsteady-tests.md)
- [A clock for tests that stops when the host does](the-test-clock.md)
- [Five networks on four cores](a-denser-gate.md)
- [What the first fixes after release 0.2.0 cost, and how far they were checked](cost-of-the-first-fixes.md)
- [The access log held a file open for every key](bug-access-log-held-files-open.md)
- [An audit that could not begin left "All passed" standing](bug-audit-left-an-old-report.md)
- [AWS CLI 2 exited 0 for a copy that was refused after its early 200](bug-aws-cli-2-overlooked-a-late-error.md)
- [A backup from over a term ago served deleted files](bug-backup-from-a-term-ago.md)
- [A masked batch on a bad block was never healed](bug-bad-block-in-a-masked-batch.md)
- [A bad block in one table faulted sound replicas](bug-bad-block-in-a-table.md)
- [A cancelled COMMIT blocked a key until a restart](bug-cancelled-commit-blocked-a-key.md)
- [A rebuild could not certify a batch that had a receipt](bug-certificate-was-not-on-the-nodes.md)
- [A damaged catalogue was migrated as sound](bug-damaged-catalogue-was-migrated.md)
- [A job that runs once a window could fail for ever with no alert](bug-failing-renewals-raised-no-alert.md)
- [The gateways of a layout speak plain HTTP](bug-layout-speaks-plain-http.md)
- [One dead verifier and a lost catalogue stopped writes for ten minutes](bug-lost-catalogue-and-a-dead-verifier.md)
- [A lab was charged for renewing a file that was lost](bug-lost-file-was-charged.md)
- [A lost sector was renewed for as long as a file that was rescued from it](bug-lost-sector-renewed-for-ever.md)
- [Rows that a gateway of release 0.2 would misread](bug-marker-rows.md)
- [A new usage file forgot a doubt, and a deleted file returned](bug-new-usage-file-forgot-a-doubt.md)
- [A newer verifier could not join a ledger of release 0.1](bug-newcomer-on-an-old-ledger.md)
- [A node did not start while an extra disk hung](bug-no-start-beside-a-hung-disk.md)
- [A catalogue that was never lost was doubted for a sector of its own](bug-own-sector-was-doubted.md)
- [Acknowledged parts vanished with the catalogue](bug-parts-lost-with-the-catalogue.md)
- [`gateway price` took a gateway of release 0.1 down](bug-price-stopped-an-old-gateway.md)
- [Ctrl-C on `put -` left the stream in `TMPDIR`](bug-put-left-its-input-behind.md)
- [pyarrow could not save a large file, or move an older one](bug-pyarrow-timed-out.md)
- [A rebuild without the usage file refunded files that had ended](bug-rebuild-forgot-charges.md)
- [`receipts` took two versions for one](bug-receipts-confused-two-versions.md)
- [`renew --days` succeeded on a listing that might lack files](bug-renew-ignored-an-incomplete-listing.md)
- [A resent file was refused for credit that it did not need](bug-resend-refused-for-credit.md)
- [A dump that was restored under open connections gave stale answers](bug-restore-under-open-connections.md)
- [The roles on one machine ran as one user](bug-roles-share-a-user.md)
- [A file behind a lost segment never got a sealed receipt](bug-seal-behind-a-lost-segment.md)
- [One slow block made a node refuse every read of its disk](bug-slow-block-shut-a-disk.md)
- [A renewal that went on was called refused, and a batch delete that succeeded was called failed](bug-slow-renewal-called-refused.md)
- [The completion of a small upload got SlowDown while puts waited](bug-small-completion-gets-slowdown.md)
- [A gateway that is put back with its memory gives stale answers](bug-snapshot-with-memory.md)
- [A test's stopped network could lose its ports](bug-stopped-test-network-lost-its-ports.md)
- [`tenant list` called credit "left" that a lock had set aside](bug-tenant-list-overlooked-locks.md)
- [A file that the gateway could not pay for raised no alert](bug-unaffordable-renewal-raised-no-alert.md)
- [Four open bugs of an unread sector](bug-what-an-unread-sector-costs.md)
- [Changing the rules in place](changing-rules-in-place.md)
- [Only the latest release runs beside this one](only-the-latest-release-runs-beside-us.md)
- [Timing proofs by the kernel](timing-proofs-by-the-kernel.md)
- [A lane whose nodes are all away stops every upload](bug-absent-lane-stops-uploads.md)
- [A bad block under a node's marks held up every receipt](bug-bad-block-under-the-marks.md)
- [A read that a cut-off gateway refused was in no access log](bug-cut-off-read-not-logged.md)
- [A last copy with a damaged header was passed over on an old disk](bug-damaged-tail-on-an-old-disk.md)
- [A gateway's memory has not been seen to level off](bug-gateway-memory-grows.md)
- [A node whose syncs hung went on offering room](bug-hung-first-disk-stopped-uploads.md)
- [A default lock that is applied late is too short](bug-late-default-lock-is-short.md)
- [A gateway blamed three nodes for its own late relay](bug-late-relay-blamed-the-nodes.md)
- [One lying verifier can freeze every lane once a window](bug-liar-freezes-every-lane.md)
- [A lab could not revoke a key in read-only mode](bug-no-revocation-in-read-only-mode.md)
- [A gateway of release 0.1 pays for sectors that it cannot use](bug-old-gateway-pays-for-sectors.md)
- [Release 0.1's `put` called saved files unsaved](bug-old-put-called-saved-files-unsaved.md)
- [`put` takes up an upload that it cannot complete](bug-restored-upload-cannot-finish.md)
- [A gateway leaves out a node whose only pad it has borrowed](bug-sound-lone-node-is-left-out.md)
- [What the second set of fixes cost](cost-of-the-second-fixes.md)
- [A key for a folder recorded a live file as deleted](bug-folder-key-recorded-a-deletion.md)
- [A gateway kept some useless sectors, and kept paying for others](bug-gateway-kept-drawing-useless-sectors.md)
- [A gateway took a copy, or a bare mount point, for a shared folder](bug-gateway-took-another-folder-for-the-shared-one.md)
- [`get` replaced the last copy of a version that had ended](bug-get-trusted-an-ended-receipt.md)
- [A node that was slow to keep a certificate held its batch](bug-hung-certificate-held-a-batch.md)
- [A key with limits could undercut its bucket's default lock](bug-limited-key-undercut-the-default-lock.md)
- [A file that had just moved to a sound copy was renewed without a charge](bug-moved-file-was-taken-for-lost.md)
- [A 503 let `put` and `rm` act with another tenant's key](bug-refusal-skipped-the-tenant-check.md)
- [A file ended although its renewal had been switched on](bug-renewal-switched-on-too-late.md)
- [A file that was deleted during `renew` came back in a restore](bug-rm-beside-renew.md)
- [The storm faulted honest nodes, and its rate fell](bug-storm-faulted-honest-nodes.md)
- [`audit` passed a file that a restore left out](bug-audit-left-a-wrong-mark.md)
- [`put` and `get` failed behind the shipped nginx](bug-commands-failed-behind-nginx.md)
- [Credit in the last window of grace did not save the files](bug-credit-in-the-last-window.md)
- [A rescued file kept its dead sector for ever](bug-dead-sector-was-renewed-for-ever.md)
- [A gateway that was upgraded too early locked out its old peers](bug-early-gateway-locked-out-its-peers.md)
- [A restored catalogue was reported as a snapshot of the machine](bug-false-alarm-of-a-snapshot.md)
- [A returning node forfeits between two offers](bug-forfeit-between-two-offers.md)
- [A copy of the tenants' folder was let in if rsync kept it fresh](bug-fresh-copy-of-a-shared-folder.md)
- [A gateway started on the bare mount point of its `data_dir`](bug-gateway-started-on-its-bare-mount-point.md)
- [A node in a container started without its disk](bug-container-started-without-its-disk.md)
- [A lab was told that its files would be renewed while every renewal failed](bug-lab-was-not-told-of-failing-renewals.md)
- [A last copy whose records had rotted was kept, and never used](bug-last-copy-in-quarantine.md)
- [`put` and `get` followed a link that appeared while they ran](bug-links-that-appear-meanwhile.md)
- [An overwritten file came back when a sector was given up](bug-lost-piece-undid-an-overwrite.md)
- [Funded files ended while the tenants' file was missing](bug-missing-tenants-file-ended-files.md)
- [A node signed again for a copy that had been damaged](bug-node-signed-for-a-damaged-copy.md)
- [Verifiers with old journals took themselves to be on a fork](bug-old-journals-were-taken-for-a-fork.md)
- [Repairs take most of a slow node that is overloaded](bug-repairs-crowd-out-uploads.md)
- [A node that was back in time forfeited what verifiers had not reached](bug-returning-node-ran-out-of-time.md)
- [`rm` at a lab's old shard marked its receipts from the new one](bug-rm-marked-another-shards-receipt.md)
- [A node kept a rotten certificate in place of a sound one](bug-rotten-certificate-was-kept.md)
- [s3cmd got a listing that lacked files, and deleted their last copies](bug-s3cmd-got-a-short-listing.md)
- [`put` at a new shard failed for a file that was just saved at the old](bug-shards-number-versions-apart.md)
- [A stale gateway made `get` forget a deletion](bug-stale-gateway-erased-a-mark.md)
- [Readers stopped asking a departed node once it was a member again](bug-taken-back-node-was-not-asked.md)
- [Three results that had no explanation](bug-unexplained-charges.md)
- [A node whose disk could not be read went on offering room](bug-unreadable-disk-offered-room.md)
- [An upgrade closed public buckets](bug-upgrade-closed-public-buckets.md)
- [An aborted upload was listed again once a sector was given up](bug-upload-returned-with-a-lost-sector.md)
- [A gateway on a copy of the tenants' folder takes over when the others stop](open-copy-takes-over.md)
- [A read by version shows no tags and no lock while a sector is unread](open-headers-while-unread.md)
- [A fork's usage file outlived its catalogue](open-usage-of-a-fork.md)
- [Tests that had been made weaker, and what restoring them showed](restored-tests.md)
- [What all the fixes since release 0.2.0 cost](what-the-fixes-cost.md)
- [Accepting the deletion of a trial copy drops the live file from restores](bug-trial-copy.md)
- [Leads that were left after the last fixes](leads-after-the-fixes.md)
- [A hold got 200 for a file that the gateway had failed to keep](bug-hold-on-a-file-that-had-ended.md)
- [The check after the last fix](check-after-the-fixes.md)
- [The dashboard's test watched a page that never changes](bug-dashboard-test-watched-a-still-page.md)
- [A node made its table before it recorded its disk's mount](bug-mount-recorded-after-the-table.md)
- [Verifiers that were short of CPU never gave up on a node](bug-stalled-verifiers-never-give-up.md)
- [`status` took 12 s while two verifiers hung](bug-status-slow-in-a-halt.md)
- [A deleted file returned once the lost sector with its tombstone had ended](bug-doubt-ended-with-its-sector.md)
- [An `rm` that was interrupted during `renew` was never recorded](bug-interrupted-rm-beside-renew.md)
- [A rebuild dropped the sound files of a sector in `lost_sectors`](bug-listed-sector-lost-sound-files.md)
- [A long price locked every lab out](bug-long-price-locked-every-lab-out.md)
- [`--moved` accepted a deletion that was made at a third shard](bug-moved-took-a-third-shards-deletion.md)
- [An old catalogue denied an acknowledged upload while it caught up](bug-old-catalogue-denied-an-upload.md)
- [A second `put` of an edited file got 409](bug-rerun-of-put-met-its-own-completion.md)
- [A stale gateway changed what a restore gave](bug-stale-gateway-overruled-the-receipts.md)
- [Stalled verifiers gave up on a node that was in maintenance](bug-stalled-verifiers-timed-an-absent-node.md)
- [Two stock clients take up a broken download wrongly](open-clients-resume-wrongly.md)
- [A second loss in a listed sector can undo a later copy](open-copy-lost-after-its-sector.md)
- [A tenants' file that was cut short lifted a key's limits](bug-cut-tenants-file.md)
- [A clock that jumped ahead erased the access log and unfinished uploads](bug-clock-jump-deleted-data.md)
- [The access log lost lines under load](bug-access-log-lost-lines-under-load.md)
- [A gateway has all of its history, or serves nothing](complete-or-closed.md)
- [Revoked keys stay revoked](revoked-keys.md)
- [Forgiving one outage in each window](forgiving-an-outage.md)
- [Testing a lab's commands against a stand-in](commands-on-a-stand-in.md)
- [`put` took 0.9 GB for 14,000 small files](bug-memory-of-put.md)
- [Standard output, dry runs, and settings that commands ignored](commands-keep-their-word.md)
- [Receipts that waited for BBR, and long batches](receipts-and-tcp.md)
- [A receipt in six trips, and why not five](five-trips.md)
- [`put` and `get` of one large file, and of many small ones](one-file-and-many.md)
- [Receipts while a node or a region fails](receipts-under-failures.md)
