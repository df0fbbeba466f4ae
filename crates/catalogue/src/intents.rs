//! The writes in flight at all gateways: their order, their conditions, and the credit they hold.
//!
//! A write takes its serial once all its bytes are here and checked, so one that begins after
//! another was acknowledged always has the greater serial. The greatest serial is the newest
//! version, in whatever order the saves finish and whatever order a rebuild finds them in.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::atomic::Ordering;

use metadata::PartId;
use metadata::encryption::encrypted_parts;
use metadata::names::{Bucket, Name, Serial};
use metadata::{Kind, Metadata, Tags};
use protocol::{Checksum, Claim, Credits, Receipt, SectorId};

use super::group::Groupable;
use super::locks::{self, LockChange, lock_slot};
use super::premises::{DefaultLocks, Premises};
use super::settings::{self, SettingsChange};
use super::sql::{Db, Row, all, all_rows, exists, first, run, run_rows};
use super::{
    Catalogue, CatalogueError, Result, RunId, advances, buckets, doubts, runs, serials, tags,
    uploads, versions,
};

/// A write that wants its turn.
#[derive(Clone)]
pub struct Intent {
    pub run: RunId,
    pub name: Name,
    /// Equal for a write and its retry.
    pub fingerprint: Option<blake3::Hash>,
    /// An earlier write with that fingerprint, which may be saved although nobody heard of it.
    pub unheard: Option<Serial>,
    /// The multipart upload that it completes or aborts.
    pub upload: Option<Serial>,
    /// The part that it saves.
    pub part: Option<PartId>,
    /// The version whose tags it replaces.
    pub retags: Option<Serial>,
    pub condition: Option<Condition>,
    pub basis: Option<Basis>,
    pub premises: Premises,
    pub deletes_file: bool,
    /// Its bucket must then exist.
    pub adds_file: bool,
    /// Whether that file has SSE-C.
    pub is_encrypted: bool,
    /// Its bucket must then be empty.
    pub deletes_bucket: bool,
    /// It makes its bucket with no settings, or leaves one that exists as it is.
    pub makes_bucket: bool,
    pub charge: Credits,
    /// The price of the part that it saves, which only a completion is charged for.
    pub advance: Credits,
    /// All that the tenant was ever given.
    pub credit: Credits,
    /// None of its new pieces will be in a sector before this.
    pub floor: SectorId,
    /// The version whose pieces it shares.
    pub source: Option<Serial>,
}

/// What the key's newest version must be for a write to go ahead.
#[derive(Debug, Clone)]
pub enum Condition {
    Absent,
    /// Absent, unless this write repeats the one that made it, and so has nothing left to do.
    AbsentOrSame,
    Present,
    Etag(String),
    /// Absent, or with any ETag but this.
    NotEtag(String),
    Version(Serial),
    /// Anything but a file that has SSE-C. Otherwise the write is like one with no condition.
    Unencrypted,
    /// This version, with the tags and the lock that it was saved with.
    Unamended(Serial),
    /// For a bucket's own entry: its settings are still those that were changed.
    Settings(SettingsChange),
    /// For an entry with a lock: the version's lock is still the one that was changed.
    Lock(LockChange),
}

/// The version from which a write was made. If that has changed, the write would undo the change, so
/// it must be made afresh.
#[derive(Debug, Clone)]
pub struct Basis {
    pub version: Serial,
    /// Whether the write read it as its own key's newest.
    pub is_newest: bool,
    /// Its tags, if the write carries them over.
    pub tags: Option<Tags>,
}

/// How a file's upload began.
#[derive(Debug, Clone, Copy)]
pub enum Began {
    Upload(Serial),
    /// At this time, since when this gateway has not read its key for anyone.
    Put(i64),
}

/// What a write is told, along with its serial.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Turn {
    /// It must now be recorded or withdrawn.
    Go,
    /// It repeats the write whose serial this is, and which this run began.
    Repeat(RunId),
    /// It deletes what is not there, or saves a part that is saved already.
    Needless,
    /// It has a condition, and an earlier write to the key may still land.
    Contended,
    /// Whether its bucket exists, or is empty, depends on an earlier write that may still land.
    BucketContended,
    /// Its [`Basis`] or its parts have changed, or a write that is in flight may change them.
    Outdated,
    /// Its lock or its price must be worked out again. See [`Premises`].
    Stale,
    NoSuchBucket,
    BucketNotEmpty,
    BucketHasLocks,
    NoSuchKey,
    /// Its upload has been completed or aborted.
    NoSuchUpload,
    ConditionFailed,
    /// It fails [`Condition::AbsentOrSame`].
    WouldOverwrite,
    /// It fails [`Condition::Unamended`].
    Amended,
    TooLittleCredit,
}

/// A write that is still in flight.
struct Flying {
    version: Serial,
    run: RunId,
    fingerprint: Vec<u8>,
}

/// The key's newest version, and its etag if it is a file.
type Newest = Option<(Serial, Option<String>)>;

impl Catalogue {
    pub async fn begin(&self, intent: Intent) -> Result<(Serial, Turn)> {
        self.db.write_grouped(intent).await
    }

    /// For a write that was not saved, and never will be.
    pub async fn withdraw(&self, version: Serial) -> Result<()> {
        self.db.write(move |db| remove(db, &[version])).await
    }

    /// For retired runs whose every saved write is recorded. The others never will be.
    pub async fn forget_runs(&self, retired: Vec<RunId>) -> Result<()> {
        let forget = move |db: Db, id: RunId| {
            let sql = "SELECT version FROM intents WHERE run = ?1";
            remove(db, &all(db, sql, (id.0,), |row| row.get(0).map(Serial))?)?;
            run(db, "DELETE FROM runs WHERE id = ?1", (id.0,))
        };
        self.db.write(move |db| retired.iter().try_for_each(|&id| forget(db, id))).await
    }

    /// For a retired run that cannot be settled. A retry of one of its writes then makes a version of
    /// its own, unless it ends an upload or changes an existing version. A bucket's own entry keeps its
    /// fingerprint too, since only that shows it to be a deletion.
    pub async fn let_retries_pass(&self, retired: RunId) -> Result<()> {
        let write = move |db: Db| {
            let sql = "SELECT version, fingerprint FROM intents
                       WHERE run = ?1 AND upload = 0 AND retags = 0 AND length(key) > 0
                       AND length(fingerprint) > 1";
            let read = |row: &Row| Ok((row.get::<i64>(0)?, row.get::<Vec<u8>>(1)?));
            for (version, print) in all(db, sql, (retired.0,), read)? {
                let rest = print.get(blake3::OUT_LEN..).unwrap_or_default();
                run(db, "UPDATE intents SET fingerprint = ?2 WHERE version = ?1", (version, rest))?;
            }
            Ok(())
        };
        self.db.write(write).await
    }

    pub async fn is_in_flight(&self, version: Serial) -> Result<bool> {
        let sql = "SELECT 1 FROM intents WHERE version = ?1";
        self.db.read(move |db| exists(db, sql, (version.0,))).await
    }

    pub async fn is_being_written(&self, name: &Name) -> Result<bool> {
        let name = name.clone();
        self.db.read(move |db| is_flying(db, &name)).await
    }

    /// Whether a bucket exists in its own right, and no write in flight could change that. The
    /// order of the two looks lets no write pass unseen between them.
    pub async fn is_sure_of_bucket(&self, bucket: &Bucket) -> Result<bool> {
        let sql = "SELECT 1 FROM buckets WHERE tenant = ?1 AND name = ?2 AND deleted = 0";
        let own = bucket.key("");
        let read = move |db: Db| {
            Ok(!is_flying(db, &own)? && exists(db, sql, (&own.bucket.tenant, &own.bucket.name))?)
        };
        self.db.read(read).await
    }

    /// The last write in flight to a key with this prefix, of those no later than `through`.
    pub async fn last_write_under(
        &self,
        prefix: &Name,
        through: Option<Serial>,
    ) -> Result<Option<Serial>> {
        let Name { bucket, key } = prefix.clone();
        let sql = "SELECT version FROM intents
                   WHERE tenant = ?1 AND bucket = ?2 AND key >= ?3 AND key < ?4 AND version <= ?5
                   ORDER BY version DESC LIMIT 1";
        // No key has that byte, since keys are UTF-8.
        let end = [key.as_bytes(), &[0xff]].concat();
        let through = through.map_or(i64::MAX, |serial| serial.0);
        let read = move |db: Db| {
            let range = (&bucket.tenant, &bucket.name, key.as_bytes(), end.as_slice(), through);
            first(db, sql, range, |row| row.get(0).map(Serial))
        };
        self.db.read(read).await
    }

    pub async fn is_being_retagged(&self, name: &Name, file: Serial) -> Result<bool> {
        let name = name.clone();
        self.db.read(move |db| Ok(retagging(db, &name, file)?.is_some())).await
    }

    pub async fn still_holds(&self, name: &Name, basis: Basis) -> Result<bool> {
        let name = name.clone();
        // The second look shows a write that landed during the first.
        let read = move |db: Db| {
            let before = newest(db, &name)?;
            Ok(basis.holds(db, &name, &before)? && newest(db, &name)? == before)
        };
        self.db.read(read).await
    }

    /// The date of the file that is in flight as `version`: when its upload began, or
    /// just after the version that it replaces. `None` if that one is in flight too, and has no date.
    pub async fn date_for(
        &self,
        (name, version): (&Name, Serial),
        began: Began,
    ) -> Result<Option<i64>> {
        let Name { bucket, key } = name.clone();
        let read = move |db: Db| {
            let sql = "SELECT 1 FROM intents WHERE tenant = ?1 AND bucket = ?2 AND key = ?3
                       AND version < ?4 AND retags = 0 LIMIT 1";
            if exists(db, sql, (&bucket.tenant, &bucket.name, key.as_bytes(), version.0))? {
                return Ok(None);
            }
            let sql = "SELECT modified_ms + 1 FROM versions
                       WHERE bucket = ?1 AND key = ?2 AND age > ?3 ORDER BY age LIMIT 1";
            let older = (buckets::id(db, &bucket)?, key.as_bytes(), -version.0);
            let earliest_ms = first(db, sql, older, |row| row.get::<i64>(0))?;
            let has_peers = || exists(db, "SELECT 1 FROM runs LIMIT 1 OFFSET 1", ());
            let sql = "SELECT started_ms FROM uploads WHERE id = ?1";
            let started_ms = match began {
                Began::Upload(id) => first(db, sql, (id.0,), |row| row.get::<i64>(0))?,
                // Another gateway may have served the version that it replaces.
                Began::Put(_) if earliest_ms.is_some() && has_peers()? => None,
                Began::Put(began_ms) => Some(began_ms),
            };
            Ok(started_ms.and(started_ms.max(earliest_ms)))
        };
        self.db.read(read).await
    }

    pub async fn floors(&self) -> Result<WriteFloors> {
        let floor = |row: &Row| Ok((row.get(0)?, (SectorId(row.get(1)?), row.get::<i64>(2)? > 0)));
        let read = move |db: Db| all(db, "SELECT version, floor, source FROM intents", (), floor);
        Ok(WriteFloors(self.db.read(read).await?.into_iter().collect()))
    }

    /// The receipts whose pieces the writes in flight share: the sources of copies, and the parts that
    /// were saved ahead of a completion.
    pub async fn shared_in_flight(&self) -> Result<Vec<Receipt>> {
        let sql = "SELECT source FROM intents WHERE source > 0
                   UNION SELECT saved_parts.version FROM intents CROSS JOIN saved_parts
                   WHERE saved_parts.upload = intents.upload";
        let read = move |db: Db| all(db, sql, (), |row| row.get(0).map(Serial));
        let mut receipts = Vec::new();
        for version in self.db.read(read).await? {
            if let Some(claim) = self.claim(version).await? {
                receipts.extend(self.receipt_unless_ended(claim).await?);
            }
        }
        Ok(receipts)
    }

    /// While `doubting`, no answer is given that a write in flight could change.
    pub fn set_doubting(&self, doubting: bool) {
        self.doubting.store(doubting, Ordering::Release);
    }

    pub fn is_doubting(&self) -> bool {
        self.doubting.load(Ordering::Acquire)
    }

    /// Fails if a key is in doubt, or with no key, if any in the bucket is.
    pub(crate) async fn check_settled(&self, bucket: &Bucket, key: Option<&str>) -> Result<()> {
        if !self.is_doubting() {
            return Ok(());
        }
        let (bucket, key) = (bucket.clone(), key.map(str::to_owned));
        let sql = "SELECT 1 FROM intents WHERE tenant = ?1 AND bucket = ?2 LIMIT 1";
        let read = move |db: Db| match &key {
            Some(key) => Ok(flying(db, &bucket.key(key))?.is_some()),
            None => exists(db, sql, (&bucket.tenant, &bucket.name)),
        };
        (!self.db.read(read).await?).then_some(()).ok_or(CatalogueError::InDoubt)
    }
}

/// The floor of each write in flight, and whether it shares older pieces, by its version.
pub struct WriteFloors(HashMap<u64, (SectorId, bool)>);

impl WriteFloors {
    pub fn lowest(&self) -> Option<SectorId> {
        self.0.values().map(|&(floor, _)| floor).min()
    }

    pub fn of(&self, claim: &Claim) -> Option<SectorId> {
        let &(floor, shares) = self.0.get(&claim.entry.label.version)?;
        (!shares).then_some(floor)
    }
}

pub(crate) fn begin(db: Db, intent: &Intent) -> Result<(Serial, Turn)> {
    Ok(Intent::write_all(db, std::slice::from_ref(intent))?.remove(0))
}

impl Groupable for Intent {
    type Outcome = (Serial, Turn);

    fn key(&self) -> Option<&Name> {
        ((self.adds_file || self.deletes_file) && self.upload.is_none()).then_some(&self.name)
    }

    fn write_all(db: Db, intents: &[Self]) -> Result<Vec<(Serial, Turn)>> {
        let by: HashSet<_> = intents.iter().map(|intent| intent.run).collect();
        by.into_iter().try_for_each(|id| runs::check_alive(db, id))?;
        let (mut shared, new) = (Shared::default(), new_keys(db, intents)?);
        let turns =
            (0..).zip(intents).map(|(at, it)| decide(db, &mut shared, it, new.contains(&at)));
        let turns: Vec<_> = turns.collect::<Result<_>>()?;
        let going = intents.iter().zip(&turns).filter(|(_, (_, turn))| *turn == Turn::Go);
        let rows = going.map(|(intent, (version, _))| {
            let Name { bucket: Bucket { tenant, name: bucket }, key } = &intent.name;
            let (by, charge, floor) = (intent.run.0, intent.charge.0, intent.floor.0);
            let [upload, retags, source] =
                [intent.upload, intent.retags, intent.source].map(|it| it.unwrap_or_default().0);
            let (key, print) = (key.as_bytes(), intent.print());
            (version.0, by, tenant, bucket, key, print, charge, floor, upload, retags, source)
        });
        run_rows(db, "INSERT INTO intents VALUES {rows}", rows)?;
        shared.write_back(db).map(|()| turns)
    }
}

/// What the writes of a group have in common. It is read once, and written once.
#[derive(Default)]
struct Shared {
    last_serial: Option<Serial>,
    /// What a write that adds a file to each bucket is told.
    refusals: HashMap<Bucket, Option<Turn>>,
    default_locks: DefaultLocks,
    /// What each tenant had spent or set aside before, and what the group sets aside.
    credit: BTreeMap<String, (u64, u64)>,
}

impl Shared {
    fn next_serial(&mut self, db: Db) -> Result<Serial> {
        let next =
            self.last_serial.map_or_else(|| serials::next(db), |it| Ok(serials::after(it)))?;
        Ok(*self.last_serial.insert(next))
    }

    fn check_bucket(&mut self, db: Db, intent: &Intent) -> Result<Option<Turn>> {
        if !intent.adds_file {
            return check_bucket(db, intent);
        }
        if !self.refusals.contains_key(&intent.name.bucket) {
            self.refusals.insert(intent.name.bucket.clone(), check_bucket(db, intent)?);
        }
        Ok(self.refusals[&intent.name.bucket])
    }

    /// Sets a write's charge aside, and says whether its tenant had that much.
    fn reserve(&mut self, db: Db, intent: &Intent) -> Result<bool> {
        let tenant = &intent.name.bucket.tenant;
        let (before, reserved) = match self.credit.entry(tenant.clone()) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unknown) => unknown.insert((taken(db, tenant)?, 0)),
        };
        let can_pay = intent.charge.0 <= intent.credit.0.saturating_sub(*before + *reserved);
        *reserved += if can_pay { intent.charge.0 } else { 0 };
        Ok(can_pay)
    }

    fn write_back(self, db: Db) -> Result<()> {
        self.last_serial.map(|last| serials::raise_to(db, last)).transpose()?;
        let sql = "INSERT INTO usage VALUES (?1, 0, 0, 0, ?2)
                   ON CONFLICT (tenant) DO UPDATE SET reserved = usage.reserved + ?2";
        let mut reserving = self.credit.iter().filter(|(_, (_, reserved))| *reserved > 0);
        reserving.try_for_each(|(tenant, (_, reserved))| run(db, sql, (tenant, *reserved)))
    }
}

/// The places in the list of those writes whose keys have no version, and no write in flight.
fn new_keys(db: Db, intents: &[Intent]) -> Result<Vec<i64>> {
    let sql = "SELECT column1 FROM (VALUES {rows}) AS wanted WHERE coalesce(
        (SELECT version FROM intents WHERE tenant = column2 AND bucket = column3 AND key = column4
         LIMIT 1),
        (SELECT age FROM versions
         WHERE bucket = (SELECT id FROM buckets WHERE tenant = column2 AND name = column3)
             AND key = column4 ORDER BY age LIMIT 1)
    ) IS NULL";
    let names = (0..).zip(intents.iter().map(|intent| &intent.name));
    let rows = names.map(|(at, it)| (at, &it.bucket.tenant, &it.bucket.name, it.key.as_bytes()));
    all_rows(db, sql, rows, |row| row.get(0))
}

/// `is_new` if the key has no version, and no write in flight.
fn decide(db: Db, shared: &mut Shared, intent: &Intent, is_new: bool) -> Result<(Serial, Turn)> {
    let tenant = &intent.name.bucket.tenant;
    if let Some(upload) = intent.upload
        && let Some(outcome) = check_upload(db, intent, upload)?
    {
        return Ok(outcome);
    }
    if let Some(part) = intent.part {
        if !uploads::is_open(db, part.upload)? {
            return Ok((serials::next(db)?, Turn::NoSuchUpload));
        } else if let Some(version) = uploads::saved_as(db, part)? {
            return Ok((version, Turn::Needless));
        }
    }
    let flying = match intent.retags {
        Some(file) => retagging(db, &intent.name, file)?,
        None if is_new => None,
        None => flying(db, &intent.name)?,
    };
    let newest = if is_new { None } else { newest(db, &intent.name)? };
    // The same change may have named its version, and so not have waited for a copy in flight.
    if let (Some(_), Some(basis)) = (intent.retags, &intent.basis)
        && !basis.holds(db, &intent.name, &newest)?
    {
        return Ok((serials::next(db)?, Turn::Outdated));
    }
    if let Some((version, run)) = intent.repeats(db, flying.as_ref(), &newest)? {
        return Ok((version, Turn::Repeat(run)));
    }
    let version = shared.next_serial(db)?;
    if let Some(refusal) = shared.check_bucket(db, intent)? {
        return Ok((version, refusal));
    }
    if let Some(basis) = &intent.basis
        && !basis.holds(db, &intent.name, &newest)?
    {
        return Ok((version, Turn::Outdated));
    }
    let (bucket, newest_id) = (&intent.name.bucket, newest.as_ref().map(|(id, _)| *id));
    if let Some(turn) = intent.premises.check(db, &mut shared.default_locks, bucket, newest_id)? {
        return Ok((version, turn));
    }
    let turn = match intent.condition {
        Some(Condition::Settings(change)) if flying.is_none() => {
            settings::judge(db, &intent.name.bucket, change)?
        }
        Some(Condition::Lock(change)) if flying.is_none() => locks::judge(db, change)?,
        Some(Condition::Unencrypted) => judge_encryption(db, &intent.name, newest_id)?,
        Some(Condition::Unamended(file)) if is_amended(db, file)? => Turn::Amended,
        _ => intent.judge(flying.is_some(), newest),
    };
    if turn != Turn::Go {
        return Ok((version, turn));
    }
    if let Some(part) = intent.part {
        // A completion that is in flight has set the whole file's price aside.
        let is_covered = uploads::is_being_completed(db, part.upload)?;
        if !is_covered && advances::outstanding(db, tenant)? + intent.advance > intent.credit {
            return Ok((version, Turn::TooLittleCredit));
        }
        advances::add(db, tenant, intent.advance)?;
    }
    let can_pay = intent.charge == Credits::ZERO || shared.reserve(db, intent)?;
    Ok((version, if can_pay { Turn::Go } else { Turn::TooLittleCredit }))
}

/// An encrypted file that is in flight may or may not land, so it is waited for.
fn judge_encryption(db: Db, name: &Name, newest: Option<Serial>) -> Result<Turn> {
    let sql = "SELECT 1 FROM intents
               WHERE tenant = ?1 AND bucket = ?2 AND key = ?3 AND length(fingerprint) % 2 = 1";
    if exists(db, sql, (&name.bucket.tenant, &name.bucket.name, name.key.as_bytes()))? {
        return Ok(Turn::Stale);
    }
    let claim = newest.map(|id| versions::claim(db, id)).transpose()?.flatten();
    let is_plain = claim.is_none_or(|it| encrypted_parts(&it.entry.label).is_empty());
    Ok(if is_plain { Turn::Go } else { Turn::ConditionFailed })
}

/// An upload is completed at most once, so a retry is matched by its upload, whatever else has been
/// written to the key since. Returns `None` if the upload is open and nobody is ending it.
fn check_upload(db: Db, intent: &Intent, upload: Serial) -> Result<Option<(Serial, Turn)>> {
    let sql = "SELECT version, run, fingerprint FROM intents WHERE upload = ?1";
    let refusal = match first(db, sql, (upload.0,), Flying::from_row)? {
        Some(earlier) if earlier.fingerprint == intent.print() => {
            return Ok(Some((earlier.version, Turn::Repeat(earlier.run))));
        }
        Some(_) => Turn::Contended,
        None if uploads::is_open(db, upload)? => return Ok(None),
        None => Turn::NoSuchUpload,
    };
    Ok(Some((serials::next(db)?, refusal)))
}

/// A bucket's deletion excludes a file's saving or locking, so at most one of them succeeds.
///
/// Making a bucket leaves its settings alone, so it must not overtake the deletion that resets
/// them, or a making that sets them. Files would be saved under the wrong settings in between.
fn check_bucket(db: Db, intent: &Intent) -> Result<Option<Turn>> {
    let changes_lock = matches!(intent.condition, Some(Condition::Lock(_)));
    if !intent.adds_file && !changes_lock && !intent.deletes_bucket && !intent.makes_bucket {
        return Ok(None);
    }
    let Bucket { tenant, name } = &intent.name.bucket;
    let sql = "SELECT id, version FROM live_buckets WHERE tenant = ?1 AND name = ?2";
    let found = first(db, sql, (tenant, name), |row| Ok((row.get::<i64>(0)?, row.get::<i64>(1)?)))?;
    let (id, made) = match found {
        Some(found) => found,
        None if intent.makes_bucket => {
            return Ok(is_flying(db, &intent.name)?.then_some(Turn::BucketContended));
        }
        None => return Ok(Some(Turn::NoSuchBucket)),
    };
    let is_contended = if !intent.deletes_bucket {
        let sql = "SELECT 1 FROM intents WHERE tenant = ?1 AND bucket = ?2 AND key = ?3
                   AND version > ?4 AND fingerprint = ?5";
        let deletion = fingerprint(&Kind::Deletion, Vec::new());
        exists(db, sql, (tenant, name, &b""[..], made, deletion.as_slice()))?
    } else if exists(db, "SELECT 1 FROM objects WHERE bucket = ?1 LIMIT 1", (id,))? {
        return Ok(Some(Turn::BucketNotEmpty));
    } else if locks::any_in_force(db, id)? {
        return Ok(Some(Turn::BucketHasLocks));
    } else {
        let sql = "SELECT 1 FROM intents WHERE tenant = ?1 AND bucket = ?2 AND key > ?3 LIMIT 1";
        exists(db, sql, (tenant, name, &b""[..]))?
    };
    Ok(is_contended.then_some(Turn::BucketContended))
}

impl Basis {
    fn holds(&self, db: Db, name: &Name, newest: &Newest) -> Result<bool> {
        let sql = "SELECT 1 FROM intents
                   WHERE tenant = ?1 AND bucket = ?2 AND key = ?3 AND retags = 0 LIMIT 1";
        let key = (&name.bucket.tenant, &name.bucket.name, name.key.as_bytes());
        let is_replaced = newest.as_ref().map(|(id, _)| *id) != Some(self.version);
        if self.is_newest && (is_replaced || exists(db, sql, key)?) {
            return Ok(false);
        }
        let Some(carried) = &self.tags else { return Ok(true) };
        let now = versions::tagged_claim(db, self.version)?;
        let file = now.as_ref().and_then(|(_, metadata, _)| metadata.kind.file());
        Ok(file.is_some_and(|file| file.tags == *carried)
            && retagging(db, name, self.version)?.is_none())
    }
}

impl Flying {
    fn from_row(row: &Row) -> Result<Self> {
        Ok(Self { version: Serial(row.get(0)?), run: RunId(row.get(1)?), fingerprint: row.get(2)? })
    }
}

impl Intent {
    /// For a write of the gateway's own, which has no condition and which no retry joins.
    pub fn bare(run: RunId, name: Name, credit: Credits, floor: SectorId) -> Self {
        let (fingerprint, unheard, upload, retags, condition, deletes_file, charge) =
            Default::default();
        Self {
            run,
            name,
            fingerprint,
            unheard,
            upload,
            part: None,
            retags,
            condition,
            basis: None,
            premises: Premises::default(),
            deletes_file,
            adds_file: false,
            is_encrypted: false,
            deletes_bucket: false,
            makes_bucket: false,
            charge,
            advance: Credits::ZERO,
            credit,
            floor,
            source: None,
        }
    }

    /// The fingerprint, if any, and one byte more for a file that has SSE-C.
    fn print(&self) -> Vec<u8> {
        let hash = self.fingerprint.iter().flat_map(|hash| *hash.as_bytes());
        hash.chain(self.is_encrypted.then_some(1)).collect()
    }

    /// Only the newest write can be joined. An older one would hide the retry behind the newer.
    fn repeats(
        &self,
        db: Db,
        flying: Option<&Flying>,
        newest: &Newest,
    ) -> Result<Option<(Serial, RunId)>> {
        let Some(fingerprint) = self.fingerprint else { return Ok(None) };
        let newest = match self.retags {
            Some(file) => tags::newest_entry(db, file)?,
            None => newest.as_ref().map(|(version, _)| *version),
        };
        if let Some(last) = flying.filter(|flying| Some(flying.version) > newest) {
            return Ok((last.fingerprint == self.print()).then_some((last.version, last.run)));
        }
        let Some(newest) = newest else { return Ok(None) };
        // Any other write that has been answered makes a new version when it is sent again.
        let is_idempotent = match self.retags {
            Some(_) => newest >= doubts::below(db)?,
            None => matches!(self.condition, Some(Condition::AbsentOrSame)),
        };
        // A file whose tags or lock have changed is no longer what this write would make.
        let is_repeat = (self.unheard == Some(newest) && !is_amended(db, newest)?)
            || (is_idempotent && recorded_fingerprint(db, newest)? == Some(fingerprint));
        Ok(is_repeat.then_some((newest, self.run)))
    }

    fn judge(&self, contended: bool, newest: Newest) -> Turn {
        let present = newest.and_then(|(version, etag)| Some((version, etag?)));
        match (&self.condition, present) {
            (Some(_), _) if contended => Turn::Contended,
            (_, None) if self.deletes_file && !contended => Turn::Needless,
            (None, _) | (Some(Condition::Absent | Condition::NotEtag(_)), None) => Turn::Go,
            (Some(Condition::AbsentOrSame), None) => Turn::Go,
            (Some(Condition::AbsentOrSame), Some(_)) => Turn::WouldOverwrite,
            (Some(_), None) => Turn::NoSuchKey,
            (Some(Condition::Present), Some(_)) => Turn::Go,
            (Some(Condition::Etag(wanted)), Some((_, etag))) if *wanted == etag => Turn::Go,
            (Some(Condition::NotEtag(unwanted)), Some((_, etag))) if *unwanted != etag => Turn::Go,
            (Some(Condition::Version(wanted) | Condition::Unamended(wanted)), Some((id, _)))
                if *wanted == id =>
            {
                Turn::Go
            }
            (Some(_), Some(_)) => Turn::ConditionFailed,
        }
    }
}

/// What a write and its retry have in common: their metadata, and the checksum of each part.
pub fn fingerprint(kind: &Kind, mut parts: Vec<Checksum>) -> blake3::Hash {
    // Each sending of such a file has other ciphertext, and its ETag stands for its bytes.
    if kind.file().is_some_and(|file| !file.encryption.is_empty()) {
        parts.clear();
    }
    blake3::hash(&codec::encode(&(kind.as_requested(), parts)))
}

/// That of the write which saved an entry.
pub fn fingerprint_of(Claim { entry, .. }: &Claim) -> Result<blake3::Hash> {
    let parts = entry.parts().iter().map(|part| part.checksum).collect();
    Ok(fingerprint(&Metadata::of(&entry.label)?.kind, parts))
}

fn is_amended(db: Db, file: Serial) -> Result<bool> {
    Ok(tags::newest_entry(db, file)?.is_some()
        || tags::newest_entry(db, lock_slot(file))?.is_some())
}

fn recorded_fingerprint(db: Db, version: Serial) -> Result<Option<blake3::Hash>> {
    versions::claim(db, version)?.as_ref().map(fingerprint_of).transpose()
}

pub(crate) fn is_flying(db: Db, name: &Name) -> Result<bool> {
    Ok(flying(db, name)?.is_some())
}

/// The key's last write that is still in flight.
fn flying(db: Db, Name { bucket, key }: &Name) -> Result<Option<Flying>> {
    let sql = "SELECT version, run, fingerprint FROM intents
               WHERE tenant = ?1 AND bucket = ?2 AND key = ?3 ORDER BY version DESC LIMIT 1";
    first(db, sql, (&bucket.tenant, &bucket.name, key.as_bytes()), Flying::from_row)
}

/// The last write in flight that replaces this version's tags.
fn retagging(db: Db, Name { bucket, key }: &Name, file: Serial) -> Result<Option<Flying>> {
    let sql = "SELECT version, run, fingerprint FROM intents
               WHERE tenant = ?1 AND bucket = ?2 AND key = ?3 AND retags = ?4
               ORDER BY version DESC LIMIT 1";
    first(db, sql, (&bucket.tenant, &bucket.name, key.as_bytes(), file.0), Flying::from_row)
}

fn newest(db: Db, Name { bucket, key }: &Name) -> Result<Newest> {
    versions::newest(db, (buckets::id(db, bucket)?, key.as_bytes()))
}

pub(crate) fn can_pay(db: Db, tenant: &str, charge: Credits, credit: Credits) -> Result<bool> {
    Ok(charge <= spendable(db, tenant, credit)?)
}

/// What a tenant who was given `credit` has neither spent nor set aside.
pub(crate) fn spendable(db: Db, tenant: &str, credit: Credits) -> Result<Credits> {
    Ok(Credits(credit.0.saturating_sub(taken(db, tenant)?)))
}

fn taken(db: Db, tenant: &str) -> Result<u64> {
    let sql = "SELECT spent + reserved FROM usage WHERE tenant = ?1";
    Ok(first(db, sql, (tenant,), |row| row.get(0))?.unwrap_or(0))
}

/// Ends those of these intents that are still there, and frees their credit.
pub(crate) fn remove(db: Db, versions: &[Serial]) -> Result<()> {
    let sql = "DELETE FROM intents WHERE version IN ({rows}) RETURNING tenant, charge";
    let mut freed = BTreeMap::<String, u64>::new();
    all_rows(db, sql, versions.iter().map(|version| (version.0,)), |row| {
        *freed.entry(row.get(0)?).or_default() += row.get::<u64>(1)?;
        Ok(())
    })?;
    let sql = "UPDATE usage SET reserved = reserved - ?2 WHERE tenant = ?1";
    freed.iter().try_for_each(|(tenant, charge)| run(db, sql, (tenant, *charge)))
}
