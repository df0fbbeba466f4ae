//! What a gateway tells a lab of the requests that were made in its name.

use std::net::IpAddr;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// One line of a tenant's access log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessRecord {
    /// When the request arrived.
    pub time: Timestamp,
    /// The `x-amz-request-id` of its answer.
    pub request_id: String,
    /// The access key that signed it, unless it was anonymous.
    pub key_id: Option<String>,
    /// Where its connection came from.
    pub address: IpAddr,
    /// S3's name for it, such as `GetObject`.
    pub operation: String,
    /// The bucket that it named.
    pub bucket: Option<String>,
    /// The key that it named. A batch delete has a further line for each of its keys.
    pub key: Option<String>,
    /// The version that it read or made.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version_id: Option<String>,
    /// What a copy was made from, as `bucket/key`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source: Option<String>,
    /// The bytes that were served, if not the whole file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub range: Option<String>,
    /// The access key that it issued or revoked.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub target_key_id: Option<String>,
    /// The HTTP status. A request that changes something is first logged without one, since the
    /// change can take effect even if the client hangs up or the gateway dies.
    pub status: Option<u16>,
}
