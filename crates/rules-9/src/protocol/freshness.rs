//! How old the proofs behind a statement of health are, and when they are too old to rely on.
//!
//! The ledger records how each replica did in its latest challenge, and that record stays as it is
//! when nothing is being proved. So whatever reports health must also check the record's age, and
//! [`Evidence::check`] is the only place that does. No rule of the ledger depends on these times.

use std::time::SystemTime;

use serde::{Deserialize, Serialize};

/// Wall-clock time, in milliseconds since 1970. The default stands for "never".
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnixTime(pub u64);

impl From<SystemTime> for UnixTime {
    fn from(time: SystemTime) -> Self {
        let since_1970 = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Self(since_1970.as_millis().try_into().unwrap_or(u64::MAX))
    }
}
