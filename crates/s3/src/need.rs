//! What each operation needs of its caller. This is the only place where that is decided, and an
//! operation that is not listed here is refused to everyone.

use metadata::settings::Aspect;
use tenants::{Access, Scope};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Need {
    /// To learn that a bucket exists, which clients do before anything else.
    Probe,
    /// To read a file, its tags or its ACL.
    Read(Aspect),
    /// To list the files that a bucket has now.
    List,
    /// To read anything else about a bucket or a file. This is never public.
    Inspect,
    /// To add a file, or an empty private bucket.
    Upload,
    /// To copy, delete or alter a file.
    Modify,
    /// To see prices and the balance.
    Quote,
    /// To see what each bucket has been charged.
    Bill,
    /// To decide who can reach a bucket, or how long it lasts, or to see who has reached it.
    Administer,
}

/// Which of a bucket's files an operation concerns. A key for one folder must cover them all.
pub(crate) enum Reach {
    /// None, or only those in its body, which are checked one by one.
    NoFile,
    /// Those that begin with its `prefix` parameter.
    Prefix,
    /// The file in its path, or else the whole bucket.
    Path,
}

impl Reach {
    pub(crate) fn of(operation: &str) -> Self {
        match operation {
            "HeadBucket"
            | "GetBucketLocation"
            | "GetBucketVersioning"
            | "GetRenewal"
            | "GetObjectLockConfiguration"
            | "CreateBucket"
            | "DeleteObjects" => Self::NoFile,
            "ListObjects"
            | "ListObjectsV2"
            | "ListObjectVersions"
            | "ListMultipartUploads"
            | "ListEnds"
            | "ListLocks"
            | "Overview" => Self::Prefix,
            _ => Self::Path,
        }
    }
}

impl Need {
    /// Takes the name that S3 gives an operation, or that `additions` gives one of ours.
    pub(crate) fn of(operation: &str) -> Option<Self> {
        Some(match operation {
            "HeadBucket" | "GetBucketLocation" => Self::Probe,
            "GetObject" | "HeadObject" => Self::Read(Aspect::Contents),
            "GetObjectTagging" => Self::Read(Aspect::Tags),
            "GetObjectAcl" => Self::Read(Aspect::Acl),
            "ListObjects" | "ListObjectsV2" => Self::List,
            "ListBuckets"
            | "ListObjectVersions"
            | "ListMultipartUploads"
            | "ListParts"
            | "GetObjectAttributes"
            | "GetBucketAcl"
            | "GetBucketCors"
            | "GetBucketEncryption"
            | "GetBucketLifecycleConfiguration"
            | "GetBucketPolicy"
            | "GetBucketPolicyStatus"
            | "GetBucketTagging"
            | "GetBucketVersioning"
            | "GetObjectLockConfiguration"
            | "GetObjectRetention"
            | "GetObjectLegalHold"
            | "ListLocks"
            | "GetDeletions"
            | "GetRenewal"
            | "ListEnds"
            | "Overview"
            | "GetReceipt" => Self::Inspect,
            "CreateBucket"
            | "PutObject"
            | "CreateMultipartUpload"
            | "UploadPart"
            | "CompleteMultipartUpload"
            | "AbortMultipartUpload" => Self::Upload,
            "CopyObject"
            | "UploadPartCopy"
            | "DeleteObject"
            | "DeleteObjects"
            | "PutObjectAcl"
            | "PutObjectRetention"
            | "PutObjectLegalHold"
            | "PutObjectTagging"
            | "DeleteObjectTagging" => Self::Modify,
            "Quote" => Self::Quote,
            "GetStatement" => Self::Bill,
            "DeleteBucket"
            | "GetAccessLog"
            | "ListAccessKeys"
            | "IssueAccessKey"
            | "RevokeAccessKey"
            | "PutBucketAcl"
            | "PutBucketCors"
            | "DeleteBucketCors"
            | "PutBucketEncryption"
            | "DeleteBucketEncryption"
            | "PutBucketLifecycleConfiguration"
            | "DeleteBucketLifecycle"
            | "PutBucketPolicy"
            | "DeleteBucketPolicy"
            | "PutBucketTagging"
            | "DeleteBucketTagging"
            | "PutObjectLockConfiguration"
            | "PutRenewal"
            | "Renew"
            | "PutBucketVersioning" => Self::Administer,
            _ => return None,
        })
    }

    /// Whether a key may do this in a bucket that it reaches.
    pub(crate) fn is_met_by(self, scope: &Scope) -> bool {
        match self {
            Self::Probe => true,
            Self::Read(_) | Self::List | Self::Inspect => scope.access != Access::WriteOnly,
            Self::Upload => scope.access != Access::ReadOnly,
            Self::Modify => scope.access == Access::ReadWrite,
            // The balance is the whole tenant's, but a key that can spend it can find it out.
            Self::Quote => scope.access != Access::ReadOnly || scope.bucket.is_none(),
            Self::Bill => scope.access != Access::WriteOnly && scope.bucket.is_none(),
            Self::Administer => scope.is_unlimited(),
        }
    }
}
