//! What verifiers send each other: heartbeats, echoes of heartbeats, and shares of beacons.

use protocol::threshold::SignatureShare;
use protocol::{Call, RoundId, TrafficClass};
use serde::{Deserialize, Serialize};

/// A reading of one verifier's clock, which means nothing to any other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beat {
    /// Drawn afresh at each start, since the clock starts again too.
    pub run: u64,
    /// Since that start.
    pub micros: u64,
}

/// One verifier's share of one beacon.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// The round.
    pub round: RoundId,
    /// The share.
    pub share: SignatureShare,
    /// A beat of the recipient's that the sender had before it first let anyone see this share.
    /// `None` if it cannot tell, as after a restart.
    pub echo: Option<Beat>,
}

/// Sent several times a deadline, and at once when there is a share to release. It may be lost.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pulse {
    /// The sender's committee. Shares of different committees do not combine.
    pub epoch: u32,
    /// The sender's clock.
    pub beat: Beat,
    /// The latest beat that it had from the recipient.
    pub echo: Option<Beat>,
    /// The longest that the recipient's pulses have waited on their way to the sender, since its last.
    pub yours_waited_ms: u32,
    /// The height that it has executed.
    pub height: u64,
    /// New shares, and some that were sent before.
    pub releases: Vec<Release>,
}

impl Pulse {
    /// The most shares in one pulse.
    pub const MAX_RELEASES: usize = 512;
}

impl Call for Pulse {
    const NAME: &'static str = "verifier/pulse/2";
    const CLASS: TrafficClass = TrafficClass::Proof;
    const MAX_REQUEST_BYTES: usize = 96 * (Self::MAX_RELEASES + 1);
    const MAX_REPLY_BYTES: usize = 0;
    type Reply = ();
}
