//! What the verifiers tell a lab of its files. Every proof is fresh.

use std::time::SystemTime;

use protocol::calls::report::{Custody, Keeper, Status};
use protocol::{Credits, Evidence, PublicKey, SectorId, SectorInfo, UnixTime};

use crate::World;

impl World {
    pub(crate) fn custody_of(&self, id: SectorId) -> Option<Custody> {
        let SectorInfo { ends, segments, data_root, sealed_segments, seats, .. } =
            self.locate(id)?;
        let lost_segments = Vec::from_iter(0..segments * u32::from(self.lost.contains(&id)));
        let keepers = seats.map(|seat| Keeper {
            number: seat.replica.number,
            node: seat.node.key,
            operator: seat.node.key,
            operator_name: "A stand-in".into(),
            region: "here".into(),
            passing: seat.passing,
            evidence: self.evidence(),
            last_proven: None,
            unreadable_segments: lost_segments.clone(),
            unsealed_segments: seat.unsealed,
        });
        Some(Custody { ends, segments, data_root, sealed_segments, keepers, lost_segments })
    }

    /// It counts nothing, and lists no node.
    pub(crate) fn status(&self) -> Status {
        Status {
            window: self.window,
            evidence: self.evidence(),
            sectors: 0,
            open_sectors: 0,
            under_replicated: 0,
            sealed_bytes: 0,
            masked_bytes: 0,
            void_challenges: 0,
            repairs: <_>::default(),
            seal: self.profile.seal,
            committee: self.committee.clone(),
            next_committee: None,
            treasury: PublicKey([0; 32]),
            escrow: Credits::ZERO,
            nodes: Vec::new(),
        }
    }

    fn evidence(&self) -> Evidence {
        // Verifiers are believed only if their answers are equal, so the date is in whole seconds.
        let UnixTime(now_ms) = (SystemTime::now() - self.clocks_behind).into();
        let date = UnixTime(now_ms / 1000 * 1000);
        Evidence { answered_at: date, swept_since: date }
    }
}
