//! Settings that S3 lets one change and we don't: only its tenant can reach a bucket, every version
//! is kept, and there is one region. They can be read, and set to what they are, but to no more.

use s3s::dto::{
    AccessControlPolicy, BucketLocationConstraint, BucketVersioningStatus,
    CreateBucketConfiguration, Grant, Grantee, MFADelete, Permission, Type,
    VersioningConfiguration,
};
use s3s::{S3Result, s3_error};

use super::list;

/// What clients assume. It names no place: the ledger chooses the nodes.
const REGION: &str = "us-east-1";

/// The one grant that there is.
pub(super) fn grants(tenant: &str) -> Option<Vec<Grant>> {
    let owner = list::owner(tenant)?;
    let grantee = Grantee {
        id: owner.id,
        display_name: owner.display_name,
        email_address: None,
        uri: None,
        type_: Type::from_static(Type::CANONICAL_USER),
    };
    let permission = Some(Permission::from_static(Permission::FULL_CONTROL));
    Some(vec![Grant { grantee: Some(grantee), permission }])
}

/// The guard has seen to it that an ACL in the headers is a private one.
pub(super) fn check_acl(tenant: &str, policy: Option<&AccessControlPolicy>) -> S3Result {
    let is_owners = |grant: &Grant| {
        grant.grantee.as_ref().is_some_and(|to| to.id.as_deref() == Some(tenant))
            && grant.permission.as_ref().is_some_and(|to| to.as_str() == Permission::FULL_CONTROL)
    };
    if policy.is_none_or(|policy| matches!(policy.grants.as_deref(), Some([one]) if is_owners(one)))
    {
        return Ok(());
    }
    Err(s3_error!(NotImplemented, "only its owner can reach a bucket; share a presigned URL"))
}

pub(super) fn versioning() -> Option<BucketVersioningStatus> {
    Some(BucketVersioningStatus::from_static(BucketVersioningStatus::ENABLED))
}

pub(super) fn check_versioning(wanted: &VersioningConfiguration) -> S3Result {
    let wants_mfa = wanted.mfa_delete.as_ref().is_some_and(|it| it.as_str() != MFADelete::DISABLED);
    if wanted.status != versioning() || wants_mfa {
        return Err(s3_error!(
            NotImplemented,
            "versions are always kept, and MFA is not supported"
        ));
    }
    Ok(())
}

pub(super) fn location() -> Option<BucketLocationConstraint> {
    Some(BucketLocationConstraint::from_static(REGION))
}

pub(super) fn check_location(wanted: Option<&CreateBucketConfiguration>) -> S3Result {
    let region = wanted.and_then(|wanted| wanted.location_constraint.as_ref());
    if region.is_some_and(|region| !["", REGION].contains(&region.as_str())) {
        return Err(s3_error!(NotImplemented, "files cannot be kept to a region; use {REGION}"));
    }
    Ok(())
}
