# On many machines

These runs used the write path in which a receipt waited for the seal, and [the figures](#the-figures) are at the end. This is what the runs taught us, in the order in which they did. None of it had shown on one machine.

## Laying out

A devnet already made keys, configurations, a ceremony and admissions, so `layout` is the same code with a host for each member. It runs nothing remotely, since everyone has their own way to do that.
The ceremony is held on loopback, so one machine sees every share. That spares a round of copying, and suits only a network with one owner.

## The storm at a disk needed no change

We expected to mend the node, and both windows passed at the first try. Seeding was the work: every segment must be really sealed, or verifiers would find the node unable to serve it. Plaintext is
made from a segment's place, so the ledger and the disk are filled on different machines and agree. We evict the node's files from the page cache, since a memory limit of 256 MiB would still have
served 3% of the reads, and the margin to 6.1 is 1.6%.

## Verifiers took 30 and 49 s to meet

A verifier that is dialling a peer turns that peer's own call away. A dial takes two round trips, 160 ms here, and the next began 100 to 200 ms after the last had begun, so two verifiers that started together
were nearly always both dialling. Our test at 80 ms had missed it because its relay accepts a connection at once, which halves a dial. A healed partition would have met the same.
A longer cooldown would not help, since it turns calls away too, and having only one side dial fails when that side alone is behind NAT. Dials are now 270 to 450 ms apart, by a draw for each process.
The next four starts took 4 to 7 s, admissions included. On loopback a start is up to a second slower.

## Twelve nodes wasted a third of their seals

| 12 nodes, one run each | at first | after |
|---|---|---|
| segments moved to another sector, of those saved | 216 of 624 | 73 of 669 |
| `Store` calls turned away as busy | 195 | 2 |
| decodes for each sealed segment, where two are needed | 3.6 | 2.2 |

- A node's offer of room goes stale while 24 MB are on their way. It then said "busy", the gateway sent it all again four times a second, and after 11 s closed the sector, just before the node's batch ended.
  A node now takes two appends beyond what it offers, and a gateway waits for room before it sends again.
- The chosen verifiers had one deadline, 0.5 s, to decode an append, but fetching 24 segments two at a time takes a second at 80 ms. So the others nearly always stepped in. The head start now grows with the append,
  and six segments are fetched at once.

The rates of those two runs cannot be compared, since their loads differed and the kernel changed between them.

## Verifiers' decoding

With 150 nodes and no decoders, all four verifiers stayed at 100%. Admission took 36 s and not 1 s, gateways gave up on 107 appends that every node had sealed, and 700 MB were saved in 150 s.
We stopped the run. Three nodes had joined a minute late. With [eight decoders](decoders.md) the same machines saved 48 MB/s.

So overload **collapses, and does not level off**: a late inspection draws in the other verifiers, and an abandoned append is sealed and inspected again. Nothing tells a gateway that verifiers are behind. That is open.

## The two builds

In the first, each 2 MiB file's entry went out in a prompt segment of padding, and those took a quarter of the nodes' time. The second sent an entry with the bulk that it waits for, by a rule close to the one that the pacer later had.
That gave 12 nodes a fifth more and 48 over a third more, and 150 nothing, so it made the ratio worse. We had expected it to close the gap. With several gateways many bulk appends have one or two segments, which a node seals alone all the same: 0.08 lone
seals for each saved segment with 12 nodes, and 0.20 with 48. We did not find out whether the ends of sectors or the closed loop of our load make them short. [Later](scaling-out.md) we marked an append as bulk, whatever its length, and found a larger loss.

The second build's 12 and 48 ran in four regions, side by side. The first's 48 ran while 98 VMs were being added to the tunnels. Neither build is the present one, whose gateway has changed again.

## The tail of a flood

Small files keep a few sectors busy, and on a one-core node a prompt seal leaves a repair an eighth of the core. In a rehearsal with ten survivors, all busy, repairs took up to 110 s and not 15.
With 120 survivors we expected some twenty such stragglers, and a second attempt was given early only to the last two. So "the last few" is now a quarter of the nodes, and a second attempt goes to a node that has no repair,
since one that still has one is probably slow. In the last run second attempts finished 18 of the repairs, the last of all among them. We did not run 150 nodes without the change.

Half of the repairs were done 27 s after the first was dealt, and the last after 78 s. A node with several cores should suffer less, but we have not tried 150 of those.

## Reading back timed out

Nine and seven of the last reads failed with `ETIMEDOUT`, and so had ten uploads of the run that collapsed. The client's kernel had been short of TCP memory, and had aborted hundreds of connections; our HTTP library tells it to do so
after 30 s without an acknowledgement. That would also cut off an upload that a full gateway holds back, so it is now the client's own 900 s. We have not shown that this was the cause. The check was left as it is, and failed.

## The figures

Everything here is real, on the `rig` profile. Each node is a VM of one core with AVX-512 IFMA, which seals 1.4 to 2.4 MB/s. Regions are 80 ms apart. The four verifiers and each decoder have a VM of two cores,
and there is a gateway for every twelve nodes. Traffic goes through tunnels that use those same cores. Each figure is one run.

### Scaling out

    cargo xtask fleet net --fill-seconds 300

Each gateway is kept supplied with 256 MiB in files of 2 MiB for five minutes, in four regions, and the rate is that of the second half. The 12 nodes' verifiers had one core each.

| nodes | decoders | receipted MB/s | in the last three quarters | of linear | the nodes' cores, busy |
|---|---|---|---|---|---|
| 12, before the change, on the same VMs | 0 | 3.93 | 0.1, 4.3, 3.6 | | 60% |
| 12 | 0 | 6.54 | 7.8, 5.8, 7.3 | | 96% |
| 48 | 4 | 27.7 | 25.7, 27.9, 27.4 | **106%**, or 97% over all three | 98% |

**The target of 80% is met at 48 nodes. 150 have not been run again.** Short appends now share a node's lanes, and a slow node no longer leaves the others without work: see [the journal](scaling-out.md).
The last two rows are one build, with the first of that work's three commits. A batch took 8.5 and 8.6 s on their two sets of VMs, so those were alike. No upload was refused, no file lost and no node faulted.

Two earlier builds were run for two minutes, which is too short beside a receipt's 60 s to be steady:

| nodes | decoders | receipted MB/s, first build | of linear | second build | of linear |
|---|---|---|---|---|---|
| 12 | 0 | 4.75 | | 5.67 | |
| 48 | 0, then 4 | 11.8 | 62% | 16.2 | 72% |
| 150 | 0 | under 5: stopped | under 10% | | |
| 150 | 8 | 47.7 | 80% | 45.4 | **64%** |

The bottleneck at 150 was the verifiers' decoding, and [decoders](../docs/operations/verifier.md#decoders) removed it: verifiers and decoders were then at most 63% busy, and nodes about 88%.

### The flood, for real

After that filling, 5,000 uploads and 20,000 reads a minute go through one gateway, and one region of five, 30 of the 150 nodes, is lost. It holds no verifier and no gateway.

| | its processes killed (first build) | its VMs destroyed (second build) |
|---|---|---|
| lost | 4,021 MB in 239 replicas | 4,303 MB in 233 |
| first repair, and last, after the outage | 27 s, **104 s** | 36 s, **113 s** |
| the stated time, if survivors had nothing else to do; with the 77% that was idle | 112 s; 122 s | 114 s; 125 s |
| from the first repair to the last; the [model](../docs/reference/scale.md#the-flood-at-the-ledger)'s prediction | 77 s; 28 s | 78 s; 48 s |
| p99 receipt: undisturbed, since the outage, in the repair | 7.5, 10.0, 7.2 s | 8.7, 14.6, 9.0 s |
| p99 cold read, likewise | 1.7, 0.34, 0.35 s | 0.65, 0.44, 0.45 s |
| uploads refused or failed; reads wrong or failed | 0 of 13,527; 0 of 53,829 | 0 of 22,635; 0 of 91,091 |
| survivors faulted | 0 | 0 |
| files that the final reading back did not get | **9** of 16,700 | **7** of 25,900 |

**The command failed both times, on the last row.** Those reads ended in a TCP timeout between the client and a gateway, with 800 at once through one tunnel. Each of the 16 files was then fetched, and matched its receipt.
The client no longer lets the kernel give up after 30 s, but that has not been run at this size.

The stated time was kept with little to spare: an outage at the start of a window waits 42 s for its first repair, and would have taken about 120 s. The model
of that time was too hopeful for so small a flood, because it spread the uploads evenly. Really they fill some one-core nodes, whose repairs crawl until a second attempt overtakes them.
