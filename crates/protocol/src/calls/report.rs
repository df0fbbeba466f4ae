//! What people ask the ledger: how the network is doing, and what was decided.

use proof::SectorRoot;
use serde::{Deserialize, Serialize};

use super::asks;
use crate::{
    Committee, Credits, Evidence, NodeId, Peer, PublicKey, REPLICAS, SectorId, UnixTime, Window,
};

/// How is the network doing?
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct GetStatus;

/// The answer to [`GetStatus`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The window that is open.
    pub window: Window,
    /// When any node last answered a challenge. The counts below are no newer than this.
    pub evidence: Evidence,
    /// Sectors with at least one segment saved.
    pub sectors: u64,
    /// Of those, how many still take appends.
    pub open_sectors: u64,
    /// Sectors with fewer than three replicas that passed their latest challenge.
    pub under_replicated: u64,
    /// The size of all replicas together, without the segments that are not sealed yet.
    pub sealed_bytes: u64,
    /// The size of the batches in those segments, on all replicas together. It is zero exactly when
    /// every replica is sealed.
    pub masked_bytes: u64,
    /// How often, ever, a node's challenge in a slot was void and had to be drawn again.
    pub void_challenges: u64,
    /// How repair is going.
    pub repairs: Repairs,
    /// The seal that new sectors get.
    pub seal: seal::Params,
    /// The verifiers.
    pub committee: Committee,
    /// Those who take over once the key has been reshared to them.
    pub next_committee: Option<Committee>,
    /// The treasury's current key.
    pub treasury: PublicKey,
    /// Credit that payers have put down for windows to come.
    pub escrow: Credits,
    /// Every node that has not left.
    pub nodes: Vec<NodeStatus>,
}

/// How repair is going, in replicas.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repairs {
    /// Due, and not yet given to a node.
    pub queued: u64,
    /// Of those, how many have nowhere to go until another operator has room.
    pub without_a_place: u64,
    /// Being sealed.
    pub running: u64,
    /// Saved on a sample, and still to be decoded in full.
    pub unchecked: u64,
    /// Saved, ever.
    pub done: u64,
    /// How many segments would have nowhere to go if the worst region were lost now.
    pub reserve_shortfall_segments: u64,
    /// Not replicas but segments: those that no holder can serve, which repair has to leave out.
    pub lost_segments: u64,
}

impl Repairs {
    /// What needs a person, in words.
    pub fn warnings(&self) -> impl Iterator<Item = String> + use<> {
        let lost = self.lost_segments;
        let lost = (lost > 0).then(|| {
            format!(
                "data is lost: no node can serve {lost} of the segments. `lanternvault audit` names \
                 the files, and those must be saved again from another copy"
            )
        });
        let stuck = self.without_a_place;
        let short = self.reserve_shortfall_segments;
        let room = if stuck > 0 {
            Some(format!(
                "repair has nowhere to go for {stuck} of the replicas: too few operators have a \
                 live node with room, and it resumes when another joins"
            ))
        } else {
            (short > 0).then(|| {
                format!(
                    "the repair reserve is short: if a region were lost, {short} segments could \
                     not be rebuilt; add nodes, disks or collateral"
                )
            })
        };
        lost.into_iter().chain(room)
    }
}

/// How one node is doing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Its key.
    pub id: PublicKey,
    /// Its short name on the ledger.
    pub index: NodeId,
    /// Where it listens.
    pub address: String,
    /// Who runs it.
    pub operator: PublicKey,
    /// The region that the treasury assigned to it.
    pub region: String,
    /// Whether it is staying.
    pub standing: Standing,
    /// Whether it answered the latest slot.
    pub present: bool,
    /// When it was last proved.
    pub evidence: Evidence,
    /// How many replicas it holds.
    pub replicas: u32,
    /// How many of them failed their latest challenge.
    pub faulty_replicas: u32,
    /// How many segments it holds.
    pub segments: u64,
    /// How many it could hold.
    pub capacity_segments: u64,
    /// What it has earned, and its operator has not withdrawn.
    pub balance: Credits,
    /// Pay for repaired replicas that have yet to be decoded in full.
    pub withheld: Credits,
    /// What it stands to lose.
    pub collateral: Credits,
    /// Further collateral, on replicas that were replaced. It gets that back if it proves its copies.
    pub suspended: Credits,
    /// The last window of its announced maintenance, until that has closed.
    pub maintenance_until: Option<Window>,
}

impl NodeStatus {
    /// How to call it.
    pub fn peer(&self) -> Peer {
        Peer { key: self.id, address: self.address.clone() }
    }

    /// Whether it is silent, or failing.
    pub fn is_troubled(&self) -> bool {
        !self.present || self.faulty_replicas > 0
    }

    /// Its standing and presence, in words.
    pub fn state(&self) -> &'static str {
        match self.standing {
            Standing::Left(_) => "left",
            _ if self.maintenance_until.is_some() => "in maintenance",
            Standing::Leaving if !self.present => "silent and leaving",
            _ if !self.present => "silent",
            Standing::Leaving => "leaving",
            Standing::Active => "active",
        }
    }
}

/// Whether a node is staying.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It takes new replicas.
    Active,
    /// It is handing its replicas over.
    Leaving,
    /// It handed them all over, and this was its last window.
    Left(Window),
}

asks!(GetStatus, "ledger/status/2" => Status);

/// How is this node doing, if it was ever registered?
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct StatusOf(pub PublicKey);

asks!(StatusOf, "ledger/node/1" => Option<NodeStatus>);

/// What was decided in the closed windows from `from` up to but not including `until`? Waits until
/// those have closed. It lists whole windows, oldest first, but may stop early or, if the oldest
/// are forgotten, start late. Each verdict is *final*.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct VerdictsOf {
    /// The first window.
    pub from: Window,
    /// The window after the last.
    pub until: Window,
}

/// The answer to [`VerdictsOf`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerdictPage {
    /// One for each node and window, but for the delayed.
    pub verdicts: Vec<Verdict>,
    /// Verdicts that are yet to come, since the node is still making up what was void for it.
    pub delayed: Vec<(Window, PublicKey)>,
    /// Where to go on, if it stopped early.
    pub next: Option<Window>,
}

/// How one node did in one window.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// The window.
    pub window: Window,
    /// The node.
    pub node: PublicKey,
    /// Whether it passed the whole sweep and every draw.
    pub passed: bool,
    /// How many replicas were faulty: none if it passed, and at least one if not.
    pub faulty_replicas: u32,
    /// 0, or the number of the last restore before it, if release 0.1 ever rolled this ledger back.
    #[serde(default)]
    pub history: u8,
}

asks!(VerdictsOf, "ledger/verdicts/3" => VerdictPage);

/// How did the last [`PaySlip::KEPT_WINDOWS`] windows go? Oldest first.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct RecentWindows;

/// The verdicts of one window, added up.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WindowSummary {
    /// The window.
    pub window: Window,
    /// How many nodes passed.
    pub passed_nodes: u32,
    /// How many did not.
    pub failed_nodes: u32,
    /// How many of their replicas were faulty.
    pub faulty_replicas: u64,
}

asks!(RecentWindows, "ledger/windows/1" => Vec<WindowSummary>);

/// How did this node do in recent windows, and what was it paid? Oldest first, and without
/// those whose verdict is delayed.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct HistoryOf(pub PublicKey);

/// What one window brought one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaySlip {
    /// The window.
    pub window: Window,
    /// When its last slot was, by the verifiers' clocks.
    pub closed_at: UnixTime,
    /// As in its [`Verdict`].
    pub passed: bool,
    /// How many of its replicas were faulty, and so unpaid.
    pub faulty_replicas: u32,
    /// After the fee, and with what is withheld until a repair has been decoded in full. It includes
    /// what was made up of earlier windows.
    pub pay: Credits,
}

impl PaySlip {
    /// Two days of `production` windows.
    pub const KEPT_WINDOWS: u32 = 96;
}

asks!(HistoryOf, "ledger/history/1" => Vec<PaySlip>);

/// Who keeps this sector, and when did each last prove it? `None` is *final*: it has ended.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct CustodyOf(pub SectorId);

/// The answer to [`CustodyOf`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Custody {
    /// The last window that is paid for.
    pub ends: Window,
    /// How many segments are saved.
    pub segments: u32,
    /// The root over them.
    pub data_root: SectorRoot,
    /// How many of the first of them the network would certify as sealed.
    pub sealed_segments: u32,
    /// One for each replica.
    pub keepers: [Keeper; REPLICAS],
    /// The segments, by index and ascending, that no holder can serve. A segment leaves the list
    /// again if a holder comes back with it.
    pub lost_segments: Vec<u32>,
}

/// Who keeps one replica.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keeper {
    /// The replica's number in its sector.
    pub number: u32,
    /// The node.
    pub node: PublicKey,
    /// Who runs it.
    pub operator: PublicKey,
    /// The name under which the treasury last admitted that operator.
    pub operator_name: String,
    /// Where it says it is.
    pub region: String,
    /// Whether the node answers and the replica passed its latest challenge.
    pub passing: bool,
    /// How old that is. A replica that is passing on stale evidence may be gone.
    pub evidence: Evidence,
    /// The latest recent window that its node passed whole, with the sector as it now is.
    pub last_proven: Option<Window>,
    /// The segments, by index and ascending, that it failed to serve to verifiers or that its node
    /// reported as damaged, and that it has not served since. A replica that was made while a segment
    /// was lost lists that segment once it has been found again.
    pub unreadable_segments: Vec<u32>,
    /// How many segments at the end of the sector it keeps masked, and has yet to seal.
    pub unsealed_segments: u32,
}

asks!(CustodyOf, "ledger/custody/1" => Option<Custody>);
