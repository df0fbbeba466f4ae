//! Our additions for the ends of files and their renewal.

use hyper::StatusCode;
use objects::{Failure, Listed, Query};
use protocol::{DatedFile, DatedPage, Renewal, UnixTime};
use s3s::{Body, S3Request, S3Result, s3_error};

use super::Api;
use super::request::parameter;
use super::visit::authority;

impl Api {
    /// A page of a listing, with the date on which each file ends unless it is renewed first.
    pub(crate) async fn dated_page(&self, request: &S3Request<Body>) -> S3Result<DatedPage> {
        let [prefix, delimiter, after] = ["prefix", "delimiter", "after"]
            .map(|name| parameter(&request.uri, name).unwrap_or_default().into_owned());
        let bucket = self.whole_bucket(request).await?;
        let query = Query { prefix, delimiter, after, ..Query::all(bucket) };
        let page = self.store.reads.list_objects(query).await?;
        let calendar = self.store.leadership.calendar();
        let dated = |Listed { key, serial, size_bytes, modified_ms, ends, .. }| DatedFile {
            key,
            size_bytes,
            version: Some(serial.0.cast_unsigned()),
            modified: UnixTime(modified_ms.cast_unsigned()),
            ends: calendar.zip(ends).map(|(calendar, ends)| calendar.end_of(ends)),
        };
        Ok(DatedPage {
            files: page.items.into_iter().map(dated).collect(),
            folders: page.folders,
            next: page.next.map(|(key, _)| key),
        })
    }

    pub(crate) async fn renewal(&self, request: &S3Request<Body>) -> S3Result<Renewal> {
        let bucket = self.whole_bucket(request).await?;
        self.store.reads.check_whole()?;
        Ok(Renewal { is_on: !self.store.reads.settings(&bucket).await?.renewal_off })
    }

    pub(crate) async fn renew(&self, request: &S3Request<Body>) -> S3Result<Renewal> {
        let before = self.renewal(request).await?;
        match self.store.retention.renew_on_request(self.whole_bucket(request).await?).await {
            // A 503 would say that nothing is charged, but a renewal goes on by itself, page by page.
            Err(failure @ (Failure::Busy | Failure::Network(_))) => {
                let mut error = s3_error!(
                    RequestTimeout,
                    "the renewal is unfinished, and some files may be renewed and charged: {failure}"
                );
                error.set_status_code(StatusCode::GATEWAY_TIMEOUT);
                Err(error)
            }
            outcome => Ok(outcome.map(|()| before)?),
        }
    }

    pub(crate) async fn switch_renewal(&self, request: &S3Request<Body>) -> S3Result<Renewal> {
        let is_on = match parameter(&request.uri, "renewal").as_deref() {
            Some("on") => true,
            Some("off") => false,
            _ => return Err(s3_error!(InvalidArgument, "ask for `?renewal=on` or `?renewal=off`")),
        };
        let bucket = self.whole_bucket(request).await?;
        self.store.retention.switch_renewal(bucket, is_on, authority(request)?).await?;
        Ok(Renewal { is_on })
    }
}
