//! The S3 error for each failure. Rust allows this conversion only in the crate of [`Failure`].

use hyper::StatusCode;
use s3s::{S3Error, S3ErrorCode};

use crate::Failure;

impl From<Failure> for S3Error {
    fn from(failure: Failure) -> Self {
        let code = match &failure {
            Failure::TooLittleCredit
            | Failure::TooLittleToRenew { .. }
            | Failure::TooLittleToLock(_) => S3ErrorCode::AccountProblem,
            Failure::Busy | Failure::Overloaded(_) | Failure::NoRoom | Failure::Crowded { .. } => {
                S3ErrorCode::SlowDown
            }
            Failure::Revoked => S3ErrorCode::InvalidAccessKeyId,
            Failure::Contended => S3ErrorCode::ConditionalRequestConflict,
            Failure::ConditionFailed => S3ErrorCode::PreconditionFailed,
            Failure::WouldOverwrite | Failure::BelowDefaultLock => S3ErrorCode::AccessDenied,
            Failure::NoSuchKey => S3ErrorCode::NoSuchKey,
            Failure::NoSuchBucket => S3ErrorCode::NoSuchBucket,
            Failure::BucketNotEmpty | Failure::BucketHasLocks => S3ErrorCode::BucketNotEmpty,
            Failure::BucketExists => S3ErrorCode::BucketAlreadyOwnedByYou,
            Failure::NameTaken => S3ErrorCode::BucketAlreadyExists,
            Failure::NoSuchUpload => S3ErrorCode::NoSuchUpload,
            Failure::BeingCompleted => S3ErrorCode::OperationAborted,
            Failure::Damaged => S3ErrorCode::InvalidPart,
            Failure::RenewedTooLate | Failure::LockedButNotKept => S3ErrorCode::InternalError,
            Failure::PartUnavailable => {
                let code = S3ErrorCode::Custom("PartUnavailable".into());
                let mut error = Self::with_message(code, failure.to_string());
                error.set_status_code(StatusCode::SERVICE_UNAVAILABLE);
                return error;
            }
            Failure::NotYetRenewed => {
                let code = S3ErrorCode::RequestTimeout;
                let mut error = Self::with_message(code, failure.to_string());
                error.set_status_code(StatusCode::GATEWAY_TIMEOUT);
                return error;
            }
            Failure::Partial
            | Failure::MayBeHidden { .. }
            | Failure::BucketInDoubt(_)
            | Failure::SettingsInDoubt
            | Failure::DefaultLockInDoubt
            | Failure::TagsInDoubt
            | Failure::LockInDoubt { .. }
            | Failure::Network(_) => S3ErrorCode::ServiceUnavailable,
            Failure::Gateway(problem) => {
                tracing::error!(problem, "refused a request");
                let message = "the gateway has a fault, which is in its log";
                return Self::with_message(S3ErrorCode::ServiceUnavailable, message);
            }
        };
        Self::with_message(code, failure.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_whose_nodes_may_only_be_away_gets_a_status_that_clients_retry() {
        let status = S3Error::from(Failure::PartUnavailable).status_code();
        assert_eq!(status, Some(StatusCode::SERVICE_UNAVAILABLE));
    }
}
