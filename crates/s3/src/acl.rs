//! ACLs. A bucket's is `private` or `public-read`. A file has none of its own, so a request that
//! gives it one is accepted only if that is what the file has anyway.

use hyper::{HeaderMap, Uri};
use metadata::Tags;
use metadata::names::{Bucket, Name};
use metadata::settings::Aspect;
use s3s::dto::{AccessControlPolicy, Grant, Grantee, Permission, Type};
use s3s::{S3Request, S3Result, s3_error};

use super::request::parameter;
use super::{Api, headers, list};

const ALL_USERS: &str = "http://acs.amazonaws.com/groups/global/AllUsers";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Acl {
    Private,
    PublicRead,
}

/// The canned ACL of a request. The guard has refused any that means neither of ours.
pub(crate) fn canned(uri: &Uri, headers: &HeaderMap) -> Option<Acl> {
    let header = headers::text(headers, "x-amz-acl").map(Into::into);
    let name = header.or_else(|| parameter(uri, "x-amz-acl")).filter(|it| !it.is_empty())?;
    Some(if name == "public-read" { Acl::PublicRead } else { Acl::Private })
}

/// The ACL that a PutBucketAcl or PutObjectAcl asks for, by name or as a list of grants.
pub(crate) fn wanted<T>(
    request: &S3Request<T>,
    tenant: &str,
    document: Option<&AccessControlPolicy>,
) -> S3Result<Acl> {
    let grants = match (canned(&request.uri, &request.headers), document) {
        (Some(acl), None) => return Ok(acl),
        (None, Some(document)) => document.grants.as_deref().unwrap_or_default(),
        _ => return Err(s3_error!(InvalidRequest, "give either a canned ACL or a list of grants")),
    };
    let has = |is_grantee: &dyn Fn(&Grantee) -> bool, permission: &str| {
        grants.iter().any(|grant| {
            grant.grantee.as_ref().is_some_and(is_grantee)
                && grant.permission.as_ref().is_some_and(|it| it.as_str() == permission)
        })
    };
    let has_owner = has(&|to| to.id.as_deref() == Some(tenant), Permission::FULL_CONTROL);
    let has_public = has(&|to| to.uri.as_deref() == Some(ALL_USERS), Permission::READ);
    match grants.len() {
        1 if has_owner => Ok(Acl::Private),
        2 if has_owner && has_public => Ok(Acl::PublicRead),
        _ => Err(s3_error!(NotImplemented, "the only ACLs are private and public-read")),
    }
}

/// Leaves only the grants that name no tenant.
pub(crate) fn hide_owner(grants: &mut Vec<Grant>) {
    grants.retain(|grant| grant.grantee.as_ref().is_some_and(|grantee| grantee.id.is_none()));
}

impl Api {
    /// The grants of a bucket, and of each file in it.
    pub(crate) async fn grants(&self, bucket: &Bucket) -> S3Result<Option<Vec<Grant>>> {
        let grant = |type_, id: Option<String>, uri, permission| {
            let (type_, display_name) = (Type::from_static(type_), id.clone());
            let grantee = Grantee { id, display_name, email_address: None, uri, type_ };
            Grant { grantee: Some(grantee), permission: Some(Permission::from_static(permission)) }
        };
        let owner = list::owner(&bucket.tenant).and_then(|owner| owner.id);
        let mut grants = vec![grant(Type::CANONICAL_USER, owner, None, Permission::FULL_CONTROL)];
        if self.store.reads.settings_to_show(bucket).await?.public_acl {
            grants.insert(0, grant(Type::GROUP, None, Some(ALL_USERS.into()), Permission::READ));
        }
        Ok(Some(grants))
    }

    /// Some clients mark every upload `private`. As in S3, a policy overrides that, unless the
    /// request's only purpose is to make the file private.
    pub(crate) async fn check_file_acl(
        &self,
        name: &Name,
        wanted: Acl,
        is_only_purpose: bool,
    ) -> S3Result {
        let settings = self.store.reads.settings(&name.bucket).await?;
        let is_public = settings.lets_anyone_read(Aspect::Contents, &name.key, &Tags::new());
        let may_be_public = settings.may_let_anyone_read(Aspect::Contents, &name.key);
        match wanted {
            Acl::PublicRead if !is_public => Err(s3_error!(
                NotImplemented,
                "a file has no ACL of its own: open its bucket, or name it in the bucket's policy"
            )),
            Acl::Private if settings.public_acl || (may_be_public && is_only_purpose) => {
                Err(s3_error!(
                    NotImplemented,
                    "this file cannot be private, because its bucket decides that: use another \
                     bucket, or leave out the ACL"
                ))
            }
            _ => Ok(()),
        }
    }
}
