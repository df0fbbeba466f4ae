//! S3 errors that `s3s` has no code for.

use std::borrow::Cow;

use hyper::StatusCode;
use s3s::{S3Error, S3ErrorCode};

/// Refuses a write in read-only mode. Clients do not retry a 403, which would be in vain.
pub(crate) fn read_only() -> S3Error {
    let message = "the gateway is in read-only mode, so nothing was saved; ask its operator";
    let mut error = S3Error::with_message(S3ErrorCode::Custom("GatewayReadOnly".into()), message);
    error.set_status_code(StatusCode::FORBIDDEN);
    error
}

/// A bad request, with a code that S3 has and `s3s` lacks.
pub(crate) fn bad_request(code: &'static str, message: impl Into<Cow<'static, str>>) -> S3Error {
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message);
    error.set_status_code(StatusCode::BAD_REQUEST);
    error
}
