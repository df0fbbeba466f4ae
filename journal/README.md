# The journal

One page for each decision: the problem, the options with their numbers, the choice, and what we guessed wrong.
Many figures were taken on a busy machine, and each page says so. [Bugs](bugs.md) lists every bug found, and how.

**At the start.** [Choices made by argument](first-choices.md): full decodes, placement, the cipher, the encoding and two libraries

**The seal.** [Why this one](seal-construction.md) · [the mix](seal-mix.md) · [the graph](seal-graph.md) · [the attacks](seal-attacks.md) ·
[how many rounds](seal-rounds.md) · [how long a segment](seal-segment-size.md) · [the kernels](seal-kernels.md), and [their third pass](seal-third-pass.md) · [where a batch's labels lie](seal-memory-layout.md) · [an independent review](seal-review.md) · [restoring the margin](seal-margin.md)

**Proofs.** [Leaves and blocks](leaf-and-block-size.md) · [the sweep and the draws](challenge-schedule.md) · [rounds and void slots](rounds.md) ·
[pacing and stale beacons](pacing-and-stale-beacons.md) · [abstaining, and making up voids](abstention.md) · [fake outages](fake-outages.md) · [a full link](full-link.md) · [witnesses, and why they went](witnesses.md) · [the storm at the verifiers](proof-storm.md)

**The ledger.** [Order, then execute](order-then-execute.md) · [its store](state-store.md) · [the state digest](state-digest.md) · [backups](ledger-backups.md) · [consensus timers](consensus-timers.md) ·
[never voting twice](never-vote-twice.md) · [resharing](resharing.md) · [a refusal closes the sector](refusal-closes-the-sector.md) ·
[tails and their deadlines](tails-in-the-ledger.md) · [money](money.md) · [outages and maintenance](outages.md) · [the repair queue](repair-queue.md) · [copysets](copysets.md) · [unreadable replicas and lost segments](lost-segments.md) · [the repair reserve and regions](repair-reserve.md) · [closing the abuses](abuses.md) · [the flood at the ledger](flood-at-the-ledger.md)

**Nodes and links.** [The disk layout](node-disk-layout.md) · [who seals when](sealing-scheduler.md) · [tails on a node](tails-on-a-node.md) · [the transport](transport.md) · [deleting, and the trash](trash.md) · [sharing the uplink](uplink.md) · [decoders](decoders.md) · [on many machines](many-machines.md) · [scaling out](scaling-out.md) · [what an operator is told](operators.md)

**The gateway.** [Entries by content address](entries-by-content-address.md) · [the linger](linger.md) · [moving early](moving-early.md) ·
[the catalogue](catalogue.md) · [ordering and retries](ordering-and-retries.md) · [multipart](multipart.md) · [large uploads](large-uploads.md) · [stock clients](stock-clients.md) ·
[sharing a catalogue](sharing-a-catalogue.md) · [keeping files hidden](keeping-files-hidden.md) · [the end of a term](the-end-of-a-term.md) · [renewal](renewal.md) · [stale answers](stale-answers.md) · [reading without verifiers](reading-without-verifiers.md) · [rebuilding with gaps](rebuilding-with-gaps.md) · [rebuilding, auditing and waiting in terms of batches](reading-batches.md)

**For people.** [What a lab need not take on trust](labs-and-dashboard.md) · [fresh evidence, and false checksums](fresh-evidence.md) · [keyless receipts](keyless-receipts.md) · [keys, public buckets and the access log](access.md) · [tags, conditional deletes and the lab's page](tags-and-the-lab-page.md)

**Speed.** [Quick receipts, against waiting for the seal](quick-receipts.md) · [the ration of seals](seal-ration.md) · [figures from before](performance-before.md) · [the baseline](baseline.md) · [sharing the cores](sharing-the-cores.md) · [why a seal changes cores](roaming.md) · [alone or in lanes](alone-or-in-lanes.md) · [the flood](flood.md), and [with one seal queue](flood-with-tails.md) · [sending batches](sending-batches.md) · [reading real bytes](reading-real-bytes.md) · [a real day on 150 machines](a-real-day.md)

**Checking it.** [The devnet and its tests](devnet.md) · [storms](chaos.md) · [disasters](disasters.md) · [cheaters](cheaters.md) · [model checks](model-checks.md) ·
[simulation](simulation.md) · [checking tails](checking-tails.md), and [attacking them](attacking-tails.md) · [power loss](power-loss.md) · [an independent review of the protocol](protocol-review.md), [a second](second-review.md) and [a third](third-review.md) ·
[a review of the code](code-review.md) · [the check after the last fixes](final-check.md)
