//! Why a request failed, or a gateway could not catch up.

use std::io;

use archive::admission::Reason;
use archive::{RecoverError, SaveError};
use catalogue::CatalogueError;
use client::{NoAnswer, SubmitError};
use metadata::names::Serial;
use protocol::Credits;
use tenants::TenantError;

use crate::statements::StatementError;

/// Each of these means that the write was not saved, never will be, and cost the tenant nothing.
#[derive(Debug, Clone, thiserror::Error)]
pub enum Failure {
    #[error(
        "this costs more credit than you have left, apart from what is kept for your files' next \
         renewals; ask whoever runs the gateway for more"
    )]
    TooLittleCredit,
    #[error(
        "renewing the files that are due costs {price} credits, and you have {balance}, so none was \
         renewed; ask whoever runs the gateway for more"
    )]
    TooLittleToRenew { price: Credits, balance: Credits },
    #[error(
        "this lock must set {0} credits aside for renewals, and you have too little left; choose an \
         earlier date, or ask whoever runs the gateway for more"
    )]
    TooLittleToLock(Credits),
    #[error(
        "a key with limits cannot give a file a shorter or weaker retention than its bucket's \
         default; ask for the default's mode, or for no retention"
    )]
    BelowDefaultLock,
    /// Unlike the others, this comes after a write that was saved.
    #[error("renewal is on, but files that are near their end may not be renewed yet; try again")]
    NotYetRenewed,
    /// So does this.
    #[error("renewal is on, but some files ended before they could be renewed; list the bucket")]
    RenewedTooLate,
    /// And this.
    #[error(
        "the lock is saved, but the gateway could not renew this version, which may end soon or \
         have ended; try again. If that fails, fetch the file and tell whoever runs the gateway"
    )]
    LockedButNotKept,
    #[error("the gateway has too much in hand; try again")]
    Busy,
    #[error(
        "your uploads arrive faster than the network can save them: {0}; send fewer at once, or try again"
    )]
    Overloaded(Reason),
    #[error("the gateway has too little disk to spare; try again, or finish other uploads first")]
    NoRoom,
    #[error("other uploads fill the gateway's disk; try again")]
    Crowded { wanted_bytes: u64 },
    #[error("this access key expired, or was revoked or changed, while the request was under way")]
    Revoked,
    #[error("another write to this key is being saved; try again")]
    Contended,
    #[error("the key's newest version is not the one that you named")]
    ConditionFailed,
    #[error("a file of this name exists, and a write-only key cannot replace it; use a new name")]
    WouldOverwrite,
    #[error("there is no such key: check the name")]
    NoSuchKey,
    #[error("there is no such bucket: check the name")]
    NoSuchBucket,
    #[error("delete the bucket's files first")]
    BucketNotEmpty,
    #[error("the bucket has versions that are still locked, although it lists no files")]
    BucketHasLocks,
    #[error(
        "you have this bucket already, and it was left as it is; set its ACL to open it, or its \
         Object Lock configuration to allow locks"
    )]
    BucketExists,
    #[error(
        "another tenant of this gateway has published a bucket of this name, so this one cannot \
         be opened; choose another name"
    )]
    NameTaken,
    #[error("the upload was completed or aborted, is too old, or never began")]
    NoSuchUpload,
    #[error("the upload is being completed, so it cannot be aborted or changed unless that fails")]
    BeingCompleted,
    #[error("a part is no longer whole on the gateway's disk or on the nodes; send it again")]
    Damaged,
    #[error("the nodes that hold a part are away or have lost it; try later, or send it again")]
    PartUnavailable,
    #[error(
        "the gateway is in read-only mode, and its catalogue is not whole, so it gives no listing and \
         cannot say that a name is absent; read files by name or by receipt, or ask its operator"
    )]
    Partial,
    #[error(
        "the gateway cannot be sure that {key:?} was not deleted or overwritten, because it rebuilt \
         its catalogue after the file's paid time was over, or without a lost sector. Read or copy \
         it by its version id, {version}, or delete it"
    )]
    MayBeHidden { key: String, version: Serial },
    #[error(
        "the gateway cannot be sure that the bucket {0:?} was not deleted, because a deletion may \
         have ended before it rebuilt its catalogue. Make the bucket again, or delete it"
    )]
    BucketInDoubt(String),
    #[error(
        "the gateway cannot be sure of this bucket's settings, because later ones may have ended \
         or been lost before it rebuilt its catalogue. The bucket is private and renewed, with no \
         CORS rules or tags. Set its ACL to confirm that, and then set again whatever else it should have"
    )]
    SettingsInDoubt,
    #[error(
        "the gateway cannot be sure of this bucket's default retention, because a later one may \
         have been in a sector that was lost. Set its Object Lock configuration again, and then \
         whatever other settings it should have"
    )]
    DefaultLockInDoubt,
    #[error(
        "the gateway cannot be sure of this file's tags, because later ones may have ended or \
         been lost before it rebuilt its catalogue. Set or delete them, or have a copy replace them"
    )]
    TagsInDoubt,
    #[error(
        "the gateway cannot be sure of the lock on version {version} of {key:?}, because a change to \
         it may have ended or been lost before the gateway rebuilt its catalogue. The last known \
         lock stays in force. Set or remove its legal hold and its retention again, with an access \
         key that has no limits"
    )]
    LockInDoubt { key: String, version: Serial },
    /// The message is for the tenant.
    #[error("{0}")]
    Network(String),
    /// The message is for the operator.
    #[error("{0}")]
    Gateway(String),
}

impl Failure {
    /// The gateway cannot know that its catalogue is current, for the reason given.
    pub fn unconfirmed(why: &str) -> Self {
        Self::Network(format!(
            "{why}; try again. If the verifiers are gone, its operator can set `read_only = true` \
             to serve the files that it last knew of"
        ))
    }
}

impl From<SaveError> for Failure {
    fn from(error: SaveError) -> Self {
        match error {
            SaveError::Busy => Self::Busy,
            _ => Self::Network(error.to_string()),
        }
    }
}

impl From<client::ReadError> for Failure {
    fn from(error: client::ReadError) -> Self {
        match error {
            client::ReadError::Overloaded(_) => Self::Busy,
            _ => Self::Network(error.to_string()),
        }
    }
}

impl From<client::NoAnswer> for Failure {
    fn from(error: client::NoAnswer) -> Self {
        Self::Network(error.to_string())
    }
}

impl From<CatalogueError> for Failure {
    fn from(error: CatalogueError) -> Self {
        match error {
            CatalogueError::Unusable(_)
            | CatalogueError::Unreachable(_)
            | CatalogueError::Refused(_) => Self::Gateway(error.to_string()),
            CatalogueError::InDoubt => Self::Network(error.to_string()),
        }
    }
}

impl From<StatementError> for Failure {
    fn from(error: StatementError) -> Self {
        Self::Gateway(error.to_string())
    }
}

impl From<TenantError> for Failure {
    fn from(error: TenantError) -> Self {
        Self::Gateway(error.to_string())
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::NoRoom,
            _ => Self::Gateway(format!("the spool cannot be used: {error}")),
        }
    }
}

/// Why the catalogue is not known to be level with the network.
#[derive(Debug, thiserror::Error)]
pub enum CatchUpError {
    #[error(transparent)]
    Ledger(#[from] NoAnswer),
    #[error("the ledger did not take a request: {0}")]
    Submit(#[from] SubmitError),
    #[error("{0} sectors of a gateway that has died cannot be read yet")]
    Unreadable(usize),
    #[error("the folder `uploads` cannot be read: {0}")]
    Uploads(io::Error),
    #[error(transparent)]
    Interrupted(#[from] Interrupted),
    #[error(transparent)]
    Statement(#[from] StatementError),
    #[error(transparent)]
    Catalogue(#[from] CatalogueError),
    #[error(
        "another catalogue has this key's lease, which lapses soon after its gateways stop. \
         Gateways with one key must share one catalogue"
    )]
    Leased,
    #[error("a sector that the catalogue knows nothing of cannot be read")]
    NotIntact,
    #[error("the other gateways on this catalogue see another `shared_dir` or `tenants_file`")]
    Apart,
    #[error(
        "this catalogue ran on a fork of the ledger, so it would hide saved files. Stop its gateways, \
         and move catalogue.sqlite* away or give PostgreSQL an empty database. It is then rebuilt"
    )]
    Forked,
    #[error(
        "the ledger has not reached the blocks that this catalogue has seen, as after a fork, or else {0}"
    )]
    AheadOfLedger(NoAnswer),
    #[error(
        "this machine was put back to a snapshot, so the gateway must catch up before it answers"
    )]
    PutBack,
    #[error("an earlier run had this one's number, as happens when a catalogue is restored")]
    NumberInUse,
}

/// Why reading back had to stop. No such cause says anything about a sector.
#[derive(Debug, thiserror::Error)]
pub enum Interrupted {
    #[error(transparent)]
    Network(RecoverError),
    #[error(transparent)]
    Statement(#[from] StatementError),
    #[error(transparent)]
    Catalogue(#[from] CatalogueError),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_that_is_in_doubt_after_a_restart_is_no_fault_of_the_gateway() {
        assert!(matches!(Failure::from(CatalogueError::InDoubt), Failure::Network(_)));
    }
}
