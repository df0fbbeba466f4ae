//! Nodes and those who run them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use protocol::calls::faults::Faults;
use protocol::calls::report::Standing;
use protocol::{Credits, NodeOffer, Peer, Profile, PublicKey, ReplicaId, Tick, UnixTime, Window};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Operator {
    /// Who the treasury says that it is. No rule reads this.
    pub(crate) name: Arc<str>,
    /// The regions that the treasury has assigned to it.
    pub(crate) regions: BTreeMap<Arc<str>, NodeQuota>,
}

/// How many nodes an operator runs in one region, and how many it may.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NodeQuota {
    pub(crate) used: u32,
    pub(crate) allowed: u32,
}

impl Operator {
    pub(crate) fn quota_mut(&mut self, region: &str) -> &mut NodeQuota {
        self.regions.entry(region.into()).or_default()
    }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Node {
    pub(crate) key: PublicKey,
    pub(crate) operator: PublicKey,
    pub(crate) region: Arc<str>,
    pub(crate) offer: NodeOffer,
    pub(crate) joined: Window,
    pub(crate) standing: Standing,

    pub(crate) collateral: Credits,
    /// The sum of its suspended collateral, which is no part of `collateral`.
    pub(crate) suspended: Credits,
    pub(crate) earnings: Credits,
    /// Pay for its unchecked segments.
    pub(crate) withheld: Credits,

    /// What it holds now.
    pub(crate) held: Roster,
    /// What it held when this window opened, which is what it is challenged on and paid for.
    pub(crate) proving: Roster,
    /// How many holdings it has, the departed ones too.
    pub(crate) positions: u32,
    /// Segments held, and room set aside for open sectors and repairs.
    pub(crate) promised_segments: u64,
    /// The replicas that those are in.
    pub(crate) promised_replicas: u32,
    /// The new replicas that it is making.
    pub(crate) repairs: Vec<ReplicaId>,
    /// How many repairs it has been dealt since the queue was last empty.
    pub(crate) dealt: u64,
    /// The same, counting the whole of each copyset for which it was drawn.
    pub(crate) pledged: u64,
    /// It left a repair undone, and until then is dealt only what no other node can take.
    pub(crate) rests_until: Tick,

    /// Replicas that failed their latest challenge.
    pub(crate) failing: u32,
    /// The replicas that have been faulty in this window, and the segments that it will not pay.
    pub(crate) faulty: Roster,
    /// And why. No rule reads this.
    pub(crate) faults: Faults,
    /// Parts of this window that were void for it, and wait for a later lap.
    pub(crate) owed_parts: Vec<u32>,
    /// The parts that it is making up in this lap, by turn.
    pub(crate) asked_parts: Vec<u32>,
    /// For how many slots in a row it has been silent.
    pub(crate) silent_slots: u32,
    /// When it last answered a slot that counted, unless it answered the latest. Recording only
    /// the exception leaves the pages of healthy nodes unchanged. No rule reads this.
    pub(crate) unanswered_since: Option<UnixTime>,
    /// The latest run of consecutive windows in which it went unheard. No rule reads this.
    pub(crate) unheard_in: Range<Window>,
    /// How many service inspections in a row it has failed.
    pub(crate) unserved: u32,
    /// The service inspection under way, and when it began.
    pub(crate) serving: Option<(ReplicaId, Window)>,
    /// The replicas of its rechecks and offers. Some may have ended since.
    pub(crate) rechecks: Vec<ReplicaId>,
    /// The size of its replaced copies, which take up room on its disks and none
    /// of its stake.
    pub(crate) retired_segments: u64,
    /// How many copies it has offered. It takes their room off its offer itself.
    pub(crate) offered_copies: u32,
    /// How many of its retired copies are handed over. It gets its stake back only when none is.
    pub(crate) handed_over: u32,
    /// It is leaving, and has been given its stake and its place in its operator's quota.
    pub(crate) is_discharged: bool,
    /// The replaced copies that verifiers are decoding, so that it may redeem their collateral.
    pub(crate) redeeming: Vec<ReplicaId>,
    /// The last window of its announced maintenance, until that has closed.
    pub(crate) maintenance_until: Option<Window>,
    /// The first window in which it may announce maintenance again.
    pub(crate) next_maintenance: Window,
}

/// A number of replicas and their size.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roster {
    pub(crate) replicas: u32,
    pub(crate) segments: u64,
    /// Segments of repaired replicas that have yet to be decoded in full.
    pub(crate) unchecked_segments: u64,
}

impl Node {
    pub(crate) fn new(
        key: PublicKey,
        operator: PublicKey,
        region: &str,
        offer: NodeOffer,
        joined: Window,
    ) -> Self {
        Self {
            key,
            operator,
            region: region.into(),
            offer,
            joined,
            standing: Standing::Active,
            collateral: Credits::ZERO,
            suspended: Credits::ZERO,
            earnings: Credits::ZERO,
            withheld: Credits::ZERO,
            held: Roster::default(),
            proving: Roster::default(),
            positions: 0,
            promised_segments: 0,
            promised_replicas: 0,
            repairs: Vec::new(),
            dealt: 0,
            pledged: 0,
            rests_until: Tick(0),
            failing: 0,
            faulty: Roster::default(),
            faults: Faults::default(),
            owed_parts: Vec::new(),
            asked_parts: Vec::new(),
            silent_slots: 0,
            unheard_in: Range::default(),
            unanswered_since: None,
            unserved: 0,
            serving: None,
            rechecks: Vec::new(),
            retired_segments: 0,
            offered_copies: 0,
            handed_over: 0,
            is_discharged: false,
            redeeming: Vec::new(),
            maintenance_until: None,
            next_maintenance: joined,
        }
    }

    pub(crate) fn peer(&self) -> Peer {
        Peer { key: self.key, address: self.offer.address.clone() }
    }

    pub(crate) fn has_left(&self) -> bool {
        matches!(self.standing, Standing::Left(_))
    }

    pub(crate) fn is_present(&self) -> bool {
        self.silent_slots == 0 && !self.has_left()
    }

    /// Whether it holds nothing, and joined so lately that no slot may have asked it yet. A window's
    /// last slots are opened ahead, so the first that asks it can be in the next window.
    pub(crate) fn is_newcomer(&self, now: Window) -> bool {
        now <= self.joined.after(1)
            && self.positions == 0
            && self.retired_segments == 0
            && self.offered_copies == 0
    }

    /// Whether it has been silent for a whole window.
    pub(crate) fn is_away(&self, profile: &Profile) -> bool {
        self.silent_slots >= profile.window_slots
    }

    pub(crate) fn is_in_maintenance(&self) -> bool {
        self.maintenance_until.is_some()
    }

    /// A node that proves and never serves is no better than one that holds nothing.
    pub(crate) fn refuses_to_serve(&self, profile: &Profile) -> bool {
        self.unserved >= profile.repair_after
    }

    /// Sets aside room for one more replica.
    pub(crate) fn promise(&mut self, segments: u32) {
        self.promised_replicas += 1;
        self.promised_segments += u64::from(segments);
    }

    /// Takes back what is left of that room.
    pub(crate) fn unpromise(&mut self, segments: u32) {
        self.promised_replicas -= 1;
        self.promised_segments -= u64::from(segments);
    }

    /// How many more segments it may be given: what fits its disks and is covered by its stake,
    /// unless it has all the replicas that it could prove.
    pub(crate) fn room(&self, profile: &Profile) -> u64 {
        self.room_after_freeing(0, profile)
    }

    /// The same, if it could use the room of so many segments that it has.
    pub(crate) fn room_after_freeing(&self, segments: u64, profile: &Profile) -> u64 {
        let is_willing = self.standing == Standing::Active
            && !self.is_in_maintenance()
            && !self.refuses_to_serve(profile);
        if !is_willing || !self.is_present() || self.promised_replicas >= profile.node_replicas {
            return 0;
        }
        let on_disks = self.usable_on_disks().saturating_sub(self.promised_segments);
        let staked = self.staked_segments(profile).saturating_sub(self.promised_segments);
        on_disks.saturating_add(segments).min(staked)
    }

    /// How many segments fit its disks and are covered by its stake.
    pub(crate) fn usable(&self, profile: &Profile) -> u64 {
        self.usable_on_disks().min(self.staked_segments(profile))
    }

    fn usable_on_disks(&self) -> u64 {
        self.offer.capacity_segments.saturating_sub(self.retired_segments)
    }

    fn staked_segments(&self, profile: &Profile) -> u64 {
        self.collateral.0.checked_div(profile.prices.segment_collateral.0).unwrap_or(u64::MAX)
    }
}
