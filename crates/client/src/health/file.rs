//! What the ledger's custody records mean for one file. There is no I/O here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proof::{Batch, DataRoot};
use protocol::calls::report::{Custody, Keeper};
use protocol::{
    Certified, Form, Link, Place, Profile, REPLICAS, Receipt, Saved, SectorId, UnixTime, Window,
};

use super::remnants::SharedPiece;

/// The segments that a file depends on. It is much smaller than the receipt, and holds no key.
#[derive(Debug, Clone, Default)]
pub struct Footprint(pub(super) BTreeMap<SectorId, Segments>);

/// The segments of one sector that a file depends on.
#[derive(Debug, Clone, Default)]
pub(super) struct Segments {
    /// Those that hold its bytes or its directory entry.
    indices: BTreeSet<u32>,
    /// The data roots of those, where the receipt gives them.
    pub(super) roots: BTreeSet<(u32, DataRoot)>,
    /// Its batches in the others, which were still filling when the receipt was made.
    pub(super) batches: BTreeSet<(u32, Batch)>,
    /// Those that hold its bytes.
    with_bytes: BTreeSet<u32>,
    /// Its pieces in shared segments, which can outlive the rest of their segment.
    shared_pieces: Vec<SharedPiece>,
    /// The last window that the receipt says is paid for.
    pub(super) ends: Window,
}

/// What is known of one replica, as far as one file is concerned.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReplicaState {
    /// It passed its latest challenge, and that is recent.
    Proven,
    /// So did this repair, but verifiers are not known to have decoded more than a sample of it.
    Sampled,
    /// It passed its latest challenge, but too long ago.
    Stale,
    /// It failed its latest challenge, or is faulty for damage elsewhere in the sector.
    Failing,
    /// It could not serve one of this file's segments.
    Unreadable,
}

/// How safe a file is, from best to worst.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    /// All three replicas are proven.
    Proven,
    /// One or two are, and repair can restore the others. Or a repair has only been sampled.
    AtRisk,
    /// None is, though the bytes may still exist.
    Unproven,
    /// No node can serve the file's directory entry, so only a receipt can find its bytes.
    EntryLost,
    /// Some of its bytes are in a lost segment, and a node still serves them. Nothing proves or
    /// repairs that copy.
    Stranded,
    /// No node can serve some of its bytes.
    Lost,
    /// The ledger's sector does not hold what the receipt says, so the ledger was rolled back.
    NotOnLedger,
    /// Its term is over.
    Ended,
}

/// How the part of a file that lies in one sector is doing.
#[derive(Debug, Clone)]
pub struct SectorHealth {
    /// The sector.
    pub id: SectorId,
    /// The ledger's record and each keeper's state, unless the ledger does not hold the file.
    pub custody: Option<(Arc<Custody>, [ReplicaState; REPLICAS])>,
    /// What that adds up to.
    pub condition: Condition,
    /// Whether all three nodes have sealed the file's segments by now, if the ledger holds them.
    pub form: Option<Form>,
}

/// How a file is doing in each of its sectors.
#[derive(Debug, Clone)]
pub struct FileHealth(pub Vec<SectorHealth>);

impl Footprint {
    /// The receipt must have been verified.
    pub fn of(receipt: &Receipt) -> Self {
        let mut sectors = BTreeMap::<_, Segments>::new();
        let record = &receipt.claim.record;
        let segments = sectors.entry(record.place.sector).or_default();
        let certified_size = |it: &Certified<Saved>| it.statement.segment_bytes as usize;
        let segment_bytes = receipt.certificates.first().map_or(0, certified_size);
        segments.add(&record.place, record.batch, segment_bytes);

        // The pieces of a spilled entry come after the file's own.
        let own_pieces = receipt.claim.entry.parts().iter().map(|part| part.pieces.len()).sum();
        for (number, piece) in receipt.claim.placed_pieces().enumerate() {
            let place = &piece.proof.place;
            let segments = sectors.entry(place.sector).or_default();
            segments.add(place, piece.batch, segment_bytes);
            if number < own_pieces {
                segments.with_bytes.insert(place.index);
                segments.shared_pieces.extend(SharedPiece::of(&piece, segment_bytes));
            }
        }
        for certificate in &receipt.certificates {
            let saved = &certificate.statement;
            sectors.entry(saved.sector).and_modify(|segments| segments.ends = saved.ends);
        }
        Self(sectors)
    }

    /// The sectors that the file touches, ascending.
    pub fn sectors(&self) -> impl ExactSizeIterator<Item = SectorId> {
        self.0.keys().copied()
    }

    /// Makes it that of another file too, so that one check tells the worst of their conditions. But a
    /// stranded file then counts as lost. Says whether that added a segment.
    pub fn take_in(&mut self, other: Self) -> bool {
        let mut has_grown = false;
        for (id, theirs) in other.0 {
            let ours = self.0.entry(id).or_default();
            has_grown |= !theirs.indices.is_subset(&ours.indices);
            ours.indices.extend(theirs.indices);
            ours.roots.extend(theirs.roots);
            ours.batches.extend(theirs.batches);
            ours.with_bytes.extend(theirs.with_bytes);
            ours.shared_pieces.clear();
            ours.ends = ours.ends.max(theirs.ends);
        }
        has_grown
    }

    /// Only the part in its first `count` sectors.
    pub fn first_sectors(self, count: usize) -> Self {
        Self(self.0.into_iter().take(count).collect())
    }
}

impl Segments {
    fn add(&mut self, place: &Place, hash: DataRoot, segment_bytes: usize) {
        self.indices.insert(place.index);
        let batch = place.batch(hash, segment_bytes);
        let root = match &place.link {
            Link::Segments { batch: Some(path), .. } => path.segment_root(hash).ok(),
            _ => (batch.size_bytes() == segment_bytes).then_some(hash),
        };
        match root {
            Some(root) => self.roots.insert((place.index, root)),
            None => self.batches.insert((place.index, batch)),
        };
    }

    /// How many segments the sector must have.
    pub(super) fn needed(&self) -> u32 {
        self.indices.last().map_or(0, |last| last.saturating_add(1))
    }

    /// Its pieces in these lost segments, unless one of them fills its segment and so is lost too.
    pub(super) fn pieces_in(&self, lost: &[u32]) -> Option<Vec<&SharedPiece>> {
        let pieces = self.shared_pieces.iter().filter(|piece| lost.contains(&piece.segment));
        let pieces = Vec::from_iter(pieces);
        let is_shared = |index: &u32| pieces.iter().any(|piece| piece.segment == *index);
        lost.iter().filter(|index| self.with_bytes.contains(index)).all(is_shared).then_some(pieces)
    }

    fn include_any(&self, indices: &[u32]) -> bool {
        indices.iter().any(|index| self.indices.contains(index))
    }

    fn state_of(&self, keeper: &Keeper, now: UnixTime, profile: &Profile) -> ReplicaState {
        if self.include_any(&keeper.unreadable_segments) {
            ReplicaState::Unreadable
        } else if !keeper.passing {
            ReplicaState::Failing
        } else if keeper.evidence.check(now, profile).is_err() {
            ReplicaState::Stale
        } else {
            ReplicaState::Proven
        }
    }
}

impl SectorHealth {
    pub(super) fn has_only_failed_replicas(&self) -> bool {
        let has_failed = |state| matches!(state, ReplicaState::Failing | ReplicaState::Unreadable);
        self.custody.as_ref().is_some_and(|(_, states)| states.iter().copied().all(has_failed))
    }

    pub(super) fn assess(
        id: SectorId,
        segments: &Segments,
        custody: Arc<Custody>,
        now: UnixTime,
        profile: &Profile,
    ) -> Self {
        let states = custody.keepers.each_ref().map(|it| segments.state_of(it, now, profile));
        let lost = &custody.lost_segments;
        let condition = if lost.iter().any(|index| segments.with_bytes.contains(index)) {
            Condition::Lost
        } else if segments.include_any(lost) {
            Condition::EntryLost
        } else {
            match states.iter().filter(|state| **state == ReplicaState::Proven).count() {
                REPLICAS => Condition::Proven,
                0 => Condition::Unproven,
                _ => Condition::AtRisk,
            }
        };
        let is_sealed = segments.needed() <= custody.sealed_segments;
        let form = Some(if is_sealed { Form::Sealed } else { Form::Masked });
        Self { id, custody: Some((custody, states)), condition, form }
    }
}

impl Condition {
    /// Whether only saving the file again can make it proven.
    pub fn is_beyond_repair(self) -> bool {
        self > Self::Unproven
    }

    /// Its name in machine-readable reports.
    pub fn name(self) -> &'static str {
        match self {
            Self::Proven => "proven",
            Self::AtRisk => "at_risk",
            Self::Unproven => "unproven",
            Self::EntryLost => "entry_lost",
            Self::Stranded => "stranded",
            Self::Lost => "lost",
            Self::NotOnLedger => "not_on_ledger",
            Self::Ended => "ended",
        }
    }
}

impl FileHealth {
    /// The condition of its worst sector.
    pub fn condition(&self) -> Condition {
        self.0.iter().map(|sector| sector.condition).max().unwrap_or(Condition::Unproven)
    }

    /// Whether every replica of all of it is sealed by now, unless the ledger lacks some of it.
    pub fn form(&self) -> Option<Form> {
        let forms: Vec<_> = self.0.iter().map(|sector| sector.form).collect::<Option<_>>()?;
        Some(if forms.contains(&Form::Masked) { Form::Masked } else { Form::Sealed })
    }

    /// What is wrong and what to do about it, unless the file is [`Condition::Proven`].
    pub fn problem(&self) -> Option<String> {
        const PUT: &str = "`put` it again from a good copy";
        Some(match self.condition() {
            Condition::Proven => return None,
            Condition::AtRisk => {
                format!("{}; it is at risk until repair is complete", self.shortfall())
            }
            Condition::Unproven => format!("{}; nothing shows that it is kept", self.shortfall()),
            Condition::EntryLost => format!(
                "its directory entry is lost, so only its receipt can be relied on to find it: {PUT}"
            ),
            Condition::Stranded => {
                "part of it is left only on an old disk, where nothing proves or repairs it. It can \
                 still be read, and its gateway should soon save it again; if this lasts, `get` it \
                 and `put` it again"
                    .into()
            }
            Condition::Lost => format!("it is lost, since no node can serve part of it: {PUT}"),
            Condition::NotOnLedger => format!(
                "the ledger does not hold what its receipt names, so the verifiers may have been \
                 restarted on an old state: {PUT}"
            ),
            Condition::Ended => "its term is over, and it is no longer kept".into(),
        })
    }

    fn shortfall(&self) -> String {
        let reasons = [
            (ReplicaState::Failing, "failed their latest challenge"),
            (ReplicaState::Unreadable, "could not serve it"),
            (ReplicaState::Stale, "have no fresh proof"),
            (ReplicaState::Sampled, "came from a repair, and may only have been sampled so far"),
        ];
        let states = || self.0.iter().flat_map(|it| &it.custody).flat_map(|(_, states)| states);
        let clauses = reasons.iter().filter_map(|(state, reason)| {
            let replicas = states().filter(|it| *it == state).count();
            (replicas > 0).then(|| format!("{replicas} of its replicas {reason}"))
        });
        clauses.collect::<Vec<_>>().join(", and ")
    }
}
