//! Taking in a receipt.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, OnceLock};

use daemon::lock;
use metadata::lock::{Lock, LockRecord};
use metadata::names::{Bucket, Name, Serial};
use metadata::schedule::Schedule;
use metadata::{Kind, Metadata};
use protocol::{Certified, Claim, Contents, Entry, Receipt, Saved, Window};

use super::classes::{self, Standing};
use super::group::Groupable;
use super::sql::{Db, Value, all_rows, changes, decoded, encoded, run, run_rows};
use super::versions::{self, Term};
use super::{
    Catalogue, Result, Witness, advances, billing, buckets, burials, doubts, dues, intents,
    late_locks, leeway, lock_slot, locks, renewals, settings, tags, uploads,
};

/// A receipt, with all that can be worked out before the writer takes it.
struct Recording {
    receipt: Arc<Receipt>,
    name: Name,
    term: Term,
    entry: Metadata,
    claim: Value,
    schedule: Option<Schedule>,
    doubted_before: Window,
    is_doubting: bool,
    witness: Arc<OnceLock<Witness>>,
    oldest_news: Arc<Mutex<Option<Serial>>>,
}

impl Catalogue {
    /// Durably takes in all that follows from a receipt: the version, the charge, and the end of
    /// its multipart upload.
    pub async fn record(&self, receipt: Arc<Receipt>) -> Result<()> {
        let label = &receipt.claim.entry.label;
        let recording = Recording {
            name: Name::of(label),
            term: Term { version: Serial(label.version.cast_signed()), ends: receipt.ends() },
            entry: Metadata::of(label)?,
            claim: encoded(&receipt.claim),
            schedule: self.schedule.get().copied(),
            doubted_before: self.doubted_before(),
            is_doubting: self.is_doubting(),
            witness: self.witness.clone(),
            oldest_news: self.oldest_news.clone(),
            receipt,
        };
        Box::pin(self.db.write_grouped(recording)).await
    }

    /// Replaces a recorded version's receipt with another for the same entry in the same sectors.
    /// It does nothing if the version has moved to another copy meanwhile.
    pub async fn replace_receipt(&self, receipt: Arc<Receipt>) -> Result<()> {
        let write = move |db: Db| {
            let version = Serial(receipt.claim.entry.label.version.cast_signed());
            let known = versions::claim(db, version)?;
            if known.as_ref().map(versions::sectors) != Some(versions::sectors(&receipt.claim)) {
                return Ok(());
            }
            let sql = "UPDATE claims SET claim = ?2 WHERE version = ?1";
            run(db, sql, (version.0, encoded(&receipt.claim)))?;
            add_certificates(db, &receipt)
        };
        self.db.write(write).await
    }
}

impl Groupable for Recording {
    type Outcome = ();

    fn key(&self) -> Option<&Name> {
        let is_a_version = matches!(self.entry.kind, Kind::File(_) | Kind::Deletion);
        (is_a_version && !self.name.key.is_empty()).then_some(&self.name)
    }

    fn write_all(db: Db, all: &[Self]) -> Result<Vec<()>> {
        intents::remove(db, &Vec::from_iter(all.iter().map(|it| it.term.version)))?;
        let sql = "INSERT INTO claims VALUES {rows} ON CONFLICT DO NOTHING RETURNING version";
        let rows = all.iter().map(|it| (it.term.version.0, it.claim.clone()));
        let inserted = all_rows(db, sql, rows, |row| row.get(0).map(Serial))?;
        let (new, known): (Vec<_>, Vec<_>) =
            all.iter().partition(|it| inserted.contains(&it.term.version));
        known.iter().try_for_each(|it| prefer_longer_lasting(db, it.term.version, &it.receipt))?;

        billing::charge(db, new.iter().map(|it| (&it.name, it.term.version, &it.entry)))?;
        let (mut ids, mut versions, mut certified) = (HashMap::new(), Vec::new(), Vec::new());
        for &it in &new {
            if !certified.contains(&&it.receipt.certificates) {
                certified.push(&it.receipt.certificates);
                add_certificates(db, &it.receipt)?;
            }
            versions.extend(record(db, it, &mut ids)?.map(|bucket| (bucket, it)));
            if it.is_doubting {
                leeway::keep_in_doubt(db, &it.receipt.claim.entry.label)?;
            }
        }
        add_versions(db, &versions)?;
        for Self { term: Term { version, .. }, oldest_news, witness, .. } in new {
            let mut oldest = lock(oldest_news);
            *oldest = Some(oldest.map_or(*version, |oldest| oldest.min(*version)));
            witness.get().map(|witness| witness.saw(*version)).transpose()?;
        }
        Ok(vec![(); all.len()])
    }
}

pub(crate) fn note_copies(db: Db, version: Serial, known: &Claim, receipt: &Receipt) -> Result<()> {
    add_certificates(db, receipt)?;
    [known, &receipt.claim].into_iter().try_for_each(|copy| {
        let sectors = blake3::hash(&codec::encode(&versions::sectors(copy)));
        let row = (version.0, copy.record.place.sector.0, sectors.as_slice(), encoded(copy));
        run(db, "INSERT INTO copies VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO NOTHING", row)
    })
}

/// An entry can be on the network twice, and the version rests on the copy that lasts longer.
fn prefer_longer_lasting(db: Db, version: Serial, receipt: &Receipt) -> Result<()> {
    let Some(known) = versions::claim(db, version)? else { return Ok(()) };
    let Claim { entry: Entry { label, .. }, .. } = &receipt.claim;
    let kind = Metadata::of(label)?.kind;
    if Metadata::of(&known.entry.label)?.kind != kind
        || versions::sectors(&known) == versions::sectors(&receipt.claim)
    {
        return Ok(());
    }
    if matches!(kind, Kind::File(_) | Kind::Part(_)) {
        note_copies(db, version, &known, receipt)?;
    }
    let term = Term { version, ends: receipt.ends() };
    let sql = "UPDATE versions SET ends = ?4
               WHERE bucket = ?1 AND key = ?2 AND age = ?3 AND ends < ?4";
    let key = (buckets::id(db, &Name::of(label).bucket)?, label.key.as_bytes());
    let lasts_longer = match kind {
        Kind::Tags { .. } | Kind::Lock(_) => tags::extend(db, term)?,
        _ => changes(db, sql, (key.0, key.1, -version.0, term.ends.0))?,
    };
    if !lasts_longer {
        return Ok(());
    }
    let sql = "UPDATE claims SET claim = ?2 WHERE version = ?1";
    run(db, sql, (version.0, encoded(&receipt.claim)))?;
    add_certificates(db, receipt)?;
    burials::shorten(db, key, term)?;
    dues::note_if_undone(db, version)
}

pub(crate) fn add_certificates(db: Db, receipt: &Receipt) -> Result<()> {
    receipt.certificates.iter().try_for_each(|certificate| {
        let id = certificate.statement.id();
        let row = (id.sector.0, id.number, encoded(certificate));
        let sql = "INSERT INTO certificates VALUES (?1, ?2, ?3) ON CONFLICT DO NOTHING";
        if changes(db, sql, row)? { Ok(()) } else { add_if_rival(db, certificate) }
    })
}

/// Keeps a certificate whose name is taken by one for other bytes, since claims may rest on either.
/// Only a segment that a restore under b1aef5fb cut short has been certified twice.
fn add_if_rival(db: Db, certificate: &Certified<Saved>) -> Result<()> {
    let (id, contents) = (certificate.statement.id(), certificate.statement.contents);
    if let Contents::Batch(_) = contents {
        return Ok(());
    }
    let bytes = encoded(certificate);
    let sql = "SELECT certificate FROM certificates
               WHERE sector = ?1 AND number = ?2 AND certificate <> ?3";
    let other: Option<Certified<Saved>> =
        decoded(db, sql, (id.sector.0, id.number, bytes.clone()))?;
    if other.is_none_or(|other| other.statement.contents == contents) {
        return Ok(());
    }
    let sql = "INSERT INTO rival_certificates VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO NOTHING";
    run(db, sql, (id.sector.0, id.number, encoded(&contents), bytes))
}

/// Does what a new entry's kind calls for, and gives its bucket's id if it is a version of a key.
fn record<'a>(
    db: Db,
    new: &'a Recording,
    ids: &mut HashMap<&'a Bucket, i64>,
) -> Result<Option<i64>> {
    let Recording { name: Name { bucket, key }, entry, term, .. } = new;
    let Term { version, ends } = *term;
    if let Some(period) = billing::period_of(entry, new.schedule) {
        billing::count_renewal(db, &bucket.tenant, period, version, entry)?;
    }
    let record_locks = |records: &[(Serial, LockRecord)]| {
        locks::record(db, records, new.schedule)?;
        let listed =
            records.iter().filter(|(_, it)| it.was_listed).map(|(_, it)| (it.file, it.paid));
        doubts::lift(db, listed, new.doubted_before, new.schedule).map(|()| None)
    };
    match &entry.kind {
        Kind::Tags { file, .. } => return tags::record(db, version, *file, ends).map(|()| None),
        Kind::Part(part) => return uploads::record_part(db, version, *part).map(|()| None),
        Kind::Abort(upload) => {
            uploads::record_abort(db, &bucket.tenant, *upload)?;
            // Like a renewal's, the entry is forgotten when it ends.
            return renewals::record(db, version, ends, &[]).map(|()| None);
        }
        Kind::Renewal(files) => {
            renewals::record(db, version, ends, files)?;
            locks::settle(db, files.iter().map(|it| it.version), new.schedule)?;
            let listed = files.iter().map(|it| (it.version, it.paid));
            return doubts::lift(db, listed, new.doubted_before, new.schedule).map(|()| None);
        }
        Kind::LockedRenewal(records) => {
            renewals::record(db, version, ends, &[])?;
            return record_locks(records);
        }
        Kind::Lock(record) => {
            tags::record(db, version, lock_slot(record.file), ends)?;
            return record_locks(&[(version, *record)]);
        }
        Kind::File(_) | Kind::Deletion | Kind::Bucket | Kind::Settings(_) => {}
    }
    if !ids.contains_key(bucket) {
        ids.insert(bucket, buckets::id_or_new(db, bucket, entry.modified_ms)?);
    }
    if key.is_empty() {
        buckets::record(db, ids[bucket], *term, entry)?;
        settings::record(db, bucket, *term, entry)?;
    }
    if let Some(upload) = entry.kind.file().and_then(|file| file.upload) {
        advances::repay(db, &bucket.tenant, entry.charge)?;
        uploads::record_completion(db, upload, version)?;
    }
    Ok(Some(ids[bucket]))
}

/// The newest version decides whether the key is listed, whichever was recorded last. A bucket's own
/// entries are versions of the empty key, so that its deletion hides its making as a file's would.
fn add_versions(db: Db, new: &[(i64, &Recording)]) -> Result<()> {
    let sql = "SELECT column1,
                   (SELECT -age FROM versions WHERE bucket = column2 AND key = column3 ORDER BY age LIMIT 1),
                   (SELECT file FROM locks WHERE file = column1)
               FROM (VALUES {rows}) AS wanted";
    let keys = new.iter().map(|(bucket, it)| (it.term.version.0, *bucket, it.name.key.as_bytes()));
    let before = all_rows(db, sql, keys, |row| Ok((row.get(0)?, (row.get(1)?, row.get(2)?))))?;
    let (before, no_etag) =
        (BTreeMap::<i64, (Option<i64>, Option<i64>)>::from_iter(before), String::new());
    let (mut rows, mut listed, mut rented) = (Vec::new(), Vec::new(), Vec::new());
    let (mut locked, mut hidden) = (Vec::new(), Vec::new());
    for &(bucket, Recording { name, term, entry, .. }) in new {
        let (key, Term { version, ends }) = (name.key.as_bytes(), *term);
        let (size_bytes, etag) = match &entry.kind {
            Kind::File(file) => (file.size_bytes, Some(&file.etag)),
            Kind::Bucket | Kind::Settings(_) => (0, Some(&no_etag)),
            _ => (0, None),
        };
        let checksum = encoded(&versions::checksum_column(entry));
        rows.push((bucket, key, -version.0, entry.modified_ms, size_bytes, etag, ends.0, checksum));
        let (newest, known_lock) = before[&version.0];
        let has_lock =
            known_lock.is_some() || entry.kind.file().is_some_and(|it| it.lock != Lock::default());
        if entry.kind.file().is_some_and(|it| it.lock.awaits_default()) {
            late_locks::note(db, version)?;
        }
        locked.extend(has_lock.then_some(((bucket, key), version, entry)));
        match newest.map(Serial) {
            Some(newer) if newer > version => {
                burials::note(db, (bucket, key), newer, Window(0))?;
                continue;
            }
            Some(older) => {
                burials::note(db, (bucket, key), version, ends)?;
                dues::stop(db, older)?;
                hidden.push(older);
            }
            None => {}
        }
        let rent = entry.rent.filter(|_| !has_lock);
        rented.extend(rent.map(|rent| Standing::listed(bucket, *term, rent)));
        match entry.kind {
            Kind::File(_) => listed.push((bucket, key, -version.0)),
            _ => run(db, "DELETE FROM objects WHERE bucket = ?1 AND key = ?2", (bucket, key))?,
        }
    }
    run_rows(db, "INSERT INTO versions VALUES {rows}", rows)?;
    let sql = "INSERT INTO objects VALUES {rows} ON CONFLICT (bucket, key) DO UPDATE SET age = excluded.age";
    run_rows(db, sql, listed)?;
    classes::enter(db, &rented)?;
    locks::add_files(db, &locked)?;
    let changed = locked.iter().map(|(_, version, _)| *version).chain(hidden);
    locks::settle(db, changed, new.first().and_then(|(_, it)| it.schedule))
}
