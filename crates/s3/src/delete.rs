//! Deleting. It adds a version that hides the others: nothing that was paid for is destroyed.

use futures::{StreamExt, stream};
use hyper::header::{HeaderMap, HeaderValue};
use metadata::names::Name;
use metadata::{File, Kind};
use objects::{Condition, Content, Failure, PendingWrite, Write};
use protocol::{DELETION_ID_HEADER, DeletionId};
use s3s::dto::{
    self, DeleteObjectsInput, DeleteObjectsOutput, DeletedObject, ETagCondition, ObjectIdentifier,
    Timestamp,
};
use s3s::{S3Error, S3ErrorCode, S3Request, S3Result, s3_error};
use tenants::Authority;

use super::visit::Caller;
use super::{Api, body, conditions, early, headers, landed, xml};

pub(crate) const MAX_BATCH_KEYS: usize = 1000;
pub(crate) const MAX_KEY_BYTES: usize = 1024;

/// How many of a batch's keys ask for their turns at once.
const KEYS_AT_ONCE: usize = 64;

/// What a request says about the file that it means to delete. All of it must be true.
pub(crate) struct Target {
    pub(crate) version_id: Option<String>,
    pub(crate) etag: Option<ETagCondition>,
    pub(crate) size: Option<i64>,
    pub(crate) modified: Option<Timestamp>,
    /// Not a condition: the tombstone keeps it.
    pub(crate) id: Option<DeletionId>,
}

/// A deletion that has had its turn, if one was needed.
type Started = S3Result<Option<PendingWrite>>;

impl Target {
    fn tag(&self) -> Option<&dto::ETag> {
        self.etag.as_ref()?.as_etag()
    }

    /// Whether the ETag, the size and the time are those of this file.
    fn describes(&self, file: &File, modified_ms: i64) -> bool {
        self.tag().is_none_or(|etag| etag.value() == file.etag)
            && self.size.is_none_or(|size| size == file.size_bytes.cast_signed())
            && self.modified.as_ref().is_none_or(|time| *time == headers::timestamp(modified_ms))
    }
}

impl Api {
    /// Gives the id of the delete marker, if one was added.
    pub(crate) async fn delete(
        &self,
        name: Name,
        target: Target,
        authority: &Authority,
    ) -> S3Result<Option<String>> {
        finish(self.start_delete(name, target, authority).await).await
    }

    async fn start_delete(&self, name: Name, target: Target, authority: &Authority) -> Started {
        if !(1..=MAX_KEY_BYTES).contains(&name.key.len()) {
            return Err(s3_error!(InvalidArgument, "a key is 1 to {MAX_KEY_BYTES} bytes"));
        }
        let mut condition = conditions::on_write(target.etag.as_ref(), None)?;
        // To S3's clients, success would mean that the version is destroyed.
        if target.version_id.is_some() {
            return Err(s3_error!(
                AccessDenied,
                "no key can destroy a version: it is kept until its term ends. Delete the key \
                 without a version id, which hides it and stops its renewal. To undo an overwrite \
                 or a deletion, copy the earlier version onto the key"
            ));
        }
        if target.size.is_some() || target.modified.is_some() {
            // This look comes first, so that a write which lands meanwhile shows in the next.
            if self.store.reads.is_being_written(&name).await? {
                return Err(Failure::Contended.into());
            }
            let newest = self.store.reads.version(&name, None).await?;
            let file = newest.as_ref().and_then(|newest| Some((newest, newest.file()?)));
            let Some((newest, file)) = file else { return Ok(None) };
            if !target.describes(file, newest.metadata.modified_ms) {
                return Err(Failure::ConditionFailed.into());
            }
            if let Some(date) = target.modified.as_ref().filter(|_| target.tag().is_none())
                && self.dates_before(&name, newest.id).await?.contains(date)
            {
                let why = "an earlier version has that time too; give the ETag";
                return Err(s3_error!(PreconditionFailed, "{why}"));
            }
            // Versions never change, so what was checked holds for as long as this is the newest.
            condition = Some(Condition::Version(newest.id));
        }
        let content = target.id.map_or(Content::None, Content::DeletionId);
        let write = Write { content, condition, ..Write::bare(name, Kind::Deletion) };
        Ok(Some(self.store.writes.write(write, authority).await?))
    }

    /// The deletions travel together, so a batch takes little longer than one. Only a few keys of
    /// each tenant are at the catalogue at once, since everyone's reads queue behind them.
    pub(crate) async fn delete_all(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> S3Result<DeleteObjectsOutput> {
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        body::check_xml(&request)?;
        let batch = &request.input.delete;
        if batch.objects.len() > MAX_BATCH_KEYS {
            return Err(s3_error!(MalformedXML, "a batch is at most {MAX_BATCH_KEYS} keys"));
        }
        let caller = Caller::of(&request.extensions)?;
        early::allow(&request, None);
        let bucket = &bucket;
        let started = stream::iter(0..batch.objects.len()).map(|index| async move {
            // Every field is named, so that a condition added to `s3s` cannot go unnoticed.
            let ObjectIdentifier { key, version_id, e_tag, size, last_modified_time } =
                batch.objects[index].clone();
            caller.check_covers(&bucket.name, &key)?;
            let etag = e_tag.map(ETagCondition::ETag);
            let target = Target { version_id, etag, size, modified: last_modified_time, id: None };
            let _turn = self.batched_keys.take(caller, u64::MAX).await;
            Box::pin(self.start_delete(bucket.key(key), target, &caller.authority)).await
        });
        let started: Vec<_> = started.buffered(KEYS_AT_ONCE).collect().await;
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        for (started, object) in started.into_iter().zip(&batch.objects) {
            let ObjectIdentifier { key, version_id, .. } = object.clone();
            match finish(started).await {
                Ok(_) if batch.quiet == Some(true) => {}
                Ok(deletion) => deleted.push(DeletedObject {
                    key: xml::if_expressible(key),
                    version_id,
                    delete_marker: deletion.is_some().then_some(true),
                    delete_marker_version_id: deletion,
                }),
                Err(error) => errors.push(dto::Error {
                    key: Some(key),
                    version_id,
                    code: Some(error.code().as_str().into()),
                    message: error.message().map(Into::into),
                }),
            }
        }
        Ok(DeleteObjectsOutput {
            deleted: Some(deleted),
            errors: Some(errors),
            request_charged: None,
        })
    }
}

/// The id that a request wants its tombstone to keep, if any.
pub(crate) fn deletion_id(headers: &HeaderMap) -> S3Result<Option<DeletionId>> {
    let parse = |value: &HeaderValue| {
        let id = value.to_str().ok().and_then(|hex| hex.parse().ok());
        id.ok_or_else(|| s3_error!(InvalidArgument, "{DELETION_ID_HEADER} is 64 hex digits"))
    };
    headers.get(DELETION_ID_HEADER).map(parse).transpose()
}

/// Fails a batch if a key of it may succeed when it is tried again. Some clients never look at the
/// errors in a 200. The status is 503 only if nothing was deleted.
pub(crate) fn fail_if_unfinished(keys: usize, output: &DeleteObjectsOutput) -> S3Result {
    let errors = output.errors.as_deref().unwrap_or_default();
    let code = |error: &dto::Error| error.code.as_ref()?.parse::<S3ErrorCode>().ok();
    let passing = errors
        .iter()
        .filter_map(|error| Some((code(error)?, error)))
        .filter(|it| it.0.status_code().is_some_and(|status| status.is_server_error()));
    // A 500 says that the outcome is unknown, so it goes before a 503.
    let Some((code, error)) = passing.min_by_key(|it| it.0.status_code()) else { return Ok(()) };
    let why = error.message.clone().unwrap_or_default();
    if errors.len() == keys {
        return Err(S3Error::with_message(code, why));
    }
    let failed = errors.len();
    Err(s3_error!(InternalError, "{failed} of {keys} keys failed, so send the batch again: {why}"))
}

async fn finish(started: Started) -> S3Result<Option<String>> {
    let Some(flight) = started? else { return Ok(None) };
    let deletion = flight.version.to_string();
    Ok(landed(flight).await?.map(|_| deletion))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_fails_if_a_key_should_be_tried_again_and_is_a_refusal_only_if_none_was_deleted() {
        let status = |codes: &[&str]| {
            let error = |&code: &&str| dto::Error { code: Some(code.into()), ..Default::default() };
            let errors = Some(codes.iter().map(error).collect());
            let outcome =
                fail_if_unfinished(2, &DeleteObjectsOutput { errors, ..Default::default() });
            outcome.map_or_else(|error| error.status_code().unwrap().as_u16(), |()| 200)
        };
        assert_eq!(status(&[]), 200);
        assert_eq!(status(&["PreconditionFailed"]), 200);
        assert_eq!(status(&["SlowDown"]), 500);
        assert_eq!(status(&["AccessDenied", "ServiceUnavailable"]), 503);
        assert_eq!(status(&["SlowDown", "InternalError"]), 500);
    }
}
