//! Settings that S3 lets one change and we don't: every version is kept, and there is one region.
//! They can be read, and set to what they are, but to no more.

use s3s::dto::{
    BucketLocationConstraint, BucketVersioningStatus, CreateBucketConfiguration, MFADelete,
    VersioningConfiguration,
};
use s3s::{S3Result, s3_error};

/// What clients assume. It names no place: the ledger chooses the nodes.
pub(crate) const REGION: &str = "us-east-1";

pub(crate) fn versioning() -> Option<BucketVersioningStatus> {
    Some(BucketVersioningStatus::from_static(BucketVersioningStatus::ENABLED))
}

pub(crate) fn check_versioning(wanted: &VersioningConfiguration) -> S3Result {
    let wants_mfa = wanted.mfa_delete.as_ref().is_some_and(|it| it.as_str() != MFADelete::DISABLED);
    if wanted.status != versioning() || wants_mfa {
        return Err(s3_error!(
            NotImplemented,
            "versions are always kept, and MFA is not supported"
        ));
    }
    Ok(())
}

pub(crate) fn location() -> Option<BucketLocationConstraint> {
    Some(BucketLocationConstraint::from_static(REGION))
}

pub(crate) fn check_location(wanted: Option<&CreateBucketConfiguration>) -> S3Result {
    let region = wanted.and_then(|wanted| wanted.location_constraint.as_ref());
    if region.is_some_and(|region| !["", REGION].contains(&region.as_str())) {
        return Err(s3_error!(NotImplemented, "files cannot be kept to a region; use {REGION}"));
    }
    Ok(())
}
