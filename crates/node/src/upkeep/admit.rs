//! Admitting that a segment is out of reach, before verifiers conclude that it is withheld.
//!
//! A replica cannot be redeemed if verifiers find a segment missing that its node has not reported.
//! Reporting everything on an absent disk would be no better: each segment would then have to be
//! read again before its replica passed. So the node reports only what verifiers ask for.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use daemon::{blocking, lock};
use protocol::calls::question::Locate;
use protocol::{Action, PublicKey, ReplicaId, SegmentSet};

use super::Setback;
use crate::Node;

/// More than the reads that a verifier keeps trying at one node.
const REMEMBERED: usize = 64;

/// The segments that each verifier has lately asked for in vain, the oldest first.
#[derive(Default)]
pub(crate) struct FailedReads(HashMap<PublicKey, VecDeque<(ReplicaId, u32)>>);

impl FailedReads {
    /// Returns how many verifiers have now asked for this segment.
    fn note(&mut self, verifier: PublicKey, segment: (ReplicaId, u32)) -> usize {
        let own = self.0.entry(verifier).or_default();
        own.retain(|&it| it != segment);
        if own.len() == REMEMBERED {
            own.pop_front();
        }
        own.push_back(segment);
        self.0.values().filter(|asked| asked.contains(&segment)).count()
    }
}

impl Node {
    /// Called when a verifier's read has failed. It takes f+1 of them, so that liars cannot have a
    /// whole disk reported. That many honest ones keep trying for half a window before a read fails.
    pub(crate) async fn admit_if_out_of_reach(
        self: &Arc<Self>,
        verifier: PublicKey,
        replica: ReplicaId,
        segment: u32,
    ) -> Result<(), Setback> {
        let node = self.clone();
        let is_here = move || {
            node.store.is_within_reach(replica, segment)
                || node.masked.is_readable(replica, segment)
        };
        let one_honest = self.network.committee().borrow().one_honest();
        if blocking(is_here).await
            || lock(&self.failed_reads).note(verifier, (replica, segment)) < one_honest
        {
            return Ok(());
        }
        let Some(info) = self.ask(Locate(replica.sector)).await? else { return Ok(()) };
        let own = info.seats.iter().find(|it| it.replica == replica && it.node.key == self.key());
        let Some(seat) = own.filter(|_| segment < info.segments) else { return Ok(()) };
        // With every disk in place and room to spare, healing will serve the segment or report it.
        let can_heal = self.store.absent_disks() == 0
            && self
                .has_room_for(&self.absent(replica, info.segments.saturating_sub(seat.unsealed)));
        let segments = SegmentSet::only(segment) - seat.unreadable - seat.placeholders;
        if !can_heal && !segments.is_empty() {
            tracing::error!(%replica, segment, "reporting a segment that is out of reach");
            self.network.submit(Action::ReportDamage { replica, segments }).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use protocol::SecretKey;

    use super::*;

    #[test]
    fn a_liar_counts_once_and_cannot_have_another_verifier_s_read_forgotten() {
        let [honest, liar] = [(); 2].map(|()| SecretKey::generate().public());
        let mut reads = FailedReads::default();
        assert_eq!(reads.note(honest, (ReplicaId::FIRST, 0)), 1);
        for segment in (1..1000).chain([999; 3]) {
            assert_eq!(reads.note(liar, (ReplicaId::FIRST, segment)), 1);
        }
        assert_eq!(reads.0[&liar].len(), REMEMBERED);
        assert_eq!(reads.note(liar, (ReplicaId::FIRST, 0)), 2);
    }
}
