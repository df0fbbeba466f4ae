//! The ledger that every verifier starts from.
//!
//! It is made in rows. Each row shuffles the synthetic nodes and cuts them into threes, with a
//! sector for each three. So every node has one replica in each row, at that place in its roster.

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

fn sectors_per_row(plan: &Plan) -> u64 {
    u64::from(plan.nodes) / REPLICAS as u64
}

/// Sectors end evenly over the term, so the first window's close frees as many as any would.
pub(crate) fn build(plan: &Plan, genesis: Genesis) -> Result<Ledger> {
    let specimen = Specimen::new(&genesis.profile)?;
    let (segments, term) = (genesis.profile.sector_segments, genesis.profile.term_windows);
    let mut builder = Builder::new(genesis);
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
    Ok(builder.finish())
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
    let full = u64::from(plan.replicas) * u64::from(plan.profile().sector_segments);
    let synthetic = |index| add("synthetic node", Port::SyntheticNode, index, full);
    let nodes = (0..plan.nodes as usize).map(synthetic).collect();
    let room = CAPACITY_BYTES / specimen.layout.stored_bytes() as u64;
    (0..plan.real_nodes).for_each(|index| _ = add("real node", Port::RealNode, index, room));
    nodes
}
