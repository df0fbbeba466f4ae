//! A node's or a gateway's part in witnessing the ledger's log.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use daemon::{blocking, lock};
use futures::future::BoxFuture;
use net::Cookies;
use protocol::calls::verifier::ReadClock;
use protocol::calls::witness::{LogMark, Marks};
use protocol::{Committee, NetworkKey, PublicKey, Signed};
use tokio::time::{sleep, timeout};

use crate::Network;

const FILE_NAME: &str = "log-mark.json";
/// Each mark is a line of JSON that fills a disk sector, which is written whole or not at all.
const LINE_BYTES: usize = 512;
/// Marks are synced once a slot, and no more often than this unless an acknowledgement waits.
const MIN_INTERVAL: Duration = Duration::from_secs(1);
/// Of one verifier's marks, so many fit in a cookie.
const MAX_SHOWN: usize = 4;
const MAX_REPLACED: usize = 64;

type Mark = Signed<LogMark>;
type Share = Box<dyn Fn(Marks, Marks) -> BoxFuture<'static, Option<Marks>> + Send + Sync>;

/// Keeps the latest mark of each verifier, and shows it to that verifier with every call.
pub struct LogWitness {
    file: PathBuf,
    held: Mutex<Held>,
    /// The [`Held::version`] that is on disk.
    synced: Arc<tokio::sync::Mutex<u64>>,
    share: OnceLock<Share>,
}

#[derive(Clone, Default)]
struct Held {
    marks: Marks,
    /// Marks of earlier runs, which a later run has found on its log.
    replaced: Marks,
    version: u64,
}

impl LogWitness {
    /// Loads the genuine marks in a role's data folder.
    pub fn open(data_dir: &Path, network: &NetworkKey) -> Self {
        let file = data_dir.join(FILE_NAME);
        let lines = std::fs::read(&file).unwrap_or_default();
        let marks = lines.chunks(LINE_BYTES).flat_map(serde_json::from_slice::<Mark>);
        let marks = Marks(marks.filter(|mark| mark.is_genuine(network)).collect());
        let held = Held { marks, ..Held::default() }.into();
        Self { file, held, synced: Arc::default(), share: OnceLock::new() }
    }

    /// Pools our marks with those of the gateways that may take over from us. `share` adds the first
    /// marks to their common store, removes the second, and returns the result, or `None` if it fails.
    pub fn share_through(
        &self,
        share: impl Fn(Marks, Marks) -> BoxFuture<'static, Option<Marks>> + Send + Sync + 'static,
    ) {
        self.share.get_or_init(|| Box::new(share));
    }

    /// The highest mark of this verifier.
    pub fn mark_of(&self, verifier: PublicKey) -> Option<Mark> {
        lock(&self.held).marks.of(verifier).max_by_key(|mark| mark.statement.height).cloned()
    }

    /// Takes a mark from another witness, unless it is forged or we hold a later one.
    pub(crate) fn adopt(&self, mark: Mark, network: &NetworkKey) {
        let is_covered = lock(&self.held).marks.covers(&mark);
        if is_covered || !mark.is_genuine(network) {
            return;
        }
        let Held { marks, replaced, version } = &mut *lock(&self.held);
        let LogMark { run, height, .. } = mark.statement;
        let others = Vec::from_iter(marks.of(mark.author).filter(|it| it.statement.run != run));
        if others.len() < MAX_SHOWN
            && others.iter().all(|it| it.statement.height <= height)
            && !replaced.covers(&mark)
        {
            *version += u64::from(marks.add(mark));
        }
    }

    /// Makes a call with the verifier's marks as its cookie, and keeps the mark that comes back.
    pub(crate) async fn witness<T, F: Future<Output = Result<T, net::Error>>>(
        &self,
        verifier: PublicKey,
        call: impl FnOnce(Arc<Cookies>) -> F,
    ) -> Result<T, net::Error> {
        let shown = Marks(lock(&self.held).marks.of(verifier).take(MAX_SHOWN).cloned().collect());
        let cookies = Arc::new(Cookies { sent: codec::encode(&shown), received: <_>::default() });
        let reply = call(cookies.clone()).await?;
        // The signature needs no check, since a verifier that spoils it only goes unwitnessed.
        let given = cookies.received.get().and_then(|cookie| codec::decode::<Mark>(cookie).ok());
        let given = given.filter(|mark| mark.author == verifier);
        match given.is_none_or(|given| self.exchange(&shown, given)) {
            true => Ok(reply),
            false => Err(net::Error::Interrupted("the verifier restarted meanwhile".into())),
        }
    }

    /// Puts `given` in the place of the marks that were shown, and says whether it is known to lie on one
    /// log with all that we hold. It is not if we got a mark of another run during the call.
    fn exchange(&self, shown: &Marks, given: Mark) -> bool {
        let Held { marks, replaced, version } = &mut *lock(&self.held);
        let LogMark { run, height, .. } = given.statement;
        let is_level = marks.of(given.author).all(|it| it.statement.run == run || shown.covers(it));
        let is_replaced = |it: &mut Mark| {
            it.statement.run != run && it.statement.height <= height && shown.covers(it)
        };
        let earlier: Vec<_> = marks.0.extract_if(.., is_replaced).collect();
        // A liar who names a new run in each reply must not make us hold more.
        if !earlier.is_empty() || marks.of(given.author).all(|it| it.statement.run == run) {
            *version += u64::from(marks.add(given));
        }
        replaced.0.splice(..0, earlier);
        replaced.0.truncate(MAX_REPLACED);
        is_level
    }

    /// Pools our marks, and says how many verifiers have yet to be shown one that others hold.
    pub(crate) async fn share(&self) -> Option<usize> {
        let Some(share) = self.share.get() else { return Some(0) };
        let Held { marks: ours, replaced, .. } = lock(&self.held).clone();
        let mut news = share(ours.clone(), replaced).await?.0;
        news.retain(|it| ours.of(it.author).all(|ours| ours.statement.run != it.statement.run));
        let mut unshown: HashSet<_> = news.iter().map(|mark| mark.author).collect();
        unshown.extend(ours.0.iter().map(|it| it.author).filter(|&it| ours.of(it).count() > 1));
        let Held { marks, replaced, .. } = &mut *lock(&self.held);
        news.into_iter().filter(|it| !replaced.covers(it)).for_each(|it| _ = marks.add(it));
        Some(unshown.len())
    }

    /// Syncs the marks of all replies so far, and says whether it could. Concurrent calls share a sync.
    pub(crate) fn sync(&self) -> impl Future<Output = bool> {
        let wanted = lock(&self.held).version;
        self.sync_through(wanted)
    }

    async fn sync_through(&self, wanted: u64) -> bool {
        let mut synced = self.synced.clone().lock_owned().await;
        if *synced >= wanted {
            return true;
        }
        let (file, Held { marks, version, .. }) = (self.file.clone(), lock(&self.held).clone());
        let written =
            blocking(move || overwrite(&file, &marks.0).map(|()| *synced = version)).await;
        let warn = |error: &_| tracing::warn!(%error, file = ?self.file, "cannot keep the marks");
        written.inspect_err(warn).is_ok()
    }

    /// Keeps the marks on disk up to date, and never returns. Other calls are dropped once enough
    /// verifiers have answered, so this calls each in turn, however slow it is.
    pub async fn follow(self: Arc<Self>, network: Network) {
        let interval = network.genesis().profile.slot().max(MIN_INTERVAL);
        for turn in usize::from(rand::random::<u8>()).. {
            let committee = network.committee().borrow().clone();
            self.forget_all_but(&committee);
            let peer = &committee.verifiers[turn % committee.verifiers.len()].peer;
            let call = timeout(interval, network.call_verifier(peer, &ReadClock));
            _ = tokio::join!(call, timeout(interval, self.share()), sleep(interval));
            self.sync().await;
        }
    }

    fn forget_all_but(&self, committee: &Committee) {
        let Held { marks, replaced, .. } = &mut *lock(&self.held);
        replaced.0.extend(marks.0.extract_if(.., |mark| committee.seat_of(&mark.author).is_none()));
    }
}

/// Replacing the file would make the file system commit its journal, on a disk that has proofs to read.
fn overwrite(path: &Path, marks: &[Mark]) -> io::Result<()> {
    let mut lines = Vec::new();
    for mark in marks {
        writeln!(lines, "{:1$}", serde_json::to_string(mark)?, LINE_BYTES - 1)?;
    }
    if !path.metadata().is_ok_and(|file| file.len() == lines.len() as u64) {
        return daemon::write_atomically(path, &lines);
    }
    let in_place = File::options().write(true).open(path).and_then(|mut file| {
        file.write_all(&lines)?;
        file.sync_data()
    });
    // Every receipt waits for this, so one bad block must not fail it for good.
    in_place.or_else(|_| daemon::write_atomically(path, &lines))
}

#[cfg(test)]
mod tests {
    use protocol::SecretKey;

    use super::*;

    const NETWORK: NetworkKey = NetworkKey([0; 96]);

    fn mark(verifier: u8, run: u64, height: u64) -> Mark {
        let key = SecretKey::from_seed([verifier; 32]);
        Signed::new(
            LogMark { height, block: [255; 32], run, journal: run, writes: height },
            &NETWORK,
            &key,
        )
    }

    #[test]
    fn a_restarted_verifier_replaces_only_the_mark_that_it_was_shown() {
        let dir = tempfile::tempdir().unwrap();
        let witness = LogWitness::open(dir.path(), &NETWORK);
        let (older, latest, restarted) = (mark(0, 1, 10), mark(0, 1, 12), mark(0, 2, 20));
        assert!(witness.exchange(&Marks::default(), latest.clone()));
        assert!(witness.exchange(&Marks::default(), older.clone()));
        assert!(!witness.exchange(&Marks(vec![older]), restarted.clone()));
        assert_eq!(witness.mark_of(latest.author).as_ref(), Some(&latest));
        assert!(witness.exchange(&Marks(vec![latest.clone()]), restarted.clone()));
        assert_eq!(witness.mark_of(latest.author), Some(restarted));
    }

    #[tokio::test]
    async fn damage_to_one_mark_on_disk_spares_the_others() {
        let dir = tempfile::tempdir().unwrap();
        let witness = LogWitness::open(dir.path(), &NETWORK);
        let marks = [0, 1].map(|verifier| mark(verifier, u64::MAX, u64::MAX));
        assert!(marks.iter().all(|mark| witness.exchange(&Marks::default(), mark.clone())));
        witness.sync().await;
        File::options().write(true).open(&witness.file).unwrap().write_all(b"rot").unwrap();
        let reopened = LogWitness::open(dir.path(), &NETWORK);
        assert_eq!(reopened.mark_of(marks[0].author), None);
        assert_eq!(reopened.mark_of(marks[1].author).as_ref(), Some(&marks[1]));
    }
}
