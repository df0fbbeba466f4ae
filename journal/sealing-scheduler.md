# Who seals when

*This scheduler has been removed, with its head starts. The last commit that has it is 0558d12, and [tails on a node](tails-on-a-node.md) describes the one queue that replaced it.*

## The problem

A receipt should take one lone seal, about 2.5 s on `rig`. Repair wants lanes: 24 segments in about
10 s, six times the work for each core. So a core that has begun a batch of repairs is gone for four
seals, and in a flood every core has. (All times here were taken when `rig` had 20 rounds.)

## Options

Two cores, each with repairs waiting. The last of two uploads, in two runs on a busy machine:

| | upload amid repairs | cores for repair when nobody uploads |
|---|---|---|
| one pool, uploads at the head of the queue (arithmetic) | up to 12.5 s | all |
| half the cores kept for uploads (arithmetic) | 5 s | half |
| a thread for each batch, all at one priority | 4.89, 4.84 s | all |
| **a thread for each batch; uploads at nice 10, repairs at nice 19** | 3.56, 2.78 s | all |
| no repairs at all | 4.00, 2.38 s | |

    taskset -c 24,26 cargo run -p node --example sharing
    (the third row with Priority::Lowest for both classes in sealer/mod.rs)

The first run of each was disturbed by other work on those cores. The first two options would need a batch
that can be paused, and the operating system can already pause one. An upload gets 88% of a core that it shares with a repair, and the repair the rest, so neither
starves. Proofs and reads, at nice 0, stand to uploads in the same way. It also holds between nodes that
share a machine, which no scheduler inside one process could do.

## The rules

- **Short appends** get a core each, up to `seal_threads`, and **bulk** has as many threads again, behind them. Bulk goes in
  lanes as soon as it would need a second round of lone seals. [Sharing the cores](sharing-the-cores.md) says why the two were parted,
  and gives today's priorities.
- **Repairs and healing** start on cores that uploads have left, and always on at least one thread. They
  linger for half a slot to fill the lanes, across sectors.
- So when uploads arrive during a flood, up to three times `seal_threads` threads run until those batches end.
- **Owners take turns**, and none may hold more places in the queue than are left free. Alone, an owner can
  queue one batch for each thread. Beyond that the answer is `Busy`, at once. Reads use the same queue.
- `Capacity` counts this node's threads. It does not know when other processes have the cores.

## A head start

The ledger's word on an append comes a block after the bytes. If the caller owns the sector and a core is
free, the seal starts at once; nothing is written until the terms match. That lets an owner have work done
for nothing, so a head start lasts two slots, and whoever wastes one has none for a window. The bar is set
when the work is dropped, not when it times out, or hanging up in time would avoid it.
