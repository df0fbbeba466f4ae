//! Our additions to S3. All are signed, and all but `overview` are answered in JSON by default.
//!
//! - `GET /bucket/key?receipt[&versionId=…]`: a file's receipt. With `?receipt=sealed` it has the
//!   file sealed, and waits for the receipt that shows it.
//! - `GET /bucket/key?deletions`: the ids that clients sent with the key's latest deletions.
//! - `POST /?quote` with a list of sizes: what such files would cost, and the tenant's credit.
//! - `GET /?access-log[&since=TIME]`: the tenant's access log, a line for each request.
//! - `GET /bucket?ends[&prefix=…&delimiter=…&after=…]`: a listing with the date of each file's end.
//! - `GET /bucket?locks[&prefix=…&after=…&after-version=…]`: the versions that are locked.
//! - `GET /bucket?renewal`: whether its files are renewed. `PUT /bucket?renewal=on` or `off`
//!   switches that, and `POST /bucket?renewal` renews those that are due.
//! - `GET /[bucket]?overview[&prefix=…][&after=…]`: the contents of [the lab's page](lab_page).
//! - `GET /?access-keys[&format=html]`: the tenant's keys. `DELETE /?access-keys&id=…` revokes one, and
//!   `POST /?access-keys&access=…&until=…[&bucket=…[&prefix=…]][&name=…]` issues one.
//! - `GET /?statement[=MONTH|YEAR|all][&format=csv|html]`: the tenant's charges by month and bucket.

use std::sync::Arc;

use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::http::Extensions;
use hyper::{HeaderMap, Method, Uri};
use metadata::charges::{Month, Period};
use metadata::names::{Bucket, Name};
use percent_encoding::percent_decode_str;
use protocol::{BEING_WRITTEN_HEADER, Claim, DeletionId, Quote, Receipt};
use s3s::path::{S3Path, parse_path_style};
use s3s::route::S3Route;
use s3s::{Body, S3Error, S3Request, S3Response, S3Result, s3_error};

use super::request::{Attempt, Sent, parameter};
use super::visit::{Caller, Visit, authority};
use super::{Api, MAX_XML_BYTES};
use crate::lab_page;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Addition {
    Receipt,
    Deletions,
    Quote,
    AccessLog,
    ListEnds,
    ListLocks,
    GetRenewal,
    PutRenewal,
    Renew,
    Overview,
    ListKeys,
    IssueKey,
    RevokeKey,
    Statement,
    /// A signed request for which `s3s` has no operation. It comes here to be logged and refused.
    Unknown,
}

impl Addition {
    fn of(method: &Method, request: &Extensions) -> Option<Self> {
        let Sent { key_id, uri, .. } = &**Sent::of(request).ok()?;
        let all = [
            (Method::GET, "receipt", Self::Receipt),
            (Method::GET, "deletions", Self::Deletions),
            (Method::POST, "quote", Self::Quote),
            (Method::GET, "access-log", Self::AccessLog),
            (Method::GET, "ends", Self::ListEnds),
            (Method::GET, "locks", Self::ListLocks),
            (Method::GET, "renewal", Self::GetRenewal),
            (Method::PUT, "renewal", Self::PutRenewal),
            (Method::POST, "renewal", Self::Renew),
            (Method::GET, "overview", Self::Overview),
            (Method::GET, "access-keys", Self::ListKeys),
            (Method::POST, "access-keys", Self::IssueKey),
            (Method::DELETE, "access-keys", Self::RevokeKey),
            (Method::GET, "statement", Self::Statement),
        ];
        let found = all.into_iter().find(|it| method == it.0 && parameter(uri, it.1).is_some());
        let has_any = |names: &[&str]| names.iter().any(|name| parameter(uri, name).is_some());
        let is_routed = match (method, path(uri)) {
            (&Method::GET, _) | (_, Err(_)) => true,
            (_, Ok(S3Path::Root)) => false,
            (&Method::POST, Ok(S3Path::Bucket { .. })) => has_any(&["delete"]),
            (&Method::POST, _) => has_any(&["uploads", "uploadId"]),
            _ => [Method::HEAD, Method::PUT, Method::DELETE].contains(method),
        };
        let unknown = (key_id.is_some() && !is_routed).then_some(Self::Unknown);
        found.map(|(_, _, addition)| addition).or(unknown)
    }

    /// Its name in the table of who may do what.
    fn operation(self) -> &'static str {
        match self {
            Self::Receipt => "GetReceipt",
            Self::Deletions => "GetDeletions",
            Self::Quote => "Quote",
            Self::AccessLog => "GetAccessLog",
            Self::ListEnds => "ListEnds",
            Self::ListLocks => "ListLocks",
            Self::GetRenewal => "GetRenewal",
            Self::PutRenewal => "PutRenewal",
            Self::Renew => "Renew",
            Self::Overview => "Overview",
            Self::ListKeys => "ListAccessKeys",
            Self::IssueKey => "IssueAccessKey",
            Self::RevokeKey => "RevokeAccessKey",
            Self::Statement => "GetStatement",
            Self::Unknown => "UnknownOperation",
        }
    }
}

#[async_trait::async_trait]
impl S3Route for Api {
    fn is_match(&self, method: &Method, _: &Uri, _: &HeaderMap, request: &mut Extensions) -> bool {
        is_one(method, request)
    }

    async fn check_access(&self, request: &mut S3Request<Body>) -> S3Result {
        let path = path(&request.uri)?;
        self.authorize(&attempt(request, &path)?, Visit::of(&request.extensions)?).await.map(drop)
    }

    async fn call(&self, request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        let (addition, caller) = (addition(&request)?, Caller::of(&request.extensions)?);
        // A request that waits for a seal must not hold the tenant's room meanwhile.
        let sealed =
            if addition == Addition::Receipt { self.seal_if_asked(&request).await? } else { None };
        // A list of sizes takes four times its text once it is parsed, and a statement has no pages.
        let is_large = matches!(addition, Addition::Quote | Addition::Statement);
        let size_bytes = if is_large { u64::MAX } else { MAX_XML_BYTES as u64 };
        self.make_room(caller, size_bytes, &request.extensions).await?;
        let json = match addition {
            Addition::Overview => return Box::pin(self.overview(&request)).await,
            Addition::Receipt => return Box::pin(self.receipt(&request, sealed)).await,
            Addition::AccessLog => return self.access_log(&request).await,
            Addition::ListKeys => return self.list_keys(&request),
            Addition::Statement => return Box::pin(self.statement(&request)).await,
            Addition::Unknown => return Err(unknown()),
            Addition::IssueKey => serde_json::to_vec(&Box::pin(self.issue_key(&request)).await?),
            Addition::RevokeKey => serde_json::to_vec(&Box::pin(self.revoke_key(&request)).await?),
            Addition::Deletions => serde_json::to_vec(&self.deletion_ids(&request).await?),
            Addition::Quote => serde_json::to_vec(&self.quote(request).await?),
            Addition::ListEnds => serde_json::to_vec(&self.dated_page(&request).await?),
            Addition::ListLocks => serde_json::to_vec(&self.lock_page(&request).await?),
            Addition::GetRenewal => serde_json::to_vec(&self.renewal(&request).await?),
            Addition::PutRenewal => serde_json::to_vec(&self.switch_renewal(&request).await?),
            Addition::Renew => serde_json::to_vec(&self.renew(&request).await?),
        };
        in_json(json)
    }
}

impl Api {
    async fn seal_if_asked(&self, request: &S3Request<Body>) -> S3Result<Option<Arc<Receipt>>> {
        match parameter(&request.uri, "receipt").as_deref() {
            Some("sealed") => {
                Ok(Some(self.store.retention.sealed_receipt(self.claim(request).await?).await?))
            }
            Some("") | None => Ok(None),
            Some(_) => Err(s3_error!(InvalidArgument, "ask for `?receipt=sealed`")),
        }
    }

    async fn receipt(
        &self,
        request: &S3Request<Body>,
        sealed: Option<Arc<Receipt>>,
    ) -> S3Result<S3Response<Body>> {
        // This look comes first, so that a write which lands meanwhile shows in the next.
        let is_being_written = self.store.reads.is_being_written(&self.file(request)?).await?;
        let claim = self.claim(request).await?;
        let mut response = in_json(match sealed {
            None => serde_json::to_vec(&self.store.reads.receipt(claim).await?),
            Some(sealed) if sealed.claim.entry == claim.entry => serde_json::to_vec(&*sealed),
            Some(_) => {
                let why = "the file was replaced or renewed while it was being sealed; ask again";
                return Err(s3_error!(ServiceUnavailable, "{why}"));
            }
        })?;
        if is_being_written {
            response.headers.insert(BEING_WRITTEN_HEADER, HeaderValue::from_static("true"));
        }
        Ok(response)
    }

    async fn deletion_ids(&self, request: &S3Request<Body>) -> S3Result<Vec<DeletionId>> {
        let name = self.file(request)?;
        self.check_exists(&name.bucket).await?;
        Ok(self.store.reads.deletion_ids(&name).await?)
    }

    async fn claim(&self, request: &S3Request<Body>) -> S3Result<Claim> {
        let version = parameter(&request.uri, "versionId");
        Ok(self.find_in_bucket(&self.file(request)?, version.as_deref()).await?.claim)
    }

    /// Its bucket may not exist.
    fn file(&self, request: &S3Request<Body>) -> S3Result<Name> {
        let path = path(&request.uri)?;
        let (bucket, key) =
            path.as_object().ok_or_else(|| s3_error!(InvalidRequest, "name a file"))?;
        self.name_in_scope(request, bucket, key)
    }

    /// The bucket that a request names, with no key.
    pub(crate) async fn whole_bucket(&self, request: &S3Request<Body>) -> S3Result<Bucket> {
        let path = path(&request.uri)?;
        let name = path.as_bucket().ok_or_else(|| s3_error!(InvalidRequest, "name a bucket"))?;
        self.bucket(request, name).await
    }

    async fn overview(&self, request: &S3Request<Body>) -> S3Result<S3Response<Body>> {
        let (caller, store) = (Caller::of(&request.extensions)?, &self.store);
        let [prefix, after] =
            ["prefix", "after"].map(|name| parameter(&request.uri, name).unwrap_or_default());
        let html = match path(&request.uri)?.get_bucket_name() {
            Some(name) => {
                let bucket = self.bucket(request, name).await?;
                lab_page::folder(store, &caller.scope, bucket, &prefix, &after).await?
            }
            None => {
                let holder = (caller.tenant.as_str(), &caller.scope);
                lab_page::account(store, holder, caller.sees_credit(), &after).await?
            }
        };
        Ok(in_html(html))
    }

    async fn statement(&self, request: &S3Request<Body>) -> S3Result<S3Response<Body>> {
        check_names_no_bucket(request)?;
        let period = match parameter(&request.uri, "statement").filter(|it| !it.is_empty()) {
            Some(text) => text.parse().map_err(|why| s3_error!(InvalidArgument, "{why}"))?,
            None => Period::Month(Month::now()),
        };
        let bill =
            self.store.accounts.bill(&Caller::of(&request.extensions)?.tenant, period).await?;
        match parameter(&request.uri, "format").as_deref() {
            None | Some("json") => in_json(serde_json::to_vec(&bill)),
            Some("csv") => Ok(with_type("text/csv; charset=utf-8", bill.to_csv())),
            Some("html") => Ok(in_html(lab_page::statement(&bill, period))),
            Some(_) => Err(s3_error!(InvalidArgument, "`format` is json, csv or html")),
        }
    }

    async fn quote(&self, mut request: S3Request<Body>) -> S3Result<Quote> {
        let tenant = Caller::of(&request.extensions)?.tenant.clone();
        let json = request.input.store_all_limited(MAX_XML_BYTES).await.ok();
        self.store.accounts.check_authority(authority(&request)?)?;
        let sizes: Option<Vec<u64>> = json.and_then(|json| serde_json::from_slice(&json).ok());
        let sizes = sizes.ok_or_else(|| s3_error!(InvalidRequest, "send a short list of sizes"))?;
        Ok(self.store.accounts.quote(&tenant, &sizes).await?)
    }
}

pub(crate) fn in_json(json: serde_json::Result<Vec<u8>>) -> S3Result<S3Response<Body>> {
    Ok(with_type("application/json", json.map_err(S3Error::internal_error)?))
}

pub(crate) fn in_html(html: maud::Markup) -> S3Response<Body> {
    with_type(lab_page::HTML, html.into_string())
}

pub(crate) fn with_type(media_type: &'static str, body: impl Into<Body>) -> S3Response<Body> {
    let mut response = S3Response::new(body.into());
    response.headers.insert(CONTENT_TYPE, HeaderValue::from_static(media_type));
    response
}

/// For a request about the whole tenant, which its sender must not take to be about one bucket.
pub(crate) fn check_names_no_bucket(request: &S3Request<Body>) -> S3Result {
    let is_root = path(&request.uri)?.is_root();
    is_root.then_some(()).ok_or_else(|| s3_error!(InvalidRequest, "name no bucket in the path"))
}

fn addition(request: &S3Request<Body>) -> S3Result<Addition> {
    Addition::of(&request.method, &request.extensions).ok_or_else(unknown)
}

fn unknown() -> S3Error {
    s3_error!(NotImplemented, "this request is not supported")
}

pub(crate) fn is_one(method: &Method, request: &Extensions) -> bool {
    Addition::of(method, request).is_some()
}

pub(crate) fn attempt<'a>(request: &'a S3Request<Body>, path: &'a S3Path) -> S3Result<Attempt<'a>> {
    let sent = Sent::of(&request.extensions)?;
    Ok(Attempt::new(addition(request)?.operation(), &request.method, path, sent))
}

pub(crate) fn path(uri: &Uri) -> S3Result<S3Path> {
    let path = parse_path_style(&percent_decode_str(uri.path()).decode_utf8_lossy());
    path.map_err(|error| s3_error!(InvalidURI, "{error}"))
}
