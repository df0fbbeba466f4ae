//! `If-Match` and its kin.

use objects::Condition;
use s3s::dto::{ETag, ETagCondition, Timestamp};
use s3s::{S3Result, s3_error};

/// The conditions on a read, or on the source of a copy.
pub(crate) struct Conditions<'a> {
    pub(crate) matching: &'a Option<ETagCondition>,
    pub(crate) not_matching: &'a Option<ETagCondition>,
    pub(crate) modified_since: &'a Option<Timestamp>,
    pub(crate) unmodified_since: &'a Option<Timestamp>,
}

impl Conditions<'_> {
    pub(crate) fn has_dates(&self) -> bool {
        self.modified_since.is_some() || self.unmodified_since.is_some()
    }

    /// Fails if the file is not the one wanted, and says whether the client has it already.
    /// As in HTTP, a condition on the tag overrides its twin on the time. A client that gives one
    /// of the `earlier` versions' dates may mean that version, so the file then counts as modified.
    pub(crate) fn is_known(
        &self,
        etag: &str,
        modified: &Timestamp,
        earlier: &[Timestamp],
    ) -> S3Result<bool> {
        let holds = |tags: &Option<_>, takes_weak, time: &Option<Timestamp>| {
            let by_tag = tags.as_ref().map(|tags| names(tags, etag, takes_weak));
            by_tag.or(time.as_ref().map(|time| modified <= time && !earlier.contains(time)))
        };
        if holds(self.matching, false, self.unmodified_since) == Some(false) {
            return Err(s3_error!(PreconditionFailed, "the file is not the one that you named"));
        }
        Ok(holds(self.not_matching, true, self.modified_since) == Some(true))
    }
}

/// Whether a list of tags has this one. `s3s` reads a list as one tag with quotes inside.
fn names(tags: &ETagCondition, etag: &str, takes_weak: bool) -> bool {
    let list = match tags {
        ETagCondition::Any => return true,
        ETagCondition::ETag(ETag::Strong(inside)) => format!("\"{inside}\""),
        ETagCondition::ETag(ETag::Weak(inside)) => format!("W/\"{inside}\""),
    };
    list.split(',').map(str::trim).any(|tag| {
        tag.strip_prefix("W/").filter(|_| takes_weak).unwrap_or(tag).trim_matches('"') == etag
    })
}

/// The condition on a write.
pub(crate) fn on_write(
    matching: Option<&ETagCondition>,
    not_matching: Option<&ETagCondition>,
) -> S3Result<Option<Condition>> {
    let is_plain = |tag: &ETag| tag.as_strong().is_some_and(|tag| !tag.contains(['"', ',', '*']));
    if !matching.into_iter().chain(not_matching).filter_map(ETagCondition::as_etag).all(is_plain) {
        return Err(s3_error!(NotImplemented, "a write's condition takes one strong ETag, or *"));
    }
    match (matching, not_matching) {
        (None, None) => Ok(None),
        (None, Some(ETagCondition::Any)) => Ok(Some(Condition::Absent)),
        (Some(ETagCondition::Any), None) => Ok(Some(Condition::Present)),
        (Some(ETagCondition::ETag(tag)), None) => Ok(Some(Condition::Etag(tag.value().into()))),
        (None, Some(ETagCondition::ETag(tag))) => Ok(Some(Condition::NotEtag(tag.value().into()))),
        _ => Err(s3_error!(NotImplemented, "a write takes either If-Match or If-None-Match")),
    }
}
