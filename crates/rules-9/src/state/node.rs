//! Nodes and those who run them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use crate::protocol::Faults;
use crate::protocol::Standing;
use crate::protocol::{Credits, NodeOffer, Profile, PublicKey, ReplicaId, Tick, UnixTime, Window};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operator {
    /// Who the treasury says that it is. No rule reads this.
    pub name: Arc<str>,
    /// The regions that the treasury has assigned to it.
    pub regions: BTreeMap<Arc<str>, NodeQuota>,
}

/// How many nodes an operator runs in one region, and how many it may.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeQuota {
    pub used: u32,
    pub allowed: u32,
}

impl Operator {
    pub(crate) fn quota_mut(&mut self, region: &str) -> &mut NodeQuota {
        self.regions.entry(region.into()).or_default()
    }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub key: PublicKey,
    pub operator: PublicKey,
    pub region: Arc<str>,
    pub offer: NodeOffer,
    pub joined: Window,
    pub standing: Standing,

    pub collateral: Credits,
    /// The sum of its suspended collateral, which is no part of `collateral`.
    pub suspended: Credits,
    pub earnings: Credits,
    /// Pay for its unchecked segments.
    pub withheld: Credits,

    /// What it holds now.
    pub held: Roster,
    /// What it held when this window opened, which is what it is challenged on and paid for.
    pub proving: Roster,
    /// How many holdings it has, the departed ones too.
    pub positions: u32,
    /// Segments held, and room set aside for open sectors and repairs.
    pub promised_segments: u64,
    /// The replicas that those are in.
    pub promised_replicas: u32,
    /// The new replicas that it is making.
    pub repairs: Vec<ReplicaId>,
    /// How many repairs it has been dealt since the queue was last empty.
    pub dealt: u64,
    /// The same, counting the whole of each copyset for which it was drawn.
    pub pledged: u64,
    /// It left a repair undone, and until then is dealt only what no other node can take.
    pub rests_until: Tick,

    /// Replicas that failed their latest challenge.
    pub failing: u32,
    /// The replicas that have been faulty in this window, and the segments that it will not pay.
    pub faulty: Roster,
    /// And why. No rule reads this.
    pub faults: Faults,
    /// Parts of this window that were void for it, and wait for a later lap.
    pub owed_parts: Vec<u32>,
    /// The parts that it is making up in this lap, by turn.
    pub asked_parts: Vec<u32>,
    /// For how many slots in a row it has been silent.
    pub silent_slots: u32,
    /// When it last answered a slot that counted, unless it answered the latest. Recording only
    /// the exception leaves the pages of healthy nodes unchanged. No rule reads this.
    pub unanswered_since: Option<UnixTime>,
    /// The latest run of consecutive windows in which it went unheard. No rule reads this.
    pub unheard_in: Range<Window>,
    /// How many service inspections in a row it has failed.
    pub unserved: u32,
    /// The service inspection under way, and when it began.
    pub serving: Option<(ReplicaId, Window)>,
    /// The replicas of its rechecks. Some may have ended since.
    pub rechecks: Vec<ReplicaId>,
    /// The size of the retired copies that it must keep, which take up room on its disks and none
    /// of its stake.
    pub retired_segments: u64,
    /// How many other retired copies it has, which are leftovers of repairs.
    pub leftovers: u32,
    /// How many of its retired copies are handed over. It gets its stake back only when none is.
    pub handed_over: u32,
    /// It is leaving, and has been given its stake and its place in its operator's quota.
    pub is_discharged: bool,
    /// The replaced copies that verifiers are decoding, so that it may redeem their collateral.
    pub redeeming: Vec<ReplicaId>,
    /// The last window of its announced maintenance, until that has closed.
    pub maintenance_until: Option<Window>,
    /// The first window in which it may announce maintenance again.
    pub next_maintenance: Window,
}

/// A number of replicas and their size.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub replicas: u32,
    pub segments: u64,
    /// Segments of repaired replicas that have yet to be decoded in full.
    pub unchecked_segments: u64,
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
            leftovers: 0,
            handed_over: 0,
            is_discharged: false,
            redeeming: Vec::new(),
            maintenance_until: None,
            next_maintenance: joined,
        }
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
            && self.leftovers == 0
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

    /// The same, if its disks held so many segments fewer.
    pub(crate) fn room_after_freeing(&self, segments: u64, profile: &Profile) -> u64 {
        let is_willing = self.standing == Standing::Active
            && !self.is_in_maintenance()
            && !self.refuses_to_serve(profile);
        if !is_willing || !self.is_present() || self.promised_replicas >= profile.node_replicas {
            return 0;
        }
        self.usable_after_freeing(segments, profile).saturating_sub(self.promised_segments)
    }

    /// How many segments fit its disks and are covered by its stake.
    pub(crate) fn usable(&self, profile: &Profile) -> u64 {
        self.usable_after_freeing(0, profile)
    }

    fn usable_after_freeing(&self, segments: u64, profile: &Profile) -> u64 {
        let staked = self.collateral.0.checked_div(profile.prices.segment_collateral.0);
        let offered = self.offer.capacity_segments.saturating_add(segments);
        offered.saturating_sub(self.retired_segments).min(staked.unwrap_or(u64::MAX))
    }
}
