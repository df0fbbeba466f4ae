//! Ledgers of any size, written directly and not grown through transactions.

use std::ops::Range;
use std::sync::Arc;

use proof::{Commitment, DataRoot, Dice, SectorRoot, Seed};
use protocol::{
    Credits, Genesis, NodeId, NodeOffer, PadId, PublicKey, REPLICAS, SecretKey, SectorId, Window,
};

use crate::Ledger;
use crate::state::{Node, NodeQuota, Operator, Pad, PadPool, PadUsage, PoolOf, Sector};

/// Puts a made-up ledger together.
pub struct Builder(Ledger);

impl Builder {
    /// Starts from nothing.
    pub fn new(genesis: Genesis) -> Self {
        Self(Ledger::new(genesis))
    }

    /// Gives the made-up sectors and pads this seal. Sectors that are opened later get the profile's.
    pub fn sealed_with(mut self, seal: seal::Params) -> Self {
        self.0.head.seals.insert(0, seal);
        self
    }

    /// Issues credit.
    pub fn account(&mut self, key: PublicKey, amount: Credits) {
        self.0.head.supply += amount;
        self.0.tables.accounts.insert(key, self.0.balance(key) + amount);
    }

    /// Adds a node that is its own operator, with a stake on all of its capacity.
    pub fn node(&mut self, key: PublicKey, region: &str, offer: NodeOffer) -> NodeId {
        let ledger = &mut self.0;
        let id = NodeId(ledger.tables.nodes.len() as u32);
        let collateral = ledger.profile().prices.segment_collateral.times(offer.capacity_segments);
        ledger.head.supply += collateral;
        let node = Node::new(key, key, region, offer, Window(0));
        ledger.tables.nodes.insert(id, Node { collateral, ..node });
        ledger.tables.node_ids.insert(key, id);
        let regions = [(region.into(), NodeQuota { used: 1, allowed: 1 })].into();
        ledger.tables.operators.insert(key, Operator { name: "someone".into(), regions });
        id
    }

    /// Adds a closed sector that is paid for until `ends`. It has no list of data roots.
    pub fn sector(
        &mut self,
        owner: PublicKey,
        segments: u32,
        data_root: SectorRoot,
        ends: Window,
        replicas: [(NodeId, Commitment); REPLICAS],
    ) {
        let ledger = &mut self.0;
        let id = ledger.head.next_sector;
        let empty = Sector::empty(owner, 0, ends, replicas.map(|(node, _)| node));
        let mut sector = Sector { segments, data_root, ..empty };
        for (seat, (node, commitment)) in sector.seats.iter_mut().zip(replicas) {
            (seat.place, seat.commitment) = (ledger.add_holding(node, id), commitment);
            let node = &mut ledger.tables.nodes[node];
            node.held.segments += u64::from(segments);
            node.promise(segments);
            node.proving = node.held;
        }
        ledger.tables.sectors.insert(id, sector);
        ledger.tables.endings.insert((ends, id), ());
        let price = ledger.profile().price(segments, ends.0 + 1);
        ledger.head.supply += price;
        ledger.head.escrow += price;
        ledger.head.next_sector = id.after(1);
        ledger.head.totals.saved_sectors += 1;
    }

    /// Adds a sector that is placed and takes appends, but has no batch yet.
    pub fn open_sector(&mut self, owner: PublicKey, nodes: [NodeId; REPLICAS]) {
        let ledger = &mut self.0;
        let id = ledger.head.next_sector;
        let closes = Window(ledger.profile().open_windows);
        let ends = closes.after(ledger.profile().term_windows);
        let segments = ledger.profile().sector_segments;
        nodes.into_iter().for_each(|node| ledger.tables.nodes[node].promise(segments));
        ledger.tables.sectors.insert(id, Sector::empty(owner, 0, ends, nodes));
        ledger.tables.open.insert(id, closes);
        ledger.tables.endings.insert((ends, id), ());
        ledger.head.next_sector = id.after(1);
    }

    /// Gives a node so many free pads, all with this root, as if verifiers had decoded them.
    pub fn pads(&mut self, node: NodeId, count: u32, root: DataRoot) {
        let pad = Pad { seal: self.0.head.seals[0], root, usage: PadUsage::Free };
        let pads = (0..count).map(|number| (PadId(number), pad)).collect();
        self.0.tables.pads.insert(PoolOf(node), PadPool { pads, ..PadPool::default() });
    }

    /// The ledger at height 0, with everything in the first window's roster.
    pub fn finish(mut self) -> Ledger {
        self.0.update_fill_limits();
        self.0
    }
}

/// Gives the made-up sectors with these ids this list of data roots, and the root that goes with it.
pub fn give_data_roots(ledger: &mut Ledger, ids: Range<u64>, roots: &[DataRoot]) {
    let (data_root, roots) = (SectorRoot::of(roots), Arc::<[_]>::from(roots));
    for id in ids.map(SectorId) {
        ledger.tables.sectors.update(id, |sector| sector.data_root = data_root);
        ledger.tables.data_roots.insert(id, roots.clone());
    }
}

/// How many regions [`filled`] spreads its nodes over. One is 200 of 3,000 nodes.
pub const REGIONS: u32 = 15;

/// The key of node `index` in [`filled`].
pub fn node_key(index: u32) -> SecretKey {
    SecretKey::from_seed(Seed::of(&index.to_le_bytes()).0)
}

/// A network of full sectors with made-up roots, each in three regions, that end one after another
/// over the profile's term. `nodes` must be a multiple of [`REGIONS`].
pub fn filled(genesis: Genesis, nodes: u32, replicas_per_node: u32) -> Ledger {
    let sectors = nodes as usize * replicas_per_node as usize / REPLICAS;
    let lengths = vec![genesis.profile.sector_segments; sectors];
    filled_in(REGIONS, genesis, nodes, &lengths)
}

/// Like [`filled`], in three regions or more, and with sectors of these lengths.
/// Node `index` is in region `index % regions`.
pub fn filled_in(regions: u32, genesis: Genesis, nodes: u32, lengths: &[u32]) -> Ledger {
    const ACCOUNTS: u64 = 40_000;
    /// In replicas. Nodes that hold only a few must still have room for uploads and repairs.
    const LEAST_ROOM: u64 = 100;
    let (segments, term) = (genesis.profile.sector_segments, genesis.profile.term_windows);
    let sectors = lengths.len() as u64;
    let replicas_per_node = (sectors * REPLICAS as u64).div_ceil(nodes.into());
    let mut builder = Builder::new(genesis);
    let noise = |number: u64| Seed::of(&number.to_le_bytes()).0;
    let owners: Vec<_> = (0..ACCOUNTS).map(|account| PublicKey(noise(account))).collect();
    owners.iter().for_each(|&owner| builder.account(owner, Credits(1 << 40)));
    for index in 0..nodes {
        let capacity_segments = 2 * replicas_per_node.max(LEAST_ROOM) * u64::from(segments);
        let offer = NodeOffer { address: format!("node-{index}.invalid:1"), capacity_segments };
        builder.node(node_key(index).public(), &format!("region-{}", index % regions), offer);
    }

    let mut dice = Dice::new(&Seed::of(&[]), "synthetic", &[]);
    let copyset_sectors = builder.0.max_copyset_size(replicas_per_node);
    for first_sector in (0..sectors).step_by(copyset_sectors as usize) {
        let mut below = |n: u32| dice.below(n.into()) as u32;
        let first = below(regions);
        let near = (regions - 1) / 2;
        let three = [first, first + 1 + below(near), first + 1 + near + below(regions - 1 - near)];
        let trio = three.map(|region| NodeId(below(nodes / regions) * regions + region % regions));
        let members = first_sector..sectors.min(first_sector + u64::from(copyset_sectors));
        let copyset = builder.0.add_copyset(trio, (members.end - members.start) as u32);
        for sector in members {
            let root = noise(sector);
            let ends = Window(1 + (sector * u64::from(term) / sectors) as u32);
            let owner = owners[(sector % ACCOUNTS) as usize];
            let replicas = trio.map(|node| (node, Commitment(root)));
            builder.sector(owner, lengths[sector as usize], SectorRoot(root), ends, replicas);
            copyset.into_iter().for_each(|id| builder.0.add_to_copyset(id, SectorId(sector)));
        }
    }
    builder.finish()
}

/// Has the node in one seat of a sector be silent for so many slots.
pub fn set_silence(ledger: &mut Ledger, sector: SectorId, seat: usize, slots: u32) {
    let node = ledger.tables.sectors.at(sector).seats[seat].node();
    ledger.tables.nodes[node].silent_slots = slots;
}
