//! Which replies wait for a share of the uplink. Challenges and pulses never do, and a challenge
//! that sat behind callers' replies would get an honest node faulted.
//!
//! A paced connection holds one of 16 permits for a round trip, which is too few for the short
//! answers of thousands of nodes. So each ration has an allowance of bytes that leave at once.

use std::sync::Arc;
use std::time::Instant;

use net::Principal;
use protocol::PublicKey;

use super::Desk;
use super::ration::UNPACED_BYTES_PER_S;

/// About the size of the packet that asks for a reply.
const TRIVIAL_BYTES: usize = 128;

/// The rule for [`net::Router::pace`].
pub(super) fn shares(desk: Arc<Desk>) -> impl Fn(PublicKey, usize) -> Option<Principal> {
    move |caller, reply_bytes| {
        if reply_bytes <= TRIVIAL_BYTES {
            return None;
        }
        let is_known = desk.is_known(caller);
        let allowance = &desk.rations.of(caller, is_known).unpaced_bytes;
        let is_short = reply_bytes <= UNPACED_BYTES_PER_S as usize;
        if is_short && allowance.allows_many(reply_bytes as u32, Instant::now()) {
            None
        } else if desk.shared.is_verifier(&caller) {
            Some(Principal::Verifier(caller))
        } else if is_known {
            Some(Principal::Member(caller))
        } else {
            Some(Principal::Strangers)
        }
    }
}
