//! What verifiers say to each other besides votes, blocks and transactions. Everything here is
//! repeated at every tick for as long as it matters, so a lost message costs only time.

use std::time::Duration;

use commonware_cryptography::bls12381::dkg::feldman_desmedt::DealerPrivMsg;
use serde::{Deserialize, Serialize};

use crate::attestation::Attestation;
use crate::types::{Ack, Certificate, Commitment, Finalization, SignedLog, Vote, Wire};

pub(crate) const TICK: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    Report(Box<Report>),
    /// A dealer's contribution to the recipient's share. Round 0 is the ceremony.
    Deal {
        round: u64,
        deal: Deal,
    },
    Ack {
        round: u64,
        ack: Wire<Ack>,
    },
    /// A founder's record that everyone accepted its deal.
    Log(Box<Wire<SignedLog>>),
    /// The sender has saved this outcome of the ceremony, and is `done` if it knows that all have.
    Confirm {
        outcome: [u8; 32],
        done: bool,
    },
    /// The sender's latest state, and padding that is part of the message's format.
    Executed(Attestation, [u8; 32]),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Deal {
    pub commitment: Wire<Commitment>,
    pub secret: Wire<DealerPrivMsg>,
}

/// Where the sender stands, and what it has that the recipient may need.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub network: [u8; 32],
    pub era: u64,
    /// The sender has every block up to this height.
    pub height: u64,
    pub voting: bool,
    /// The sender's latest finalization in the recipient's era, unless voting will bring it.
    pub finalization: Option<Wire<Finalization>>,
    pub testimony: Testimony,
    /// The sender cannot get past this height.
    pub stuck_at: Option<u64>,
    /// The answer to the recipient's `stuck_at`.
    pub help: Option<Help>,
}

/// How far the sender has seen voting go in its era. It is all signed, so a liar can hold some
/// back but can make none up.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Testimony {
    pub latest: Option<Wire<Certificate>>,
    /// The last vote that came from the recipient.
    pub your_vote: Option<Wire<Vote>>,
    /// The latest certificate with a vote of the recipient's in it.
    pub your_certificate: Option<Wire<Certificate>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Help {
    /// The chain that was asked about. One height can be the end of one and the start of the next.
    pub era: u64,
    pub stuck_at: u64,
    /// A finalization at or just below that height, from which an empty chain can start.
    pub floor: Option<Wire<Finalization>>,
    /// The sender is past the next block, and no longer has it.
    pub gone: bool,
}
