//! What was sent, heard and done in one run. All times are milliseconds on the recorder's clock.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::{Context, Result};
use daemon::lock;
use proof::{Batch, DataRoot};
use protocol::calls::report::Verdict;
use protocol::{Credits, Profile, PublicKey, Saved, SectorId, SectorInfo, Window};
use serde::{Deserialize, Serialize};

use crate::Content;
use crate::harm::{Disaster, Harm, Member};

/// Everything that the checkers know.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Record {
    /// When the recorder's clock started, by the clock of the members' logs.
    #[serde(default)]
    pub began: jiff::Timestamp,
    /// The network's rules.
    pub profile: Profile,
    /// The key of each node, by its number.
    pub nodes: Vec<PublicKey>,
    /// How many verifiers there are.
    pub verifiers: usize,
    /// Uploads, copies and deletions.
    pub writes: Vec<Write>,
    /// Reads, receipts and listings.
    pub reads: Vec<Read>,
    /// What f+1 verifiers said of the network, oldest first.
    pub statuses: Vec<Status>,
    /// What single verifiers said, oldest first.
    pub announcements: Vec<Announcement>,
    /// Where the ledger said, at the end, that the sectors in the receipts live.
    pub sectors: Vec<(SectorId, Option<SectorInfo>)>,
    /// When the nodes were last asked for all that they had sealed, if they were.
    #[serde(default)]
    pub sealed_read_at_ms: Option<u64>,
    /// What they served of the sectors in the receipts, by each sector's number.
    #[serde(default)]
    pub sealed: BTreeMap<u64, SealedSector>,
    /// What was done to the members.
    pub harms: Vec<Harmed>,
    /// Processes that ended though nobody ended them.
    pub exits: Vec<Exit>,
    /// Each panic in a member's log, with the file that it came from.
    pub panics: Vec<(Member, String)>,
    /// What the network had to bring about.
    pub waits: Vec<Wait>,
    /// Requests that were made to collide, each on a key of its own.
    #[serde(default)]
    pub races: Vec<Race>,
    /// The disaster with which the run ended, and when the run turned to it.
    pub disaster: Option<(Disaster, u64)>,
    /// What else was noted from then on.
    #[serde(default)]
    pub aftermath: Aftermath,
}

/// A sector, as its nodes served it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SealedSector {
    /// In order.
    pub segments: Vec<SealedSegment>,
}

/// One segment of a [`SealedSector`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SealedSegment {
    /// Its data root, by the ledger.
    pub root: DataRoot,
    /// The batches that its plaintext was found to hold.
    pub batches: Vec<Batch>,
    /// The nodes that had sealed it, by the ledger, and served exactly that plaintext.
    pub holders: Vec<PublicKey>,
}

/// A request to change what a key holds. Each key is written by one client at a time.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Write {
    /// From sending it until the answer.
    pub during: Range<u64>,
    /// The file's name.
    pub key: String,
    /// `None` deletes.
    pub content: Option<Content>,
    /// What the client was told.
    pub outcome: Outcome,
}

/// What a writer was told.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// 200.
    Saved,
    /// 503, or any 4xx.
    Refused(String),
    /// Anything else, or nothing.
    Unknown(String),
}

/// A request to see what a key holds.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Read {
    /// From sending it until the end of the answer.
    pub during: Range<u64>,
    /// The file's name.
    pub key: String,
    /// What came.
    pub got: Got,
}

/// What a reader was told.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Got {
    /// A body.
    Bytes {
        /// What was asked for. It may reach past the end.
        range: Range<u64>,
        /// How much came.
        size_bytes: u64,
        /// Its hash.
        digest: String,
        /// False if it ended in an error.
        whole: bool,
    },
    /// A receipt.
    Receipt {
        /// Which of the contents sent for this key it is valid for, if any.
        of: Option<Content>,
        /// The version that it names.
        version: u64,
        /// What the network signed.
        certificates: Vec<Saved>,
    },
    /// The key's name, in a listing.
    Listed,
    /// 404, or a listing without it.
    Absent,
    /// An error.
    Error(String),
}

/// Requests for one key that overlap, or whose condition decides what they do.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Race {
    /// The file's name.
    pub key: String,
    /// What was sent, and what the answers were.
    pub requests: Requests,
    /// The key's versions, each time that they were listed after the load had stopped.
    pub listings: Vec<Versions>,
}

/// The requests of one [`Race`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Requests {
    /// One multipart upload is completed twice, and another write is sent between the two.
    RetriedCompletion([Outcome; 2]),
    /// One multipart upload is completed and aborted at about the same time.
    AbortedCompletion {
        /// The answer to the completion.
        completion: Outcome,
        /// The answer to the abort.
        abort: Outcome,
    },
    /// A saved file is named in a batch delete, with a size as the condition.
    ConditionalDelete {
        /// Whether that is the file's size.
        size_matches: bool,
        /// The answer.
        outcome: Outcome,
    },
}

/// What a listing showed of one key's versions.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// How many came from a multipart upload.
    pub completions: usize,
    /// How many are delete markers.
    pub deletions: usize,
}

/// What the harness knew during a disaster, and what the system told a lab.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Aftermath {
    /// The ground truth, and from when until when each fact held.
    pub facts: Vec<(Range<u64>, Fact)>,
    /// What the commands said about safety.
    pub assurances: Vec<Assurance>,
    /// Attempts to get files back.
    pub retrievals: Vec<Retrieval>,
    /// How many nodes had each receipted segment on disk, before the disaster and after it.
    pub copies: Vec<Copies>,
    /// Runs of `renew`.
    pub renewals: Vec<Renewal>,
    /// An idle tenant's balance before its gateway lost the catalogue, and after the rebuild.
    pub balances: Option<[Credits; 2]>,
}

/// Something that the harness knows, because it brought it about.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fact {
    /// No proof of any file can be made or judged.
    NothingIsProved,
    /// This file's bytes cannot be had under its name.
    Unreadable(String),
    /// This node lacks data that it answers for.
    Short(usize),
    /// This node has no data at all.
    Erased(usize),
    /// This node is honest, and only its readers make trouble for it.
    OnlyRead(usize),
    /// All nodes are honest and up, and only the verifiers are or were in trouble.
    OnlyVerifiersFailed,
}

/// One run of a command that can tell a lab that its files are safe.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Assurance {
    /// From its start until its end.
    pub during: Range<u64>,
    /// Its arguments.
    pub command: String,
    /// The file that it is about, or `None` for the whole network.
    pub key: Option<String>,
    /// Whether it said that all is well.
    pub says_safe: bool,
}

/// The last of the attempts to read a file whose bytes a running node has.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Retrieval {
    /// From the first attempt until the end of the last.
    pub during: Range<u64>,
    /// What `get` was given: a receipt, or a name at the gateway.
    pub source: String,
    /// Whether the bytes were the right ones, or why none came.
    pub is_exact: Result<bool, String>,
}

/// How many running nodes had one segment sealed on disk, or one batch of it in either form.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Copies {
    /// Its sector, and its index there.
    pub segment: (SectorId, u32),
    /// When the disaster struck.
    pub before: usize,
    /// At its end.
    pub after: usize,
}

/// One run of `renew`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Renewal {
    /// The file's name.
    pub key: String,
    /// Whether the gateway saved other bytes under it.
    pub was_swapped: bool,
    /// Whether the command succeeded.
    pub approved: bool,
    /// Whether the lab then had a receipt that it had not had before.
    pub kept_new_receipt: bool,
}

/// One answer to `status`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Status {
    /// From asking until the answer.
    pub during: Range<u64>,
    /// The window that was open.
    pub window: Window,
    /// Sectors with fewer than three passing replicas.
    pub under_replicated: u64,
    /// What had yet to be sealed.
    #[serde(default)]
    pub masked_bytes: u64,
    /// What each node held, by its number.
    pub nodes: Vec<Holding>,
}

/// What one node held.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Holding {
    /// In segments.
    pub segments: u64,
    /// In replicas.
    pub replicas: u32,
    /// How many of those were faulty.
    pub faulty_replicas: u32,
    /// What it had earned.
    #[serde(default)]
    pub balance: Credits,
    /// What it had at stake.
    #[serde(default)]
    pub collateral: Credits,
}

/// One verifier's own word, whenever that differs from its last.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Announcement {
    /// When it was heard.
    pub at_ms: u64,
    /// Who said it.
    pub verifier: usize,
    /// The window that it held to be open.
    pub window: Window,
    /// The closed windows of which it had not yet said just this.
    pub verdicts: BTreeMap<Window, Vec<Verdict>>,
    /// All the verdicts that it said were yet to come.
    pub delayed: Vec<(Window, PublicKey)>,
    /// How often it had seen a verifier vote twice.
    pub double_votes: u64,
}

/// A harm, and how long it lasted.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Harmed {
    /// When.
    pub during: Range<u64>,
    /// What.
    pub harm: Harm,
}

/// A process that ended by itself.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Exit {
    /// Its life.
    pub during: Range<u64>,
    /// Whose.
    pub member: Member,
    /// Its exit status.
    pub status: String,
}

/// Something that had to come about.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Wait {
    /// What.
    pub goal: Goal,
    /// Until it did, or the wait was given up.
    pub during: Range<u64>,
    /// How long it was allowed to take.
    pub limit_ms: u64,
}

/// What can be waited for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Goal {
    /// An upload is saved, all verifiers name a new window, and every sector has three replicas.
    Converged,
    /// A node that has lost its data is shown as faulty.
    Marked,
    /// All that it held is on other nodes.
    Rebuilt,
    /// The ledger closes further windows.
    WindowsClosed,
    /// Every key has been read to the end, or found absent.
    ReadBack,
    /// `audit` passes files that are saved and have come to no harm.
    Audited,
    /// After a disaster, every sector that has a source has left the nodes that were destroyed.
    Salvaged,
    /// `put` succeeds for a file that has become unreadable.
    SavedAgain,
    /// No byte is masked any more, and every replica serves all that it has sealed.
    Sealed,
}

impl Read {
    /// Those of a receipt that was valid.
    pub(crate) fn certificates(&self) -> &[Saved] {
        match &self.got {
            Got::Receipt { of: Some(_), certificates, .. } => certificates,
            _ => &[],
        }
    }
}

impl Record {
    /// Those of every valid receipt that a client got.
    pub(crate) fn certificates(&self) -> impl Iterator<Item = &Saved> {
        self.reads.iter().flat_map(Read::certificates)
    }

    /// Reads what [`Record::save`] wrote.
    pub fn load(path: &Path) -> Result<Self> {
        let json = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(serde_json::from_slice(&json)?)
    }

    /// Writes it as JSON.
    pub fn save(&self, path: &Path) -> Result<()> {
        Ok(fs::write(path, serde_json::to_vec(self)?)?)
    }
}

/// A record in the making, with its clock. Clones share both.
#[derive(Clone)]
pub struct Recorder {
    began: Instant,
    record: Arc<Mutex<Record>>,
}

impl Recorder {
    /// Starts the clock.
    pub fn new(profile: Profile, nodes: Vec<PublicKey>, verifiers: usize) -> Self {
        let (writes, reads, statuses, announcements) = Default::default();
        let (sectors, harms, exits, panics, waits) = Default::default();
        let record = Record {
            began: jiff::Timestamp::now(),
            profile,
            nodes,
            verifiers,
            writes,
            reads,
            statuses,
            announcements,
            sectors,
            sealed_read_at_ms: None,
            sealed: BTreeMap::new(),
            harms,
            exits,
            panics,
            waits,
            races: Vec::new(),
            disaster: None,
            aftermath: Aftermath::default(),
        };
        Self { began: Instant::now(), record: Arc::new(Mutex::new(record)) }
    }

    /// The time.
    pub fn now_ms(&self) -> u64 {
        self.began.elapsed().as_millis() as u64
    }

    /// Looks at the record, or adds to it.
    pub fn with<T>(&self, visit: impl FnOnce(&mut Record) -> T) -> T {
        visit(&mut lock(&self.record))
    }

    /// Runs `work`, and says from when until when.
    pub async fn time<T>(&self, work: impl Future<Output = T>) -> (Range<u64>, T) {
        let began_ms = self.now_ms();
        let result = work.await;
        (began_ms..self.now_ms() + 1, result)
    }
}
