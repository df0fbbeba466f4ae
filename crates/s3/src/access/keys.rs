//! `/?access-keys`: a tenant lists, issues and revokes its own keys.

use std::time::{Duration, Instant};

use fair::Turns;
use objects::Failure;
use s3s::{Body, S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};
use tenants::{Access, KeyInfo, Prefix, Scope, TenantError, Tenants};

use super::Api;
use crate::additions::{check_names_no_bucket, in_html, in_json};
use crate::lab_page;
use crate::request::parameter;
use crate::visit::{Caller, Visit};

const WAITING_EDITS: usize = 256;
/// After an edit, requests wait while their gateway reads the file again. So the next edit waits
/// this many times as long as the last took, and a flood of them cannot hold up the uploads.
const REST_PER_EDIT: u32 = 9;
const MAX_REST: Duration = Duration::from_secs(2);

/// One edit of the tenants' file at a time, with tenants taking turns.
pub(crate) struct KeyEdits(Turns<blake3::Hash>);

impl Default for KeyEdits {
    fn default() -> Self {
        Self(Turns::new(1, WAITING_EDITS))
    }
}

impl Api {
    pub(crate) fn list_keys(&self, request: &S3Request<Body>) -> S3Result<S3Response<Body>> {
        check_names_no_bucket(request)?;
        let tenant = &Caller::of(&request.extensions)?.tenant;
        let keys = self.store.roster.now().map_err(Failure::from)?.describe_keys(tenant);
        match parameter(&request.uri, "format").as_deref() {
            None | Some("json") => in_json(serde_json::to_vec(&keys)),
            Some("html") => Ok(in_html(lab_page::keys(tenant, &keys))),
            Some(_) => Err(s3_error!(InvalidArgument, "`format` is json or html")),
        }
    }

    pub(crate) async fn issue_key(&self, request: &S3Request<Body>) -> S3Result<KeyInfo> {
        let given = |name| parameter(&request.uri, name).map(String::from);
        let access =
            Access::ALL.into_iter().find(|it| Some(it.name()) == given("access").as_deref());
        let unknown =
            || s3_error!(InvalidArgument, "`access` is read-only, write-only or read-write");
        let scope = Scope {
            access: access.ok_or_else(unknown)?,
            bucket: given("bucket"),
            prefix: given("prefix").map(Prefix::try_from).transpose().map_err(refusal)?,
            expires: Some(
                Scope::parse_expiry(&given("until").unwrap_or_default()).map_err(refusal)?,
            ),
        };
        let name = given("name");
        self.edit_keys(request, move |tenants, issuer| tenants.issue_as(issuer, scope, name)).await
    }

    pub(crate) async fn revoke_key(&self, request: &S3Request<Body>) -> S3Result<KeyInfo> {
        let id = parameter(&request.uri, "id").unwrap_or_default().into_owned();
        self.edit_keys(request, move |tenants, revoker| tenants.revoke_as(revoker, &id)).await
    }

    /// `change` gets the caller's id, and checks it again under the file's lock.
    async fn edit_keys(
        &self,
        request: &S3Request<Body>,
        change: impl FnOnce(&mut Tenants, &str) -> Result<KeyInfo, TenantError> + Send + 'static,
    ) -> S3Result<KeyInfo> {
        check_names_no_bucket(request)?;
        let Caller { tenant, key_id, .. } = Caller::of(&request.extensions)?;
        let turn = self.key_edits.0.turn(blake3::hash(tenant.as_bytes())).await;
        let turn =
            turn.map_err(|_| s3_error!(SlowDown, "too many keys are being changed at once"))?;
        let (roster, caller) = (self.store.roster.clone(), key_id.clone().unwrap_or_default());
        let edit = move || {
            let began = Instant::now();
            let outcome = roster.edit(|tenants| change(tenants, &caller));
            tokio::spawn(async move {
                tokio::time::sleep((began.elapsed() * REST_PER_EDIT).min(MAX_REST)).await;
                drop(turn);
            });
            outcome
        };
        let key = daemon::blocking(edit).await.map_err(refusal)?;
        _ = Visit::of(&request.extensions)?.target_key_id.set(key.access_key_id.clone());
        Ok(key)
    }
}

fn refusal(error: TenantError) -> S3Error {
    let code = match error {
        TenantError::File { .. } => return Failure::from(error).into(),
        TenantError::HasLimits | TenantError::OnlyOperatorRevokes => S3ErrorCode::AccessDenied,
        _ => S3ErrorCode::InvalidArgument,
    };
    S3Error::with_message(code, error.to_string())
}
