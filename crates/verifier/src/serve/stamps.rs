//! The highest stamp of each run of a gateway, from which it learns that it was put back.
//!
//! A verifier that forgot them would vouch for a gateway's past. So they are kept in `secrets_dir`,
//! each in a record that is overwritten in place before the reply. The file is synced in the
//! background, because every request to a gateway waits for that reply. A power cut can therefore
//! set it back by `SYNC_INTERVAL`.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use daemon::{FileError, Jobs, blocking, lock};
use protocol::calls::history::Stamp;
use protocol::{NetworkKey, PublicKey, Signed};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

const FILE: &str = "stamps";
/// A key, three numbers and a signature fit, and no record spans two disk sectors.
const RECORD_BYTES: usize = 128;
const MAX_RECORDS: usize = 4096;
/// Of one caller with a stake, or of all strangers together. It is more than one key has gateways.
const MAX_RUNS: usize = 64;
const SYNC_INTERVAL: Duration = Duration::from_millis(500);
/// Gateways must go on reading while our disk hangs or fails.
const WRITE_PATIENCE: Duration = Duration::from_millis(250);

pub(crate) struct Stamps {
    file: File,
    table: Mutex<Table>,
    changed: Notify,
    /// The file has every stamp up to this showing.
    written: watch::Sender<u64>,
    is_unsynced: AtomicBool,
}

#[derive(Default)]
struct Table {
    /// In the order of the file.
    records: Vec<Option<Record>>,
    unwritten: BTreeSet<usize>,
    showings: u64,
}

struct Record {
    stamp: Signed<Stamp>,
    /// Whose allowance it counts against, unless it is the strangers'.
    owner: Option<PublicKey>,
    last_showing: u64,
}

impl Stamps {
    /// Reads the file, or creates it. A damaged record fails its signature, and is left out.
    pub(crate) fn open(secrets_dir: &Path, network: &NetworkKey) -> Result<Arc<Self>, FileError> {
        let (path, mut bytes) = (secrets_dir.join(FILE), Vec::new());
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).mode(0o600).open(&path);
        let file = file.and_then(|mut file| file.read_to_end(&mut bytes).map(|_| file));
        let record = |bytes| {
            let stamp: Signed<Stamp> = codec::decode_prefix(bytes).ok()?;
            let owner = Some(stamp.author);
            stamp.is_genuine(network).then_some(Record { stamp, owner, last_showing: 0 })
        };
        let records = bytes.chunks(RECORD_BYTES).take(MAX_RECORDS).map(record).collect();
        Ok(Arc::new(Self {
            file: file.map_err(|error| FileError::new(&path, error))?,
            table: Mutex::new(Table { records, ..Table::default() }),
            changed: Notify::new(),
            written: watch::Sender::default(),
            is_unsynced: AtomicBool::new(false),
        }))
    }

    pub(super) fn start(self: &Arc<Self>, jobs: &mut Jobs) {
        let (to_write, to_sync) = (self.clone(), self.clone());
        jobs.repeat("stamps", Duration::ZERO, move || to_write.clone().write_changes());
        jobs.repeat("stamps_sync", SYNC_INTERVAL, move || to_sync.clone().sync());
    }

    /// Gives the first stamp that was shown of this run's highest count.
    pub(super) async fn keep_highest(&self, shown: Signed<Stamp>, is_known: bool) -> Signed<Stamp> {
        let (highest, showing) = lock(&self.table).keep_highest(shown, is_known);
        self.changed.notify_one();
        _ = timeout(WRITE_PATIENCE, self.written.subscribe().wait_for(|it| *it >= showing)).await;
        highest
    }

    async fn write_changes(self: Arc<Self>) -> io::Result<()> {
        self.changed.notified().await;
        blocking(move || {
            let mut table = lock(&self.table);
            let (places, showing) = (std::mem::take(&mut table.unwritten), table.showings);
            let encode = |place: usize| {
                let mut bytes = codec::encode(&table.records[place].as_ref()?.stamp);
                bytes.resize(RECORD_BYTES, 0);
                Some(((place * RECORD_BYTES) as u64, bytes))
            };
            let changes = Vec::from_iter(places.iter().copied().filter_map(encode));
            drop(table);
            // A full disk that refuses a new record still takes the others.
            let outcomes =
                Vec::from_iter(changes.iter().map(|(at, it)| self.file.write_all_at(it, *at)));
            let outcome: io::Result<()> = outcomes.into_iter().collect();
            if outcome.is_err() {
                lock(&self.table).unwritten.extend(places);
            }
            self.is_unsynced.fetch_or(!changes.is_empty(), Ordering::SeqCst);
            self.written.send_replace(showing);
            outcome
        })
        .await
    }

    async fn sync(self: Arc<Self>) -> io::Result<()> {
        if !self.is_unsynced.swap(false, Ordering::SeqCst) {
            return Ok(());
        }
        blocking(move || self.file.sync_data()).await
    }
}

impl Table {
    fn keep_highest(&mut self, shown: Signed<Stamp>, is_known: bool) -> (Signed<Stamp>, u64) {
        self.showings += 1;
        let owner = is_known.then_some(shown.author);
        let run_of = |it: &Signed<Stamp>| (it.author, it.statement.run);
        let known = self.held().find(|(_, it)| run_of(&it.stamp) == run_of(&shown));
        let (place, stamp, owner) = match known {
            Some((place, it)) if it.stamp.statement.count >= shown.statement.count => {
                (place, it.stamp.clone(), owner.or(it.owner))
            }
            known => {
                let owner = owner.or(known.and_then(|(_, it)| it.owner));
                let place = known.map(|(place, _)| place).unwrap_or_else(|| self.room_for(owner));
                self.unwritten.insert(place);
                (place, shown, owner)
            }
        };
        if place == self.records.len() {
            self.records.push(None);
        }
        let record = Record { stamp: stamp.clone(), owner, last_showing: self.showings };
        self.records[place] = Some(record);
        (stamp, self.showings)
    }

    /// Where there is no room, the run that was heard from longest ago gives way.
    fn room_for(&self, owner: Option<PublicKey>) -> usize {
        let own = || self.held().filter(|(_, it)| it.owner == owner);
        let age = |(_, it): &(usize, &Record)| (it.last_showing, it.stamp.statement.run);
        let free = self.records.iter().position(Option::is_none).unwrap_or(self.records.len());
        let oldest = match own().count() {
            MAX_RUNS.. => own().min_by_key(age),
            _ if free == MAX_RECORDS => self.held().min_by_key(age),
            _ => None,
        };
        oldest.map_or(free, |(place, _)| place)
    }

    fn held(&self) -> impl Iterator<Item = (usize, &Record)> {
        self.records.iter().enumerate().filter_map(|(place, it)| Some((place, it.as_ref()?)))
    }
}

#[cfg(test)]
mod tests {
    use protocol::SecretKey;

    use super::*;

    #[tokio::test]
    async fn stamps_outlast_a_restart_a_damaged_neighbour_and_a_flood_of_strangers() {
        let (folder, network) = (tempfile::tempdir().unwrap(), NetworkKey([0; 96]));
        let show = async |stamps: &Arc<Stamps>, (seed, run), count, is_known| {
            let stamp = Stamp { run, count, nonce: u64::MAX };
            let shown = Signed::new(stamp, &network, &SecretKey::from_seed([seed; 32]));
            let written = stamps.clone().write_changes();
            tokio::join!(stamps.keep_highest(shown, is_known), written).0.statement.count
        };
        let (gateway, neighbour) = ((1, u64::MAX), (2, 1));
        let stamps = Stamps::open(folder.path(), &network).unwrap();
        show(&stamps, neighbour, 7, true).await;
        show(&stamps, gateway, u64::MAX, true).await;
        for run in 0..4 * MAX_RUNS as u64 {
            show(&stamps, (3, run), 1, false).await;
        }
        assert_eq!(stamps.file.metadata().unwrap().len(), ((2 + MAX_RUNS) * RECORD_BYTES) as u64);
        stamps.file.write_all_at(&[99], 33).unwrap();

        // A verifier that has just started knows nobody's stake.
        let stamps = Stamps::open(folder.path(), &network).unwrap();
        assert_eq!(show(&stamps, gateway, 1, false).await, u64::MAX);
        assert_eq!(show(&stamps, neighbour, 1, false).await, 1);
    }
}
