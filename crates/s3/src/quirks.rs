//! The stock clients that would mistake an answer which suits all the others.

use hyper::HeaderMap;

use super::headers::text;

/// Whether the client is the AWS SDK for C++, which pyarrow uses. That gives up after 3 s of less than
/// a byte a second.
pub(crate) fn is_impatient(headers: &HeaderMap) -> bool {
    agent(headers).contains("aws-sdk-cpp/")
}

fn agent(headers: &HeaderMap) -> &str {
    text(headers, "user-agent").unwrap_or_default()
}
