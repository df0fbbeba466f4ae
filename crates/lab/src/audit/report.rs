//! What an audit finds, as its JSON has it.

use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;
use protocol::calls::report::{Custody, Keeper};
use protocol::{Checksum, Form, Genesis, NetworkKey, PublicKey, SectorId, Sha256, Window};
use serde::Serialize;

use super::locks::{HiddenLock, Lock};
use crate::Place;
use crate::keyless::{Certificates, FileProof};

#[derive(Serialize)]
pub(super) struct Report {
    pub(super) url: String,
    pub(super) made: Timestamp,
    pub(super) network_key: NetworkKey,
    pub(super) insecure: bool,
    /// The window that was open, if the verifiers answered.
    pub(super) window: Option<Window>,
    /// What is wrong with the network or the gateway as a whole. Any of these fails the audit.
    pub(super) warnings: Vec<String>,
    /// The bucket's switch, if the gateway said. It fails no audit, since files may be meant to end.
    pub(super) renewal_is_on: Option<bool>,
    /// Until when the tenant's credit pays for renewals, if the gateway said.
    pub(super) credit_lasts_until: Option<Timestamp>,
    /// The earliest `proved_since` of the files that passed. The report shows nothing of later losses.
    pub(super) proved_since: Option<Timestamp>,
    pub(super) unsound_files: usize,
    /// Files that some node still keeps masked. That fails no audit, since an overdue seal is a fault.
    pub(super) unsealed_files: usize,
    pub(super) files: Vec<Finding>,
    /// `None` if the gateway did not say which versions are locked.
    pub(super) hidden_locks: Option<Vec<HiddenLock>>,
    /// All that the files lie in, but for those whose term is over.
    pub(super) sectors: BTreeMap<SectorId, Custody>,
    /// With each file's proof, these make the report a keyless receipt that `verify` checks.
    pub(super) certificates: Certificates,
}

impl Report {
    /// A report on no files.
    pub(super) fn empty(place: &Place, genesis: &Genesis, warnings: Vec<String>) -> Self {
        Self {
            url: place.to_string(),
            made: Timestamp::now(),
            network_key: genesis.key,
            insecure: genesis.profile.insecure,
            window: None,
            warnings,
            renewal_is_on: None,
            credit_lasts_until: None,
            proved_since: None,
            unsound_files: 0,
            unsealed_files: 0,
            files: Vec::new(),
            hidden_locks: None,
            sectors: BTreeMap::new(),
            certificates: Certificates::default(),
        }
    }
}

/// Of a file whose receipt does not hold, nothing is known but its name.
#[derive(Default, Serialize)]
pub(super) struct Finding {
    pub(super) url: String,
    pub(super) problem: Option<String>,
    /// The name of its [`client::health::Condition`], if the verifiers gave one.
    pub(super) condition: Option<&'static str>,
    /// How its nodes keep it now, whichever form its receipt is for.
    pub(super) form: Option<Form>,
    /// If not, it is missing or there was no listing, and the lab's own receipt was used.
    pub(super) listed: bool,
    pub(super) version: Option<String>,
    pub(super) size_bytes: Option<u64>,
    /// Whether it was saved with SSE-C. All its checksums are then those of its ciphertext.
    pub(super) needs_lab_key: bool,
    /// Of each part, as the gateway wrote it in the receipt. Most files have one.
    pub(super) blake3: Vec<Checksum>,
    /// Of the whole file: the one that it was saved with, or else one that an audit computed.
    pub(super) sha256: Option<Sha256>,
    /// Whether it was saved with it, so that its certificate covers it.
    pub(super) sha256_certified: bool,
    /// Whether the lab has ever checked these checksums against the bytes.
    pub(super) checksums_checked: bool,
    /// When an audit last read the file, and computed its SHA-256.
    pub(super) sha256_computed: Option<Timestamp>,
    /// Whether it was this audit.
    pub(super) was_read: bool,
    pub(super) proof: Option<FileProof>,
    pub(super) sectors: BTreeSet<SectorId>,
    pub(super) operators: BTreeSet<Operator>,
    pub(super) regions: BTreeSet<String>,
    /// Each of its replicas was proved in this window or since. A new file has none yet.
    pub(super) last_proven_window: Option<Window>,
    /// A moment in that window. An outage since then makes this later than the truth.
    pub(super) last_proven_date: Option<Timestamp>,
    /// Each of its replicas had its latest challenge at this time or since.
    pub(super) proved_since: Option<Timestamp>,
    /// Each of its nodes answered a challenge at this time or since.
    pub(super) last_answered: Option<Timestamp>,
    /// How many of the replicas in its receipt have since been replaced.
    pub(super) repairs: usize,
    pub(super) end_window: Option<Window>,
    /// If windows keep their pace. An outage makes it later.
    pub(super) end_date: Option<Timestamp>,
    /// When the gateway will end it, unless it is renewed first. Its sectors may last longer.
    pub(super) paid_until: Option<Timestamp>,
    pub(super) renewal: Renewal,
    pub(super) lock: Option<Lock>,
}

/// Whether the gateway says that it will renew a file.
#[derive(Clone, Copy, Default, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Renewal {
    On,
    Off,
    ShortOfCredit,
    Overdue,
    Unlisted,
    Locked,
    #[default]
    Unknown,
}

impl Renewal {
    pub(super) fn words(self) -> &'static str {
        match self {
            Self::On => "Renewed from the lab's credit",
            Self::Off => "Will not be renewed: renewal is off",
            Self::ShortOfCredit => "May not be renewed: the lab's credit is short",
            Self::Overdue => "May not be renewed: the gateway is failing to renew files",
            Self::Unlisted => "Will not be renewed: the gateway does not list it",
            Self::Locked => "Renewed while it is locked, even if it is deleted",
            Self::Unknown => "The gateway did not say whether it renews it",
        }
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(super) struct Operator {
    /// The treasury vouches for it.
    pub(super) name: String,
    pub(super) key: PublicKey,
}

impl Operator {
    pub(super) fn of(keeper: &Keeper) -> Self {
        Self { name: keeper.operator_name.clone(), key: keeper.operator }
    }
}

impl Finding {
    pub(super) fn is_masked(&self) -> bool {
        self.form == Some(Form::Masked)
    }
}
