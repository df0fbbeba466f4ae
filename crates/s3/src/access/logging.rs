//! What goes into the access log, and how a tenant reads it.
//!
//! A request is logged, whether or not it is allowed, once it is known whose data it is for: its
//! signature is good, or it has none and names a bucket that has been public.

use std::collections::HashMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::{HeaderMap, StatusCode};
use jiff::Timestamp;
use objects::Failure;
use s3s::dto::{CopySource, DeleteObjectsInput, DeleteObjectsOutput, StreamingBlob};
use s3s::{Body, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};
use sync_wrapper::SyncStream;

use super::Api;
use crate::AccessRecord;
use crate::access_log::AccessLog;
use crate::delete::{MAX_BATCH_KEYS, MAX_KEY_BYTES};
use crate::headers::text;
use crate::request::{Attempt, parameter};
use crate::visit::{Caller, Visit};
use crate::{plain, xml};

impl Visit {
    /// Notes what the request is, and in whose log it belongs.
    pub(super) fn attribute(&self, tenant: &str, attempt: &Attempt<'_>) {
        let is_copy = matches!(attempt.operation, "CopyObject" | "UploadPartCopy");
        let source = plain::copy_source(attempt.headers).filter(|_| is_copy);
        let source = match source.as_deref().map(CopySource::parse) {
            Some(Ok(CopySource::Bucket { bucket, key, .. })) => Some(format!("{bucket}/{key}")),
            _ => None,
        };
        let record = AccessRecord {
            time: self.arrived,
            request_id: self.id.to_string(),
            key_id: attempt.key_id.map(Into::into),
            address: self.address.to_canonical(),
            operation: attempt.operation.into(),
            bucket: attempt.path.get_bucket_name().map(Into::into),
            key: attempt.path.get_object_key().map(Into::into),
            version_id: None,
            source,
            range: None,
            target_key_id: None,
            status: None,
        };
        _ = self.record.set((tenant.into(), record));
    }

    pub(crate) async fn log_answer(
        &self,
        log: &Arc<AccessLog>,
        status: StatusCode,
        headers: &HeaderMap,
    ) {
        let Some((tenant, record)) = self.record.get() else { return };
        let header = |name| text(headers, name).map(Into::into);
        let record = AccessRecord {
            version_id: header("x-amz-version-id"),
            range: header("content-range"),
            target_key_id: self.target_key_id.get().cloned(),
            status: Some(status.as_u16()),
            ..record.clone()
        };
        log.append(tenant, &[record]).await;
    }
}

impl Api {
    /// Logs a request that is about to change something.
    pub(super) async fn log_start(&self, visit: &Visit) {
        if let Some((tenant, record)) = visit.record.get() {
            self.access_log.append(tenant, std::slice::from_ref(record)).await;
        }
    }

    /// A batch delete, with lines for each of its keys, which are only in its body.
    pub(crate) async fn delete_all_and_log(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> S3Result<DeleteObjectsOutput> {
        let visit = Visit::of(&request.extensions)?.clone();
        let objects = &request.input.delete.objects;
        let (Some((tenant, batch)), ..=MAX_BATCH_KEYS) = (visit.record.get(), objects.len()) else {
            return self.delete_all(request).await;
        };
        let keys = objects.iter().map(|it| &it.key).filter(|key| key.len() <= MAX_KEY_BYTES);
        let mut records: Vec<_> =
            keys.map(|key| AccessRecord { key: Some(key.clone()), ..batch.clone() }).collect();
        self.access_log.append(tenant, &records).await;

        let mut outcome = self.delete_all(request).await;
        let status = |code: Option<&S3ErrorCode>| {
            code.and_then(S3ErrorCode::status_code).map_or(500, |status| status.as_u16())
        };
        let errors = outcome.iter().flat_map(|output| output.errors.iter().flatten());
        let failed: HashMap<_, _> = errors
            .map(|it| (&it.key, status(it.code.as_ref().and_then(|it| it.parse().ok()).as_ref())))
            .collect();
        let of_the_rest = outcome.as_ref().map_or_else(|error| status(Some(error.code())), |_| 204);
        for record in &mut records {
            record.status = Some(failed.get(&record.key).copied().unwrap_or(of_the_rest));
        }
        self.access_log.append(tenant, &records).await;
        // The log has needed the failed keys, even those that the answer cannot carry.
        for error in outcome.iter_mut().flat_map(|output| output.errors.iter_mut().flatten()) {
            error.key = error.key.take().and_then(xml::if_expressible);
        }
        outcome
    }

    /// Answers `GET /?access-log[&since=TIME]`.
    pub(crate) async fn access_log(&self, request: &S3Request<Body>) -> S3Result<S3Response<Body>> {
        let since = parameter(&request.uri, "since").map(|time| time.parse()).transpose();
        let since = since.map_err(|_| {
            s3_error!(InvalidArgument, "give `since` as a time, such as 2030-01-31T12:00:00Z")
        })?;
        let caller = Caller::of(&request.extensions)?;
        let ration = self.rations.take(caller, u64::MAX).await;
        self.store.accounts.check_authority(&caller.authority)?;
        let lines = self.access_log.read(&caller.tenant, since.unwrap_or(Timestamp::MIN)).await;
        let unreadable = |error| Failure::Gateway(format!("cannot read the access log: {error}"));
        let lines = lines.map_err(unreadable)?.inspect_err(move |error| {
            let _held_to_the_end = &ration;
            tracing::warn!(%error, "cannot read the access log");
        });
        let body = StreamingBlob::wrap(SyncStream::new(lines.boxed()));
        let mut response = S3Response::new(body.into());
        response.headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/x-ndjson"));
        Ok(response)
    }
}
