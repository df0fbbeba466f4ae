//! Which page each kind of key is on. Pages are tens of kilobytes at full size, and rows that
//! change together share one. This is part of the stored format.

use protocol::{
    NodeId, PublicKey, ReplicaId, RoundId, Scope, SectorId, Tick, TransactionId, Window,
};

use super::packed::PackedKey;
use super::{BatchKey, CopysetId, FreshKey, Place, PoolOf, SlotCount, Turn, pages::Key};

impl Key for PublicKey {
    fn page(&self) -> u64 {
        u64::from(u16::from_be_bytes([self.0[0], self.0[1]]) >> 6)
    }
}

impl Key for NodeId {
    fn page(&self) -> u64 {
        (self.0 >> 4).into()
    }
}

impl Key for Place {
    fn page(&self) -> u64 {
        u64::from(self.node.0) << 32 | u64::from(self.position >> 9)
    }

    fn likely_row(&self) -> usize {
        self.position as usize % (1 << 9)
    }
}

impl PackedKey for Place {
    fn number(self) -> u64 {
        self.position.into()
    }

    fn on_page(page: u64, number: u64) -> Self {
        Self { node: NodeId((page >> 32) as u32), position: number as u32 }
    }
}

impl Key for (NodeId, ReplicaId) {
    fn page(&self) -> u64 {
        u64::from(self.0.0) << 32 | (self.1.sector.0 >> 18).min(u32::MAX.into())
    }
}

impl Key for SectorId {
    fn page(&self) -> u64 {
        self.0 >> 7
    }

    fn likely_row(&self) -> usize {
        self.0 as usize % (1 << 7)
    }
}

impl PackedKey for SectorId {
    fn number(self) -> u64 {
        self.0
    }

    fn on_page(_: u64, number: u64) -> Self {
        Self(number)
    }
}

impl Key for CopysetId {
    fn page(&self) -> u64 {
        (self.0.get() >> 5).into()
    }
}

impl Key for (NodeId, CopysetId) {
    fn page(&self) -> u64 {
        self.0.page()
    }
}

impl Key for ReplicaId {
    fn page(&self) -> u64 {
        self.sector.0 >> 10
    }
}

impl Key for RoundId {
    fn page(&self) -> u64 {
        self.0
    }
}

impl Key for (RoundId, ReplicaId) {
    fn page(&self) -> u64 {
        self.0.page()
    }
}

impl Key for Window {
    fn page(&self) -> u64 {
        (self.0 >> 6).into()
    }
}

impl Key for (Window, SectorId) {
    fn page(&self) -> u64 {
        u64::from(self.0.0) << 32 | (self.1.0 >> 12).min(u32::MAX.into())
    }
}

impl PackedKey for (Window, SectorId) {
    fn number(self) -> u64 {
        self.1.0
    }

    fn on_page(page: u64, number: u64) -> Self {
        (Window((page >> 32) as u32), SectorId(number))
    }
}

impl Key for (Tick, TransactionId) {
    fn page(&self) -> u64 {
        self.0.0
    }
}

impl Key for (Scope, ReplicaId) {
    fn page(&self) -> u64 {
        (self.0 as u64) << 60 | self.1.sector.0 >> 10
    }
}

impl Key for Turn {
    fn page(&self) -> u64 {
        (self.urgency as u64) << 60 | u64::from(!self.position.0 >> 2)
    }
}

impl Key for PoolOf {
    fn page(&self) -> u64 {
        self.0.0.into()
    }
}

impl Key for FreshKey {
    fn page(&self) -> u64 {
        self.node.0.into()
    }
}

impl Key for BatchKey {
    fn page(&self) -> u64 {
        let within = self.segment.min(255) << 8 | (self.first_page >> 6).min(255);
        self.sector.0 << 16 | u64::from(within)
    }
}

impl Key for (SlotCount, SectorId) {
    fn page(&self) -> u64 {
        self.0.0
    }
}
