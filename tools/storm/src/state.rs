//! The ledger that every verifier starts from.
//!
//! It is made in rows. Each row shuffles the synthetic nodes and cuts them into threes, with a
//! sector for each three. So every node has one replica in each row, at that place in its roster.
//! A last row, which is not shuffled, has the open sectors that will hold the tails.

use anyhow::Result;
use ledger::Ledger;
use ledger::synthetic::{Builder, REGIONS};
use proof::{Dice, Seed};
use protocol::{Credits, Genesis, NodeId, NodeOffer, PublicKey, REPLICAS, SectorId, Window};

use crate::depot::CAPACITY_BYTES;
use crate::plan::{Plan, Port, key_of};
use crate::swarm::Specimen;

pub(crate) const AMPLE: Credits = Credits(1_000_000_000_000_000);

/// The row that a sector is in.
pub(crate) fn row_of(plan: &Plan, sector: SectorId) -> u64 {
    sector.0 / sectors_per_row(plan)
}

/// The open sector with this number in the last row.
pub(crate) fn tail_sector(plan: &Plan, number: u32) -> SectorId {
    SectorId(sectors_per_row(plan) * u64::from(plan.replicas) + u64::from(number))
}

fn sectors_per_row(plan: &Plan) -> u64 {
    plan.tails().into()
}

/// Sectors end evenly over the term, so the first window's close frees as many as any would.
pub(crate) fn build(plan: &Plan, genesis: Genesis) -> Result<Ledger> {
    let specimen = Specimen::new(plan)?;
    let (segments, term) = (plan.segments(), genesis.profile.term_windows);
    let mut builder = Builder::new(genesis).sealed_with(plan.seal()?);
    let owners = add_accounts(plan, &mut builder);
    let mut nodes = add_nodes(plan, &mut builder, &specimen);
    let (data_root, commitment) = specimen.sector_roots();
    let mut dice = Dice::new(&Seed::of(&[]), "storm", &[]);
    let (mut sector, sectors) = (0, sectors_per_row(plan) * u64::from(plan.replicas));
    for _row in 0..plan.replicas {
        (1..nodes.len()).for_each(|last| nodes.swap(last, dice.below(last as u64 + 1) as usize));
        for three in nodes.as_chunks().0 {
            let owner = owners[sector as usize % owners.len()];
            let ends = Window((sector * u64::from(term) / sectors) as u32);
            builder.sector(owner, segments, data_root, ends, three.map(|node| (node, commitment)));
            sector += 1;
        }
    }
    nodes.sort_unstable();
    add_tails(plan, &mut builder, &nodes, &specimen);
    Ok(builder.finish())
}

/// The synthetic gateways own the open sectors in turn. A node has a pad for each segment of its one.
fn add_tails(plan: &Plan, builder: &mut Builder, nodes: &[NodeId], specimen: &Specimen) {
    let payer = |index| key_of("payer", index).public();
    let payers: Vec<_> = (0..plan.gateways as usize).map(payer).collect();
    payers.iter().for_each(|&payer| builder.account(payer, AMPLE));
    for (&three, &payer) in nodes.as_chunks::<REPLICAS>().0.iter().zip(payers.iter().cycle()) {
        builder.open_sector(payer, three);
    }
    let pads = plan.profile().sector_segments;
    nodes.iter().for_each(|&node| builder.pads(node, pads, specimen.tree.root()));
}

fn add_accounts(plan: &Plan, builder: &mut Builder) -> Vec<PublicKey> {
    builder.account(key_of("gateway", 0).public(), AMPLE);
    let owner = |index| key_of("lab", index).public();
    let owners: Vec<_> = (0..plan.accounts as usize).map(owner).collect();
    owners.iter().for_each(|&owner| builder.account(owner, Credits(1 << 32)));
    owners
}

/// Synthetic nodes come first, and are full. Those are the ones returned.
fn add_nodes(plan: &Plan, builder: &mut Builder, specimen: &Specimen) -> Vec<NodeId> {
    let mut add = |name, port, index, capacity_segments| {
        let offer = NodeOffer { address: plan.address(port, index), capacity_segments };
        let region = format!("region-{}", index as u32 % REGIONS);
        builder.node(key_of(name, index).public(), &region, offer)
    };
    let full = u64::from(plan.replicas) * u64::from(plan.segments())
        + u64::from(plan.profile().sector_segments);
    let synthetic = |index| add("synthetic node", Port::SyntheticNode, index, full);
    let nodes = (0..plan.nodes as usize).map(synthetic).collect();
    let room = CAPACITY_BYTES / specimen.layout.stored_bytes() as u64;
    (0..plan.real_nodes).for_each(|index| _ = add("real node", Port::RealNode, index, room));
    nodes
}
