//! Why the ledger said no.

use serde::{Deserialize, Serialize};

use crate::Credits;

/// A rejected transaction changes nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says what it means")]
pub enum Rejection {
    #[error("the transaction is malformed, or a value in it is out of range")]
    Malformed,
    #[error("the signature is not its author's, or is for another network")]
    Forged,
    #[error("the transaction has been applied or rejected before")]
    Replayed,
    #[error("the transaction has expired, or expires too far ahead")]
    Expired,
    #[error("the ledger does not know this key: ask the treasury for credit first")]
    UnknownAuthor,
    #[error("this key may not do that")]
    Unauthorised,
    #[error("that costs {price} credits, and the account has {balance}")]
    Unaffordable { price: Credits, balance: Credits },
    #[error("fewer than three operators have a live node with room outside the repair reserve")]
    TooFewNodes,
    #[error("the operator has all the nodes that it was admitted for in that region")]
    TooManyNodes,
    #[error("the treasury has not assigned that region to this operator")]
    RegionNotAssigned,
    #[error("that key is already in use")]
    KeyInUse,
    #[error("there is no such node, sector, replica, repair or round")]
    NotFound,
    #[error("the sector is closed")]
    Closed,
    #[error("an earlier request is still under way: try again when it is done")]
    Busy,
    #[error("there are too many or too few roots, or they differ from those that were sent before")]
    WrongRoots,
    #[error("that seal has another segment size, or is not known to keep the sealing margin")]
    UnsafeSeal,
    #[error("a node has no free pad with the sector's seal, or the pad is lent")]
    PadUnavailable,
    #[error("the lane is not for the sector's next segment")]
    Misplaced,
    #[error("maintenance must last from 1 to {most_windows} windows")]
    MaintenanceOutOfRange { most_windows: u32 },
    #[error("the node's last maintenance is too recent: the next may begin in {windows} windows")]
    MaintenanceTooSoon { windows: u32 },
    #[error("the node has answered within the last window, or is in maintenance")]
    NotDead,
}
