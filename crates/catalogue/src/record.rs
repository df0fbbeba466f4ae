//! Taking in a receipt.

use std::sync::Arc;

use daemon::lock;
use metadata::names::{Name, Serial};
use metadata::schedule::Schedule;
use metadata::{Kind, Metadata};
use protocol::{Certified, Claim, Contents, Entry, Receipt, Saved, Window};

use super::sql::{Db, changes, decoded, encoded, run};
use super::versions::{self, Key, Term};
use super::{
    Catalogue, Result, advances, billing, buckets, burials, dues, intents, leeway, renewals,
    settings, tags, uploads,
};

impl Catalogue {
    /// Durably takes in all that follows from a receipt: the version, the charge, and the end of
    /// its multipart upload.
    pub async fn record(&self, receipt: Arc<Receipt>) -> Result<()> {
        let (witness, schedule) = (self.witness.clone(), self.schedule.get().copied());
        let (oldest_news, is_doubting) = (self.oldest_news.clone(), self.is_doubting());
        let write = move |db: Db| {
            let version = Serial(receipt.claim.entry.label.version.cast_signed());
            intents::remove(db, version)?;
            let sql = "INSERT INTO claims VALUES (?1, ?2) ON CONFLICT DO NOTHING";
            if changes(db, sql, (version.0, encoded(&receipt.claim)))? {
                record(db, version, &receipt, schedule)?;
                if is_doubting {
                    leeway::keep_in_doubt(db, &receipt.claim.entry.label)?;
                }
                let mut oldest = lock(&oldest_news);
                *oldest = Some(oldest.map_or(version, |oldest| oldest.min(version)));
                witness.get().map(|witness| witness.saw(version)).transpose()?;
                return Ok(());
            }
            prefer_longer_lasting(db, version, &receipt)
        };
        self.db.write(write).await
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

/// An entry can be on the network twice. The copy that lasts longer is the one that has been
/// renewed, or else was saved later, so it is the one that the lab's receipt names.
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
        add_certificates(db, receipt)?;
        for copy in [&known, &receipt.claim] {
            let sectors = blake3::hash(&codec::encode(&versions::sectors(copy)));
            let row = (version.0, copy.record.place.sector.0, sectors.as_slice(), encoded(copy));
            run(db, "INSERT INTO copies VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO NOTHING", row)?;
        }
    }
    let term = Term { version, ends: receipt.ends() };
    let sql = "UPDATE versions SET ends = ?4
               WHERE bucket = ?1 AND key = ?2 AND age = ?3 AND ends < ?4";
    let key = (buckets::id(db, &Name::of(label).bucket)?, label.key.as_bytes());
    let lasts_longer = match kind {
        Kind::Tags { .. } => tags::extend(db, term)?,
        _ => changes(db, sql, (key.0, key.1, -version.0, term.ends.0))?,
    };
    if !lasts_longer {
        return Ok(());
    }
    let sql = "UPDATE claims SET claim = ?2 WHERE version = ?1";
    run(db, sql, (version.0, encoded(&receipt.claim)))?;
    add_certificates(db, receipt)?;
    burials::shorten(db, key, term)?;
    dues::set_end(db, term)?;
    dues::note_if_undone(db, version, Window(0))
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

fn record(db: Db, version: Serial, receipt: &Receipt, schedule: Option<Schedule>) -> Result<()> {
    let label = &receipt.claim.entry.label;
    let entry = Metadata::of(label)?;
    add_certificates(db, receipt)?;
    billing::charge(db, &label.tenant, version, &entry)?;
    if let Kind::Tags { file, .. } = entry.kind {
        return tags::record(db, version, file, receipt.ends());
    }
    if let Kind::Part(part) = entry.kind {
        return uploads::record_part(db, version, part);
    }
    if let Kind::Abort(upload) = entry.kind {
        uploads::record_abort(db, &label.tenant, upload)?;
        // Like a renewal's, the entry is forgotten when it ends.
        return renewals::record(db, version, receipt.ends(), &[]);
    }
    if let Kind::Renewal(files) = &entry.kind {
        let paid = files.iter().map(|file| file.paid).max().unwrap_or_default();
        let period = schedule.map_or(paid, |schedule| schedule.period_of(paid));
        billing::count_renewal(db, &label.tenant, period, version, &entry)?;
        return renewals::record(db, version, receipt.ends(), files);
    }
    let id = buckets::id_or_new(db, &Name::of(label).bucket, entry.modified_ms)?;
    let term = Term { version, ends: receipt.ends() };
    if label.key.is_empty() {
        buckets::record(db, id, term, &entry)?;
        settings::record(db, &Name::of(label).bucket, term, &entry)?;
    }
    add_version(db, (id, label.key.as_bytes()), term, &entry)?;
    let Some(upload) = entry.kind.file().and_then(|file| file.upload) else { return Ok(()) };
    advances::repay(db, &label.tenant, entry.charge)?;
    uploads::record_completion(db, upload, version)
}

/// The newest version decides whether the key is listed, whichever was recorded last. A bucket's own
/// entries are versions of the empty key, so that its deletion hides its making as a file's would.
fn add_version(db: Db, name: Key, term: Term, entry: &Metadata) -> Result<()> {
    let ((bucket, key), Term { version, ends }) = (name, term);
    let (size_bytes, etag) = match &entry.kind {
        Kind::File(file) => (file.size_bytes, Some(&file.etag)),
        Kind::Bucket | Kind::Settings(_) => (0, Some(&String::new())),
        Kind::Deletion | Kind::Tags { .. } | Kind::Renewal(_) | Kind::Part(_) | Kind::Abort(_) => {
            (0, None)
        }
    };
    let before = versions::newest(db, name)?;
    let row = (bucket, key, -version.0, entry.modified_ms, size_bytes, etag, ends.0);
    run(db, "INSERT INTO versions VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7)", row)?;
    match before {
        Some((newer, _)) if newer > version => return burials::note(db, name, newer, Window(0)),
        Some((older, _)) => {
            burials::note(db, name, version, ends)?;
            dues::stop(db, older)?;
        }
        None => {}
    }
    entry.rent.map(|rent| dues::start(db, bucket, term, rent)).transpose()?;
    let list = "INSERT INTO objects VALUES (?1, ?2, ?3)
                ON CONFLICT (bucket, key) DO UPDATE SET age = ?3";
    match entry.kind {
        Kind::File(_) => run(db, list, (bucket, key, -version.0)),
        _ => run(db, "DELETE FROM objects WHERE bucket = ?1 AND key = ?2", name),
    }
}
