//! A network's sizes, times and prices. A profile is data in the genesis, never a code path.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::{Credits, REPLICAS};

/// The most segments that any profile may put in a sector.
pub(crate) const MAX_SECTOR_SEGMENTS: u32 = 128;
const TWO_YEARS_MS: u64 = 2 * 365 * 24 * 3600 * 1000;

/// Everything about a network that its members must agree on, apart from keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    /// What people call it.
    pub name: String,
    /// Admits a seal that is too quick or that nobody has attacked, and very short windows.
    // It lets a network run on a few busy cores, a gain that was not measured. Off in both built-in
    // profiles, since a quick seal lets cheaters pass: with a seal of 57 ms and a deadline of 2 s,
    // three gangs that resealed on demand failed 0 of 540 windows. Turn it on only for tests. See
    // journal/devnet.md and journal/cheaters.md.
    pub insecure: bool,
    /// The seal that the network starts with. Its segment size never changes.
    pub seal: crate::seal::Params,
    /// The most segments in a sector.
    pub sector_segments: u32,
    /// The most sectors that are placed on one trio of nodes, and repaired together. With 1, every
    /// sector has a trio of its own.
    pub copyset_sectors: u32,
    /// The most replicas on one node. A short one takes as many disk reads to prove as a long one.
    pub node_replicas: u32,
    /// The largest part of each node, in percent, that new sectors must leave free for repair. The
    /// reserve follows the share of the largest region or operator up to this.
    pub max_reserve_percent: u8,
    /// The most pads that one node may have.
    pub max_pads: u32,
    /// The time between beacons.
    pub slot_ms: u32,
    /// How long a node has to answer a challenge.
    pub deadline_ms: u32,
    /// How many slots must count before a window closes.
    pub window_slots: u32,
    /// How long after a window its verdicts may take.
    pub grace_ms: u32,
    /// In how many of its last 16 windows a replica must be faulty to be replaced.
    pub repair_after: u32,
    /// How many repairs one node is given at a time.
    pub repairs_per_node: u32,
    /// How long one of the last few repairs may take before a second node is asked as well.
    pub hedge_ticks: u32,
    /// How long a repair may take before it is taken from its node.
    pub repair_ticks: u32,
    /// How long an append may take before it is refused.
    pub append_ticks: u32,
    /// How long a sector takes appends.
    pub open_windows: u32,
    /// How long a file is kept, at least, unless its payer asks otherwise.
    pub term_windows: u32,
    /// How long a node keeps released segments that it has seen neither end nor be replaced.
    pub trash_windows: u32,
    /// How long a node has to redeem the collateral on a replica that was replaced. Half of it is
    /// for the node to come back in, and half for verifiers to decode its copies.
    pub redeem_windows: u32,
    /// The longest maintenance that a node may announce.
    pub maintenance_windows: u32,
    /// What things cost.
    pub prices: Prices,
}

/// What things cost.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Prices {
    /// One replica of one segment for one window.
    pub segment_window: Credits,
    /// Opening a sector, so that nobody shops for nodes. It rises as nodes near `node_replicas`.
    pub open_fee: Credits,
    /// A transfer to a key that the ledger does not know, since it will know it for good.
    pub account_fee: Credits,
    /// Each KiB of a transaction, once a slot's free room is used up.
    pub kib_fee: Credits,
    /// A refused batch that starts a segment, and each replica that a segment is demanded from.
    pub refusal_fee: Credits,
    /// What a node stakes on each segment that it holds.
    pub segment_collateral: Credits,
    /// The part of that which a node cannot redeem once the replica has had to be replaced.
    pub repair_fee: Credits,
    /// The treasury's part of what payers pay.
    pub fee_percent: u8,
}

/// Why a profile cannot be used.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProfileError {
    /// A number makes no sense.
    #[error("the profile's `{0}` is out of range")]
    OutOfRange(&'static str),
    /// The margin rule is not known to hold.
    #[error(
        "this seal is not known to keep the sealing margin: use more rounds or a shorter deadline, \
         or set `insecure = true` for a test network"
    )]
    SealTooQuick,
}

impl Profile {
    /// The real thing.
    pub(crate) fn production() -> Self {
        let (slot_ms, window_slots) = (2000, 900);
        Self {
            name: "production".into(),
            insecure: false,
            seal: crate::seal::Params::PRODUCTION,
            sector_segments: 32,
            copyset_sectors: 16,
            node_replicas: 30_000,
            max_reserve_percent: 55,
            max_pads: 256,
            slot_ms,
            deadline_ms: 5000,
            window_slots,
            grace_ms: 60_000,
            repair_after: 4,
            repairs_per_node: 4,
            hedge_ticks: 225,
            repair_ticks: 3600,
            append_ticks: 240,
            open_windows: 336,
            term_windows: two_years_in_windows(slot_ms * window_slots),
            trash_windows: 336,
            redeem_windows: 672,
            maintenance_windows: 48,
            prices: Prices {
                segment_window: Credits(1),
                open_fee: Credits(20_000),
                account_fee: Credits(20_000),
                kib_fee: Credits(1000),
                refusal_fee: Credits(1000),
                segment_collateral: Credits(3000),
                repair_fee: Credits(48),
                fee_percent: 2,
            },
        }
    }

    /// Small enough for one machine, with a margin of four deadlines instead of six.
    pub(crate) fn rig() -> Self {
        let (slot_ms, window_slots) = (1000, 60);
        Self {
            name: "rig".into(),
            seal: crate::seal::Params::RIG,
            sector_segments: 24,
            node_replicas: 3000,
            max_pads: 64,
            slot_ms,
            deadline_ms: 500,
            window_slots,
            grace_ms: 5000,
            repair_after: 3,
            repairs_per_node: 2,
            hedge_ticks: 5,
            repair_ticks: 600,
            append_ticks: 120,
            open_windows: 60,
            term_windows: two_years_in_windows(slot_ms * window_slots),
            trash_windows: 60,
            redeem_windows: 120,
            ..Self::production()
        }
    }

    /// The profiles whose seals have been attacked.
    pub(crate) fn attacked() -> impl Iterator<Item = Self> {
        let others = crate::seal::Params::PRODUCTION_ALTERNATIVES;
        let others = others.map(|seal| Self { seal, ..Self::production() });
        [Self::rig(), Self::production()].into_iter().chain(others)
    }

    /// Checks that a network on this profile may seal new sectors with `seal`. A secure seal is
    /// one at least as slow as one that has been [attacked](Self::attacked).
    pub(crate) fn check_seal(&self, seal: &crate::seal::Params) -> Result<(), ProfileError> {
        if seal.segment_bytes() != self.seal.segment_bytes() {
            return Err(ProfileError::OutOfRange("segment size"));
        }
        let keeps_margin = |attacked: Self| {
            seal.segment_bytes() == attacked.seal.segment_bytes()
                && seal.steps() >= attacked.seal.steps()
                && self.deadline_ms <= attacked.deadline_ms
        };
        let secure = Self::attacked().any(keeps_margin);
        if secure || self.insecure { Ok(()) } else { Err(ProfileError::SealTooQuick) }
    }

    /// The size of a segment.
    pub(crate) fn segment_bytes(&self) -> usize {
        self.seal.segment_bytes()
    }

    /// The time between beacons.
    pub(crate) fn slot(&self) -> Duration {
        Duration::from_millis(self.slot_ms.into())
    }

    /// How long a window lasts when every slot counts.
    pub(crate) fn window(&self) -> Duration {
        self.slot() * self.window_slots
    }

    /// How many slots the ledger keeps open: enough that verifiers never wait for it while earlier
    /// slots run to their cutoff.
    pub(crate) fn slots_ahead(&self) -> u32 {
        (2 * self.deadline_ms).div_ceil(self.slot_ms) + 2
    }

    /// For how many slots after its first batch a segment takes more. That is half a window, or less
    /// if a node would otherwise not have [its time to seal](Self::sealing_slots) within the window.
    /// A window that is too short for that in any case is left as it is, and the seal is due later.
    pub(crate) fn filling_slots(&self) -> u32 {
        // The slot that ends the wait for an append is no longer open.
        let afterwards =
            self.append_patience_slots() + (self.slots_ahead() - 1) + self.sealing_slots();
        let half = self.window_slots.div_ceil(2);
        match self.window_slots.saturating_sub(afterwards) {
            0 => half,
            most => half.min(most),
        }
    }

    /// For how many slots an append may then hold up the segment's completion. Without a limit, one
    /// slow node could leave the other two no time to seal.
    pub(crate) fn append_patience_slots(&self) -> u32 {
        self.window_slots.div_ceil(8)
    }

    /// A node's least time to seal, in slots that were opened after its segment became complete.
    pub(crate) fn sealing_slots(&self) -> u32 {
        (self.window_slots / 4).max(1)
    }

    /// The price of keeping all three replicas of `segments` for `windows`.
    pub(crate) fn price(&self, segments: u32, windows: u32) -> Credits {
        self.prices.segment_window.times(REPLICAS as u64).times(segments).times(windows)
    }
}

fn two_years_in_windows(window_ms: u32) -> u32 {
    TWO_YEARS_MS.div_ceil(window_ms.into()) as u32
}
