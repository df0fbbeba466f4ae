//! A network's sizes, times and prices. A profile is data in the genesis, never a code path.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Credits, REPLICAS};

/// The most segments that any profile may put in a sector.
pub const MAX_SECTOR_SEGMENTS: u32 = 128;
/// With fewer slots, resealing a replica for its sweep escapes too many of the random draws.
const MIN_SECURE_SLOTS: u32 = 13;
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
    pub seal: seal::Params,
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
    /// How long an upload may wait for a lane before it is refused.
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
    /// A node could withhold a committed seal for more than a further window, and not be faulty.
    #[error(
        "a window must be at least twice as long as verifiers may wait for a seal: use more \
         slots, or set `insecure = true` for a test network"
    )]
    WindowTooShort,
}

impl Profile {
    /// The names that [`Profile::named`] knows.
    pub const NAMES: [&str; 2] = ["rig", "production"];

    /// A built-in profile.
    pub fn named(name: &str) -> Option<Self> {
        [Self::rig(), Self::production()].into_iter().find(|profile| profile.name == name)
    }

    /// The real thing.
    pub fn production() -> Self {
        let (slot_ms, window_slots) = (2000, 900);
        Self {
            name: "production".into(),
            insecure: false,
            seal: seal::Params::PRODUCTION,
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
    pub fn rig() -> Self {
        let (slot_ms, window_slots) = (1000, 60);
        Self {
            name: "rig".into(),
            seal: seal::Params::RIG,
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
    pub fn attacked() -> impl Iterator<Item = Self> {
        let others = seal::Params::PRODUCTION_ALTERNATIVES;
        let others = others.map(|seal| Self { seal, ..Self::production() });
        [Self::rig(), Self::production()].into_iter().chain(others)
    }

    /// Checks that every number is usable, and that the seal keeps its margin.
    pub fn check(&self) -> Result<(), ProfileError> {
        let ranges = [
            ("sector_segments", self.sector_segments, MAX_SECTOR_SEGMENTS),
            ("copyset_sectors", self.copyset_sectors, 256),
            ("node_replicas", self.node_replicas, u32::MAX),
            ("max_reserve_percent", u32::from(self.max_reserve_percent) + 1, 76),
            ("max_pads", self.max_pads, 4096),
            ("slot_ms", self.slot_ms, 60_000),
            ("deadline_ms", self.deadline_ms, 60_000),
            ("window_slots", self.window_slots, 50_000),
            ("grace_ms", self.grace_ms, u32::MAX),
            ("repair_after", self.repair_after, 16),
            ("repairs_per_node", self.repairs_per_node, 64),
            ("hedge_ticks", self.hedge_ticks, u32::MAX),
            ("repair_ticks", self.repair_ticks, u32::MAX),
            ("append_ticks", self.append_ticks, u32::MAX),
            ("open_windows", self.open_windows, 1 << 24),
            ("term_windows", self.term_windows, 1 << 28),
            ("trash_windows", self.trash_windows, 1 << 24),
            ("redeem_windows", self.redeem_windows, 1 << 24),
            ("maintenance_windows", self.maintenance_windows, 1 << 20),
            ("fee_percent", u32::from(self.prices.fee_percent) + 1, 100),
        ];
        match ranges.iter().find(|(_, value, most)| !(1..=*most).contains(value)) {
            Some((field, ..)) => Err(ProfileError::OutOfRange(field)),
            None if self.window_slots < MIN_SECURE_SLOTS && !self.insecure => {
                Err(ProfileError::OutOfRange("window_slots"))
            }
            None if !self.insecure && !self.bounds_withholding() => {
                Err(ProfileError::WindowTooShort)
            }
            None => self.check_seal(&self.seal),
        }
    }

    /// Verifiers wait half a window for a committed seal, but no less than two slots and five
    /// deadlines, and some of them start a deadline later for every three segments.
    fn bounds_withholding(&self) -> bool {
        let least_wait = self.slot() * 2 + self.deadline() * 5;
        let latest_start = self.deadline() * self.sector_segments.div_ceil(3);
        least_wait.max(latest_start) <= self.window() / 2
    }

    /// Checks that a network on this profile may seal new sectors with `seal`. A secure seal is
    /// one at least as slow as one that has been [attacked](Self::attacked).
    pub fn check_seal(&self, seal: &seal::Params) -> Result<(), ProfileError> {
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
    pub fn segment_bytes(&self) -> usize {
        self.seal.segment_bytes()
    }

    /// The time between beacons.
    pub fn slot(&self) -> Duration {
        Duration::from_millis(self.slot_ms.into())
    }

    /// How long a node has to answer a challenge.
    pub fn deadline(&self) -> Duration {
        Duration::from_millis(self.deadline_ms.into())
    }

    /// How long a window lasts when every slot counts.
    pub fn window(&self) -> Duration {
        self.slot() * self.window_slots
    }

    /// How many slots the ledger keeps open: enough that verifiers never wait for it while earlier
    /// slots run to their cutoff.
    pub fn slots_ahead(&self) -> u32 {
        (2 * self.deadline_ms).div_ceil(self.slot_ms) + 2
    }

    /// The most slots that nodes can choose to their liking by faking an outage: those that count
    /// before it is over, and those that are open then. The lap that follows is longer by so many.
    pub fn slots_chosen_in_an_outage(&self) -> u32 {
        2 * self.slots_ahead()
    }

    /// For how many slots after its first batch a segment takes more. That is half a window, or less
    /// if a node would otherwise not have [its time to seal](Self::sealing_slots) within the window.
    /// A window that is too short for that in any case is left as it is, and the seal is due later.
    pub fn filling_slots(&self) -> u32 {
        let left = self.window_slots.saturating_sub(self.slots_ahead() + self.sealing_slots());
        match self.most_filling_slots() {
            0 => self.filling_slots_in_rules_10(),
            _ => self.filling_slots_in_rules_10().min(left.max(1)),
        }
    }

    /// The same, if a seal needed no time to be committed.
    pub fn filling_slots_in_rules_10(&self) -> u32 {
        let half = self.window_slots.div_ceil(2);
        match self.most_filling_slots() {
            0 => half,
            most => half.min(most),
        }
    }

    fn most_filling_slots(&self) -> u32 {
        // The last slot of the wait for tips is no longer open.
        let afterwards = self.closing_slots() + (self.slots_ahead() - 1) + self.quarter_slots();
        self.window_slots.saturating_sub(afterwards)
    }

    /// For how many slots its frozen lane may then take to close, before the seal's deadline moves.
    fn closing_slots(&self) -> u32 {
        self.window_slots.div_ceil(8)
    }

    /// A node's least time to seal, in slots that were opened after its segment became complete.
    ///
    /// Beside the time for the seal, it gets a deadline to hear of the segment and to commit, and one
    /// more slot, since the first may be settled at once.
    pub fn sealing_slots(&self) -> u32 {
        let time_ms = (self.sealing_time() + self.deadline()).as_millis();
        time_ms.div_ceil(self.slot_ms.into()) as u32 + 1
    }

    /// Rules 10 leave time to commit only where the seal is due after its window in any case.
    pub fn sealing_slots_in_rules_10(&self) -> u32 {
        if self.most_filling_slots() > 0 { self.quarter_slots() } else { self.sealing_slots() }
    }

    fn quarter_slots(&self) -> u32 {
        (self.window_slots / 4).max(1)
    }

    /// For how long one payment of rent keeps an unused lane open.
    pub fn lane_rent_ticks(&self) -> u32 {
        2 * self.window_slots
    }

    /// The rent for that long, while at most half of each node's pads are lent.
    pub fn lane_rent(&self) -> Credits {
        self.price(1, 2)
    }

    /// What each batch in a lane costs after the first. A lane prepays one for each page.
    pub fn batch_fee(&self) -> Credits {
        self.prices.kib_fee.share(1, 100)
    }

    /// How long the seals themselves may take. A node takes on no more than it can seal in this time.
    pub fn sealing_time(&self) -> Duration {
        self.window() / 4
    }

    /// How long after a window its verdicts may take.
    pub fn grace(&self) -> Duration {
        Duration::from_millis(self.grace_ms.into())
    }

    /// The most segments that one node can be given, however large its disks are.
    pub fn node_segments(&self) -> u64 {
        u64::from(self.node_replicas) * u64::from(self.sector_segments)
    }

    /// What a node is paid for proving so many segments for this long, after the treasury's fee.
    pub fn pay(&self, segments: u64, time: Duration) -> Credits {
        let in_a_window = u128::from(self.prices.segment_window.times(segments).0)
            * u128::from(100 - self.prices.fee_percent);
        let pay = in_a_window.saturating_mul(time.as_millis()) / (100 * self.window().as_millis());
        Credits(pay.try_into().unwrap_or(u64::MAX))
    }

    /// The price of keeping all three replicas of `segments` for `windows`.
    pub fn price(&self, segments: u32, windows: u32) -> Credits {
        self.prices.segment_window.times(REPLICAS as u64).times(segments).times(windows)
    }
}

fn two_years_in_windows(window_ms: u32) -> u32 {
    TWO_YEARS_MS.div_ceil(window_ms.into()) as u32
}
