//! The life of one write: take a turn, reserve the price, save, record, charge.

mod arrivals;
mod early_parts;
mod fresh_parts;
mod in_flight;
mod multipart;
mod retries;
mod settings;
mod spool;
mod tags;

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use archive::admission::{Pass, Put};
use archive::{Archive, Draft, Holdup, SaveError, Writer};
use catalogue::{
    Basis, Began, Catalogue, Condition, Intent, Premises, RunId, Turn, fingerprint, lock_slot,
};
use fair::Permit;
use futures::TryStreamExt;
use metadata::lock::Lock;
use metadata::names::{Name, Serial};
use metadata::{Kind, Metadata, PartId, now_ms};
use prometheus_client::registry::Registry;
use protocol::{Credits, DeletionId, Label, Profile, Receipt, Sha256, Window};
use tenants::{Authority, Roster};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, timeout};

use self::arrivals::Arrivals;
pub use self::arrivals::Download;
pub use self::early_parts::Throttle;
use self::fresh_parts::PartsUnderWay;
pub use self::in_flight::PendingWrite;
use self::in_flight::{Completion, Outcome, WritesInFlight};
use self::settings::{CONTENTION_TIMEOUT, RETRY_INTERVAL};
use self::spool::{Sender, Spool};
pub use self::spool::{Staged, Staging};
use crate::accounts::Accounts;
use crate::context::{Handles, Options};
use crate::failure::Failure;
use crate::leadership::Leadership;
use crate::reads::Reads;
use crate::recovery::Recovery;
use crate::stages::{Stage, StageTimes, Stopwatch};
use crate::upload_notes::UploadNotes;

const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Long enough to take over from a gateway that has died, and shorter than any client's patience.
const TAKE_OVER_PATIENCE: Duration = Duration::from_secs(8);

/// A new version of a name.
pub struct Write {
    pub name: Name,
    pub kind: Kind,
    pub content: Content,
    pub condition: Option<Condition>,
    pub basis: Option<Basis>,
}

pub enum Content {
    /// It is not a file.
    None,
    /// It is a deletion, which its client wants to recognize later.
    DeletionId(DeletionId),
    /// A body, or the parts of an upload.
    Staged(Vec<Staged>),
    /// The bytes of a saved file.
    Copy(Box<Receipt>),
}

/// A write that is ready for its turn.
struct Priced {
    intent: Intent,
    /// The condition that it came with, which may not be its intent's.
    asked: Option<Condition>,
    /// The lock that it came with, if it is a file.
    asked_lock: Lock,
    authority: Authority,
    kind: Kind,
    content: Content,
    /// The pieces that a copy shares with its source, or a resent file with its first sending.
    reused: Option<Vec<Draft>>,
    /// The part of the intent's charge that its lock sets aside, and that is not spent yet.
    set_aside: Credits,
    place: Permit,
}

enum Start {
    Begun(PendingWrite),
    /// It must be priced again.
    Stale(Box<Write>),
}

impl Priced {
    fn unpriced(self) -> Write {
        let Self {
            intent: Intent { name, basis, .. }, asked, asked_lock, mut kind, content, ..
        } = self;
        if let Kind::File(file) = &mut kind {
            file.lock = asked_lock.as_requested();
        }
        Write { name, kind, content, condition: asked, basis }
    }
}

impl Content {
    /// What its label has as [`Label::sha256`].
    fn sha256(&self) -> Option<Sha256> {
        match self {
            Self::None => None,
            Self::DeletionId(id) => Some(Sha256(id.0)),
            Self::Staged(bodies) => bodies.first()?.sha256,
            Self::Copy(source) => source.claim.entry.label.sha256,
        }
    }

    /// A put's place in its sender's window, which it keeps until its receipt.
    fn take_pass(&mut self) -> Option<Pass> {
        let Self::Staged(bodies) = self else { return None };
        bodies.first_mut()?.pass.take()
    }

    /// When a put began, if it may be dated by that.
    fn start_of_put(&self) -> Option<i64> {
        let Self::Staged(bodies) = self else { return None };
        bodies.first()?.arrival.as_ref()?.start_unless_read()
    }

    /// The parts that have entries of their own.
    fn early_parts(&self) -> Vec<PartId> {
        match self {
            Self::Staged(bodies) => bodies.iter().filter_map(|body| body.early_part).collect(),
            Self::None | Self::DeletionId(_) | Self::Copy(_) => Vec::new(),
        }
    }
}

impl Write {
    /// A write that has no bytes.
    pub fn bare(name: Name, kind: Kind) -> Self {
        Self { name, kind, content: Content::None, condition: None, basis: None }
    }

    /// Equal for a write and its retry. A condition lets one writer win, so two that have the same
    /// bytes stay apart, unless they complete the same upload, or the client did not set it. Two
    /// plain puts also stay apart if their bucket's default lock has changed between them.
    fn fingerprint(&self, premises: &Premises) -> Option<blake3::Hash> {
        let completes = self.kind.file().is_some_and(|file| file.upload.is_some());
        let content = match &self.content {
            Content::None | Content::DeletionId(_) => Vec::new(),
            Content::Staged(bodies) => bodies.iter().map(|body| body.blake3).collect(),
            Content::Copy(source) => {
                source.claim.entry.parts().iter().map(|p| p.checksum).collect()
            }
        };
        let print = fingerprint(&self.kind, content);
        match (&self.condition, premises.default_lock.and_then(|lock| lock.default)) {
            _ if completes => Some(print),
            (None | Some(Condition::Unencrypted), Some(default)) => {
                Some(blake3::keyed_hash(print.as_bytes(), &codec::encode(&default)))
            }
            (None | Some(Condition::AbsentOrSame | Condition::Unencrypted), _) => Some(print),
            (Some(_), _) => None,
        }
    }
}

/// How long a write may go on being made afresh, while others change its [`Basis`].
pub struct Contention(Instant);

impl Contention {
    pub fn begin() -> Self {
        Self(Instant::now() + CONTENTION_TIMEOUT)
    }

    /// Pauses before the next attempt, or fails if there is no time for one.
    pub async fn pause(&self) -> Result<(), Failure> {
        sleep(RETRY_INTERVAL).await;
        if Instant::now() < self.0 { Ok(()) } else { Err(Failure::Busy) }
    }
}

/// Takes each write from its first byte to its receipt.
pub struct Writes {
    archive: Archive,
    catalogue: Arc<Catalogue>,
    roster: Arc<Roster>,
    run: RunId,
    profile: Profile,
    leadership: Arc<Leadership>,
    recovery: Arc<Recovery>,
    reads: Arc<Reads>,
    accounts: Arc<Accounts>,
    in_flight: WritesInFlight,
    arrivals: Arrivals,
    names: RandomState,
    parts_under_way: PartsUnderWay,
    spool: Spool,
    upload_notes: UploadNotes,
    is_read_only: bool,
    pub stage_times: StageTimes,
}

impl Writes {
    pub(crate) fn build(
        handles: &Handles,
        (leadership, recovery): (&Arc<Leadership>, &Arc<Recovery>),
        reads: &Arc<Reads>,
        accounts: &Arc<Accounts>,
        options: &Options,
        registry: &mut Registry,
    ) -> io::Result<Self> {
        let in_flight = WritesInFlight::default();
        in_flight.register(registry);
        Ok(Self {
            archive: handles.archive.clone(),
            catalogue: handles.catalogue.clone(),
            roster: handles.roster.clone(),
            run: handles.run,
            profile: handles.profile.clone(),
            leadership: leadership.clone(),
            recovery: recovery.clone(),
            reads: reads.clone(),
            accounts: accounts.clone(),
            in_flight,
            arrivals: Arrivals::default(),
            names: RandomState::new(),
            parts_under_way: PartsUnderWay::default(),
            spool: Spool::open(&options.data_dir, &options.shared_dir)?,
            upload_notes: UploadNotes::under(&options.shared_dir),
            is_read_only: options.read_only,
            stage_times: StageTimes::new(registry),
        })
    }

    /// Starts a write, or joins the one that it repeats. Dropping this may leave it started.
    /// Fails with [`Failure::Contended`] if its basis is out of date.
    pub async fn write(
        self: &Arc<Self>,
        mut write: Write,
        authority: &Authority,
    ) -> Result<PendingWrite, Failure> {
        let (contention, mut is_first_try) = (Contention::begin(), true);
        loop {
            self.check_level()?;
            let priced = self.price(write, authority.clone(), is_first_try).await?;
            match self.start(priced).await? {
                Start::Begun(pending) => return Ok(pending),
                Start::Stale(again) => write = *again,
            }
            if !std::mem::take(&mut is_first_try) {
                contention.pause().await?;
            }
        }
    }

    async fn start(self: &Arc<Self>, write: Priced) -> Result<Start, Failure> {
        let ((begun, start), writes) = (oneshot::channel(), self.clone());
        let (completion, outcome) = watch::channel(None);
        // Parts are saved many at once, and mostly after their requests have been answered.
        let of_part = write.intent.part.map(|_| Stopwatch::start());
        let stopwatch = of_part.clone().unwrap_or_else(Stopwatch::current);
        let task = async move {
            Stage::Price.end();
            let taken = writes.take_turn(&write, &completion).await;
            Stage::Begin.end();
            match taken {
                Ok((_, Turn::Stale)) => _ = begun.send(Ok(Start::Stale(write.unpriced().into()))),
                Ok((version, turn)) => {
                    let pending = PendingWrite { version, outcome: completion.subscribe() };
                    _ = begun.send(Ok(Start::Begun(pending)));
                    writes.clone().see_through(write, version, turn, completion).await;
                    if let Some(stopwatch) = of_part.filter(|_| turn == Turn::Go) {
                        writes.stage_times.observe("SavePart", &stopwatch);
                    }
                }
                Err(failure) => _ = begun.send(Err(failure)),
            }
        };
        tokio::spawn(fair::Tenant::current().scope(stopwatch.time(task)));
        // The task ends early only if the gateway does, and then nothing may be said of the write.
        let Ok(start) = start.await else { return std::future::pending().await };
        // Until now, this has shown the task that its client is still there.
        drop(outcome);
        start
    }

    /// Gives a new file its bucket's default, and notes what it rests on.
    async fn prepare(&self, write: &mut Write, authority: &Authority) -> Result<Premises, Failure> {
        let mut premises = Premises::default();
        let Kind::File(file) = &mut write.kind else { return Ok(premises) };
        // Only a key that could remove the default may give a file less.
        if file.lock.retention.is_none() || authority.limited_key().is_some() {
            let lock = self.reads.default_lock(&write.name.bucket).await?;
            let default =
                Lock { retention: None, ..file.lock }.with_default(lock.default, now_ms());
            if default.covers(&file.lock) {
                file.lock = default;
            } else if !file.lock.covers(&default) {
                return Err(Failure::BelowDefaultLock);
            }
            premises.default_lock = Some(lock);
        }
        if let Content::Staged(bodies) = &write.content {
            premises.parts = bodies.iter().filter_map(Staged::part).collect();
        }
        Ok(premises)
    }

    async fn price(
        &self,
        mut write: Write,
        authority: Authority,
        is_first_try: bool,
    ) -> Result<Priced, Failure> {
        let asked_lock = write.kind.file().map(|file| file.lock).unwrap_or_default();
        let mut premises = Box::pin(self.prepare(&mut write, &authority)).await?;
        let (fingerprint, asked) = (write.fingerprint(&premises), write.condition.clone());
        let Write { name, mut kind, content, mut condition, basis } = write;
        let place = self.in_flight.place_for(&name.bucket.tenant, &authority)?;
        let mut unheard =
            self.in_flight.unheard(&name).filter(|(_, same)| Some(*same) == fingerprint);
        if !matches!(condition, None | Some(Condition::Lock(_) | Condition::Unencrypted)) {
            // The condition is not to be judged against a file whose term is over.
            Box::pin(self.reads.version(&name, None)).await?;
        }
        if matches!(condition, Some(Condition::AbsentOrSame))
            && let Some(lost) = Box::pin(self.lost_first_sending(&name, fingerprint)).await?
        {
            condition = Some(Condition::Unamended(lost));
            unheard = unheard.filter(|(version, _)| *version != lost);
        }
        let reused = match &content {
            Content::Copy(source) => self.reusable(source).await,
            // Looking for the same bytes takes time, which would tell a write-only key of them.
            Content::Staged(bodies) if kind.file().is_some_and(|it| it.depositor.is_none()) => {
                // Few files are resent, so none is looked for until its turn has found one.
                let newest =
                    if is_first_try { Ok(None) } else { self.catalogue.version(&name, None).await };
                match newest {
                    Ok(newest) => Box::pin(self.first_sending(newest, bodies, &mut premises)).await,
                    Err(_) => None,
                }
            }
            Content::Staged(_) | Content::None | Content::DeletionId(_) => None,
        };
        let (source, reused) = reused.unzip();
        let upload = kind.ended_upload();
        let floor = match upload {
            None => self.recovery.floor(),
            Some(upload) if self.catalogue.predates_a_loss(upload) => {
                return Err(Failure::NoSuchUpload);
            }
            Some(upload) => {
                let plan = self.catalogue.upload(&name, upload).await?;
                plan.map(|plan| plan.floor).unwrap_or_default()
            }
        };
        let charge = match condition {
            // A tenant with no credit must still be able to close a bucket.
            Some(Condition::Settings(change)) if change.closes => Credits::ZERO,
            Some(Condition::Lock(change)) if change.releases => Credits::ZERO,
            _ => self.accounts.charge(&name, &kind, reused.as_deref()),
        };
        let (set_aside, retags) = match condition {
            Some(Condition::Lock(change)) => (change.set_aside, Some(lock_slot(change.file))),
            _ => (self.accounts.price_lock(&mut kind)?, kind.retagged()),
        };
        let charge = charge + set_aside;
        let credit = match (&kind, &condition) {
            // Switching renewal off is one way to free the reserve.
            (Kind::Settings(_), _) => self.roster.now()?.credit_of(&name.bucket.tenant),
            (_, &Some(Condition::Lock(change))) => {
                Box::pin(self.accounts.credit_for_lock(&name.bucket.tenant, charge, change)).await?
            }
            _ => Box::pin(self.accounts.credit_above_reserve(&name.bucket.tenant, charge)).await?,
        };
        let intent = Intent {
            run: self.run,
            unheard: unheard.map(|(version, _)| version),
            upload,
            part: kind.part(),
            deletes_file: kind == Kind::Deletion && !name.key.is_empty(),
            adds_file: kind.file().is_some(),
            is_encrypted: kind.file().is_some_and(|file| !file.encryption.is_empty()),
            deletes_bucket: kind == Kind::Deletion && name.key.is_empty(),
            makes_bucket: kind == Kind::Bucket,
            retags,
            charge,
            advance: kind.part().map_or(Credits::ZERO, |part| self.accounts.part_price(&part)),
            credit,
            floor,
            source,
            name,
            fingerprint,
            condition,
            basis,
            premises,
        };
        Ok(Priced { intent, asked, asked_lock, authority, kind, content, reused, set_aside, place })
    }

    /// A client retries at another gateway mostly because the first has died. If the first attempt
    /// then comes to nothing, this one takes a turn of its own, while its client is still there.
    async fn take_turn(
        self: &Arc<Self>,
        write: &Priced,
        completion: &Completion,
    ) -> Result<(Serial, Turn), Failure> {
        let (version, turn) = self.begin(write, completion).await?;
        let Turn::Repeat(run) = turn else { return Ok((version, turn)) };
        self.in_flight.joined.inc();
        let first_attempt = timeout(TAKE_OVER_PATIENCE, self.clone().follow(version));
        if run != self.run && matches!(first_attempt.await, Ok(Err(_))) && !completion.is_closed() {
            return self.begin(write, completion).await;
        }
        Ok((version, turn))
    }

    /// While its client is there, a write waits for those that decide whether its bucket exists, or
    /// is empty.
    async fn begin(
        &self,
        write: &Priced,
        completion: &Completion,
    ) -> Result<(Serial, Turn), Failure> {
        let deadline = Instant::now() + CONTENTION_TIMEOUT;
        loop {
            self.accounts.check_authority(&write.authority)?;
            let (version, turn) = self.catalogue.begin(write.intent.clone()).await?;
            match turn {
                Turn::BucketContended => {}
                Turn::Outdated => return Err(Failure::Contended),
                _ => return Ok((version, turn)),
            }
            sleep(RETRY_INTERVAL).await;
            if completion.is_closed() || Instant::now() > deadline {
                return Ok((version, turn));
            }
        }
    }

    async fn see_through(
        self: Arc<Self>,
        write: Priced,
        version: Serial,
        turn: Turn,
        completion: Completion,
    ) {
        let outcome = match turn {
            Turn::Go => {
                let flight = (write.intent.name.clone(), version, write.intent.fingerprint);
                return self
                    .in_flight
                    .fly(flight, Box::pin(self.save(write, version)), completion)
                    .await;
            }
            Turn::Repeat(_) => tokio::select! {
                outcome = self.follow(version) => outcome,
                () = completion.closed() => return,
            },
            Turn::Needless => Ok(None),
            Turn::Contended | Turn::Outdated | Turn::Stale => Err(Failure::Contended),
            Turn::BucketContended => Err(Failure::Busy),
            Turn::NoSuchBucket => Err(Failure::NoSuchBucket),
            Turn::BucketNotEmpty => Err(Failure::BucketNotEmpty),
            Turn::BucketHasLocks => Err(Failure::BucketHasLocks),
            Turn::NoSuchKey => Err(Failure::NoSuchKey),
            Turn::NoSuchUpload => Err(Failure::NoSuchUpload),
            Turn::ConditionFailed => Err(Failure::ConditionFailed),
            Turn::WouldOverwrite => Err(Failure::WouldOverwrite),
            Turn::Amended => Err(Failure::Network(
                "this file's nodes are failing, and saving it again would drop the tags or the lock \
                 that it has been given; try later, or use a new name"
                    .into(),
            )),
            Turn::TooLittleCredit if write.set_aside > Credits::ZERO => {
                Err(Failure::TooLittleToLock(write.set_aside))
            }
            Turn::TooLittleCredit => Err(Failure::TooLittleCredit),
        };
        completion.send_replace(Some(outcome));
    }

    async fn save(self: &Arc<Self>, write: Priced, version: Serial) -> Outcome {
        let Priced { intent, authority, kind, mut content, reused, set_aside, place, .. } = write;
        let Intent { name, charge, upload, part, .. } = intent;
        let charge = charge - set_aside;
        let saved_ms = now_ms();
        let pass = content.take_pass();
        let saved = async {
            let (tenant, is_part) = (&name.bucket.tenant, part.is_some());
            let sha256 = content.sha256();
            // A later date would have `sync` skip an edit that was made during the upload.
            // Clients compare whole seconds.
            let put = content.start_of_put().filter(|began_ms| began_ms / 1000 < saved_ms / 1000);
            let upload = kind.file().and_then(|file| file.upload);
            let date_ms = match upload.map(Began::Upload).or(put.map(Began::Put)) {
                Some(began) => Box::pin(self.catalogue.date_for((&name, version), began)).await?,
                None => None,
            };
            let early_parts = content.early_parts();
            let drafts = match reused {
                None => Box::pin(self.pack(tenant, content, is_part)).await?,
                reused => reused,
            };
            // Parts can wait long for the nodes, and a key that is revoked meanwhile completes nothing.
            Box::pin(self.parts_under_way.until_over(&early_parts)).await;
            Stage::Pack.end();
            let draft = part.and_then(|part| Some((part, drafts.as_ref()?.first()?.clone())));
            let _under_way = draft.map(|(part, draft)| self.parts_under_way.add(part, draft));
            // This is after the write has its serial, and the last point at which it can be refused.
            self.accounts.check_authority(&authority)?;
            let rent = kind.file().map(|file| self.accounts.rent(file.size_bytes));
            let mut entry = Metadata { modified_ms: saved_ms, charge, kind, rent };
            date_ms.inspect(|date_ms| entry.set_date(*date_ms));
            let (modified_ms, label) = (entry.modified_ms, entry.into_label(name, version));
            self.save_entry(Label { sha256, ..label }, drafts).await?;
            if let Some(part) = part {
                // A completion doubts a saved part that it finds in the spool.
                _ = Box::pin(self.spool.remove_saved(part, &self.catalogue)).await;
            }
            Ok(Some(modified_ms))
        };
        let outcome = saved.await;
        match (&outcome, upload) {
            (Ok(_), Some(upload)) => self.remove_upload(upload).await,
            (Ok(_), None) => pass.into_iter().for_each(Pass::end_saved),
            (Err(_), _) => self.withdraw(version, place).await,
        }
        outcome
    }

    /// Saves and records an entry, and gives the last window of its term.
    pub(crate) async fn save_entry(
        &self,
        label: Label,
        drafts: Option<Vec<Draft>>,
    ) -> Result<Window, Failure> {
        Ok(self.save_and_record(label, drafts).await?.ends())
    }

    pub(crate) async fn save_and_record(
        &self,
        label: Label,
        drafts: Option<Vec<Draft>>,
    ) -> Result<Arc<Receipt>, Failure> {
        let _unrecorded = self.recovery.begin_save();
        let receipt = Arc::new(self.archive.save(label, drafts).await?);
        Stage::Archive.end();
        // The file exists by now, so it is too late to refuse it. The client waits for the disk.
        while let Err(error) = self.catalogue.record(receipt.clone()).await {
            tracing::error!(%error, "cannot record a receipt; trying again");
            sleep(RETRY_PAUSE).await;
        }
        Stage::Record.end();
        Ok(receipt)
    }

    /// A refusal does not wait for a catalogue that is in trouble.
    pub(crate) async fn withdraw(self: &Arc<Self>, version: Serial, place: Permit) {
        if self.catalogue.withdraw(version).await.is_err() {
            let writes = self.clone();
            tokio::spawn(async move {
                while writes.catalogue.withdraw(version).await.is_err() {
                    sleep(RETRY_PAUSE).await;
                }
                drop(place);
            });
        }
    }

    async fn pack(
        self: &Arc<Self>,
        tenant: &str,
        content: Content,
        is_part: bool,
    ) -> Result<Option<Vec<Draft>>, Failure> {
        let early_parts = content.early_parts();
        let mut bodies = match content {
            Content::None | Content::DeletionId(_) => return Ok(None),
            Content::Staged(bodies) => bodies,
            Content::Copy(source) => {
                let writer = self.archive.writer(tenant, source.claim.entry.size_bytes())?;
                return Ok(Some(vec![self.rewrite(&source, writer).await?]));
            }
        };
        let _pins = self.spool.pin(&mut bodies, &self.catalogue).await?;
        // These can fail at the tenant's will, so nothing that it has yet to pay for is sent before.
        let is_under_way = is_part || !early_parts.is_empty();
        let mut early_drafts = self.part_drafts(tenant, early_parts).await?.into_iter();
        let mut drafts = Vec::new();
        for body in bodies {
            if body.early_part.is_some() {
                drafts.extend(early_drafts.next());
                continue;
            }
            // On the disk it costs no memory to wait, and only a file's first bytes are turned away.
            let mut writer = if is_under_way || !drafts.is_empty() {
                self.archive.bulk_writer(tenant, body.size_bytes)
            } else {
                match self.archive.writer(tenant, body.size_bytes) {
                    Err(SaveError::Busy) if body.takes_room() => {
                        self.archive.next_writer(tenant, body.size_bytes).await
                    }
                    writer => writer?,
                }
            };
            body.copy_to(&mut writer).await?;
            drafts.push(writer.finish()?);
        }
        Ok(Some(drafts))
    }

    /// Reads saved bytes from the nodes, and writes them as new pieces.
    async fn rewrite(&self, source: &Receipt, mut writer: Writer) -> Result<Draft, Failure> {
        self.reads.prepare_to_read(&source.claim).await?;
        let all = 0..source.claim.entry.size_bytes();
        let mut bytes = Box::pin(self.archive.reader().read(&source.claim, all));
        while let Some(bytes) = bytes.try_next().await? {
            writer.write(&bytes).await?;
        }
        Ok(writer.finish()?)
    }

    /// Waits for a file's turn and makes room for its body, unless its sender is overloading the
    /// network, or it is plain already that the tenant cannot pay.
    pub async fn stage(
        &self,
        name: &Name,
        size_bytes: u64,
        authority: &Authority,
    ) -> Result<Staging, Failure> {
        let tenant = &name.bucket.tenant;
        let arrival = self.arrivals.begin(name);
        let is_in_flight = self.in_flight.unheard(name).is_some();
        let (limited_key, name_hash) = (authority.limited_key(), self.names.hash_one(name));
        let put = Put { tenant, limited_key, name_hash, size_bytes, is_repeat: is_in_flight };
        let pass = self.archive.gate().admit_put(put).await.map_err(Failure::Overloaded)?;
        // A retry is paid for already.
        if !self.accounts.can_pay(tenant, size_bytes).await?
            && !is_in_flight
            && !self.catalogue.is_being_written(name).await?
            && !Box::pin(self.may_be_resent(name, size_bytes, authority)).await?
        {
            return Err(Failure::TooLittleCredit);
        }
        let mut staging = self.spool.stage(Sender { tenant, authority }, size_bytes).await?;
        (staging.pass, staging.arrival) = (Some(pass), Some(arrival));
        Ok(staging)
    }

    /// Call this before a key is read, so that no put that is arriving is dated before the read.
    pub fn note_read(&self, name: &Name) {
        self.arrivals.note_read(name);
    }

    /// The same for a read that takes a while.
    pub fn note_download(&self, name: Name) -> Download {
        self.arrivals.begin_download(name)
    }

    /// Notes that a tenant is using the gateway, so that others' floods leave it room.
    pub fn note_request(&self, tenant: &str) {
        self.archive.gate().note_request(tenant);
    }

    /// What holds up this gateway's uploads, if any has waited for long.
    pub fn holdup(&self) -> Option<Holdup> {
        self.archive.holdup()
    }

    /// Waits until no write is in flight, even one whose client has gone.
    pub async fn until_idle(&self) {
        self.in_flight.until_none().await;
    }

    /// Waits for the writes that are now in flight, at any gateway, to keys with this prefix.
    pub async fn await_writes_under(&self, prefix: &Name) -> Result<(), Failure> {
        // A read-only gateway settles none.
        if self.is_read_only {
            return Ok(());
        }
        let deadline = Instant::now() + settings::CONTENTION_TIMEOUT;
        let mut last = self.catalogue.last_write_under(prefix, None).await?;
        while last.is_some() {
            if Instant::now() > deadline {
                return Err(Failure::Busy);
            }
            tokio::time::sleep(settings::RETRY_INTERVAL).await;
            last = self.catalogue.last_write_under(prefix, last).await?;
        }
        Ok(())
    }

    pub(crate) fn check_level(&self) -> Result<(), Failure> {
        let behind = || Failure::Network("the gateway is catching up with the network".into());
        (!self.catalogue.is_doubting()).then_some(()).ok_or_else(behind)
    }
}
