//! `If-Match` and its kin.

use s3s::dto::{ETagCondition, Timestamp};
use s3s::{S3Result, s3_error};

use crate::store::Condition;

/// The conditions on a read, or on the source of a copy.
pub(super) struct Conditions<'a> {
    pub(super) matching: &'a Option<ETagCondition>,
    pub(super) not_matching: &'a Option<ETagCondition>,
    pub(super) modified_since: &'a Option<Timestamp>,
    pub(super) unmodified_since: &'a Option<Timestamp>,
}

impl Conditions<'_> {
    /// Fails if the file is not the one wanted, and says whether the client has it already.
    /// As in HTTP, a condition on the tag overrides its twin on the time.
    pub(super) fn is_known(&self, etag: &str, modified: &Timestamp) -> S3Result<bool> {
        let names = |tag: &ETagCondition| tag.as_etag().is_none_or(|tag| tag.value() == etag);
        let holds = |tag: &Option<_>, time: &Option<Timestamp>| {
            tag.as_ref().map(names).or(time.as_ref().map(|time| modified <= time))
        };
        if holds(self.matching, self.unmodified_since) == Some(false) {
            return Err(s3_error!(PreconditionFailed, "the file is not the one that you named"));
        }
        Ok(holds(self.not_matching, self.modified_since) == Some(true))
    }
}

/// The condition on a write.
pub(super) fn on_write(
    matching: Option<&ETagCondition>,
    not_matching: Option<&ETagCondition>,
) -> S3Result<Option<Condition>> {
    match (matching, not_matching) {
        (None, None) => Ok(None),
        (None, Some(ETagCondition::Any)) => Ok(Some(Condition::Absent)),
        (Some(ETagCondition::Any), None) => Ok(Some(Condition::Present)),
        (Some(ETagCondition::ETag(tag)), None) => Ok(Some(Condition::Etag(tag.value().into()))),
        (None, Some(ETagCondition::ETag(tag))) => Ok(Some(Condition::NotEtag(tag.value().into()))),
        _ => Err(s3_error!(NotImplemented, "a write takes either If-Match or If-None-Match")),
    }
}
