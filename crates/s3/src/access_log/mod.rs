//! The access log: who wrote, deleted and read what, as one line of JSON for each request.
//!
//! It is kept in files and not in the catalogue, so that a read never waits for the catalogue's
//! writer, and a rebuild loses nothing. Each gateway appends to files of its own, named
//! `{signed,anonymous}/TENANT/START-SIGNER-RANDOM.jsonl`, and any gateway reads them all.
//! SIGNER is a hash of the access key's id, so that each key's lines can be pruned on their own.
//!
//! A line is in its file before the request is answered, and is synced within about a second.

mod queue;
mod retention;

use std::collections::HashMap;
use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;
use daemon::lock;
use futures::{Stream, StreamExt, stream};
use jiff::Timestamp;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use protocol::UnixTime;
pub use tenants::AccessRecord;
use tokio::time::Instant;

use self::queue::Queue;

const DEFAULT_MAX_BYTES: u64 = 4 << 30;
/// A file takes no more lines once it is this old, or this large.
const FILE_SPAN_S: i64 = 3600;
const FILE_BYTES: u64 = 4 << 20;

/// Anonymous requests have files, room and a queue of their own, so that a flood of them can neither
/// delay nor push out the lines of signed ones.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Class {
    Signed,
    Anonymous,
}

/// The tenants' logs of requests.
pub struct AccessLog {
    folder: PathBuf,
    max_bytes: u64,
    files: Mutex<Files>,
    queue: Queue,
    wait_seconds: Histogram,
    lost: Counter,
}

#[derive(Default)]
struct Files {
    open: HashMap<Author, OpenFile>,
    unsynced: Vec<Arc<File>>,
    /// How much we have added since we last made room, if we have done that yet.
    added_bytes: Option<u64>,
    /// The verifiers' time, when we were last told it.
    verifiers_s: i64,
}

impl Files {
    /// A file that was dated by a clock that is behind would soon be deleted as old.
    fn now_s(&self) -> i64 {
        Timestamp::now().as_second().max(self.verifiers_s)
    }
}

/// Whose lines share a file.
#[derive(PartialEq, Eq, Hash)]
struct Author {
    class: Class,
    tenant: String,
    signer: String,
}

struct OpenFile {
    path: PathBuf,
    /// It is closed once it is synced. Labs make keys, and could otherwise use up our descriptors.
    file: Weak<File>,
    start_s: i64,
    size_bytes: u64,
    /// Whether a write failed, and may have left half a line.
    is_torn: bool,
}

impl AccessLog {
    /// The logs in `folder` may take `max_bytes` together, if not the default.
    pub fn new(folder: PathBuf, max_bytes: Option<u64>, registry: &mut Registry) -> Arc<Self> {
        let help = "Lines of the access log whose disk failed or hung";
        Arc::new(Self {
            folder,
            max_bytes: max_bytes.unwrap_or(DEFAULT_MAX_BYTES),
            files: Mutex::default(),
            queue: Queue::default(),
            wait_seconds: daemon::registered(
                registry,
                "access_log_wait_seconds",
                "How long requests wait for their lines of the access log",
                Histogram::new(exponential_buckets(1e-4, 4., 10)),
            ),
            lost: daemon::registered(registry, "access_log_lost_lines", help, Counter::default()),
        })
    }

    /// Adds the lines of one request.
    pub(crate) async fn append(self: &Arc<Self>, tenant: &str, records: &[AccessRecord]) {
        let Some(first) = records.first() else { return };
        let class = if first.key_id.is_some() { Class::Signed } else { Class::Anonymous };
        let key_hash = blake3::hash(first.key_id.as_deref().unwrap_or_default().as_bytes());
        let signer = key_hash.to_hex()[..16].to_owned();
        let (author, began) = (Author { class, tenant: tenant.into(), signer }, Instant::now());
        let append = async {
            let mut lines = Vec::new();
            for record in records {
                serde_json::to_writer(&mut lines, record)?;
                lines.push(b'\n');
            }
            self.write_in_turn(author, lines).await
        };
        let outcome = append.await;
        self.wait_seconds.observe(began.elapsed().as_secs_f64());
        if let Err(error) = outcome
            && self.lost.inc_by(records.len() as u64) == 0
        {
            let folder = self.folder.display();
            tracing::error!(%error, %folder, "cannot write the access log; serving without it");
        }
    }

    /// A tenant's lines from a time on, file by file, so only roughly in order.
    pub(crate) async fn read(
        &self,
        tenant: &str,
        since: Timestamp,
    ) -> io::Result<impl Stream<Item = io::Result<Bytes>> + Send + use<>> {
        let folders = [Class::Signed, Class::Anonymous].map(|it| self.folder_of(it).join(tenant));
        let list = move || {
            let mut files = retention::files_in(&folders[0])?;
            files.extend(retention::files_in(&folders[1])?);
            files.retain(|file| file.start_s + FILE_SPAN_S >= since.as_second());
            files.sort();
            io::Result::Ok(files)
        };
        let files = stream::iter(daemon::blocking(list).await?);
        Ok(files.then(move |file| daemon::blocking(move || lines_since(&file.path, since))))
    }

    /// Syncs what has been written, and makes room when enough has been added.
    pub async fn maintain(self: Arc<Self>) -> io::Result<()> {
        daemon::blocking(move || {
            let mut files = lock(&self.files);
            let now_s = files.now_s();
            files.open.retain(|_, file| file.has_room(now_s));
            let unsynced = std::mem::take(&mut files.unsynced);
            let is_due = files.added_bytes.is_none_or(|added| added > self.max_bytes / 16);
            if is_due {
                files.added_bytes = Some(0);
            }
            drop(files);
            if is_due {
                // Nothing is old at the start of time.
                self.prune(0)?;
            }
            unsynced.iter().try_for_each(|file| file.sync_data())
        })
        .await
    }

    /// Deletes the files that are too old both by our clock and by the verifiers'.
    pub async fn expire(self: Arc<Self>, verifiers_time: UnixTime) -> io::Result<()> {
        daemon::blocking(move || {
            let verifiers_s = (verifiers_time.0 / 1000).cast_signed();
            lock(&self.files).verifiers_s = verifiers_s;
            self.prune(verifiers_s.min(Timestamp::now().as_second()))
        })
        .await
    }

    fn prune(&self, now_s: i64) -> io::Result<()> {
        let quarter = self.max_bytes / 4;
        retention::prune(&self.folder_of(Class::Signed), 3 * quarter, now_s)?;
        retention::prune(&self.folder_of(Class::Anonymous), quarter, now_s)
    }

    fn write(&self, author: Author, lines: &[u8]) -> io::Result<()> {
        let mut files = lock(&self.files);
        let now_s = files.now_s();
        let Files { open, unsynced, added_bytes, .. } = &mut *files;
        let last = open.remove(&author).filter(|file| file.has_room(now_s));
        let (mut current, file) = match last.and_then(OpenFile::resume) {
            Some(resumed) => resumed,
            None => {
                let folder = self.folder_of(author.class).join(&author.tenant);
                let file = OpenFile::create(&folder, now_s, &author.signer)?;
                unsynced.push(Arc::new(File::open(folder)?));
                file
            }
        };
        let outcome = current.append(&file, lines);
        if !unsynced.iter().any(|other| Arc::ptr_eq(other, &file)) {
            unsynced.push(file);
        }
        *added_bytes = added_bytes.map(|added| added + lines.len() as u64);
        open.insert(author, current);
        outcome
    }

    fn folder_of(&self, class: Class) -> PathBuf {
        self.folder.join(match class {
            Class::Signed => "signed",
            Class::Anonymous => "anonymous",
        })
    }
}

impl OpenFile {
    fn create(folder: &Path, start_s: i64, signer: &str) -> io::Result<(Self, Arc<File>)> {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let path = folder.join(format!("{start_s}-{signer}-{:016x}.jsonl", rand::random::<u64>()));
        let file = Arc::new(File::options().append(true).create_new(true).mode(0o600).open(&path)?);
        Ok((
            Self { path, file: Arc::downgrade(&file), start_s, size_bytes: 0, is_torn: false },
            file,
        ))
    }

    /// Any gateway may have pruned it.
    fn resume(self) -> Option<(Self, Arc<File>)> {
        let reopen = || File::options().append(true).open(&self.path).ok().map(Arc::new);
        let file = self.file.upgrade().or_else(reopen)?;
        (file.metadata().ok()?.nlink() > 0)
            .then(|| (Self { file: Arc::downgrade(&file), ..self }, file))
    }

    fn has_room(&self, now_s: i64) -> bool {
        now_s < self.start_s + FILE_SPAN_S && self.size_bytes < FILE_BYTES
    }

    fn append(&mut self, mut file: &File, lines: &[u8]) -> io::Result<()> {
        if std::mem::replace(&mut self.is_torn, true) {
            file.write_all(b"\n")?;
        }
        file.write_all(lines)?;
        self.is_torn = false;
        self.size_bytes += lines.len() as u64;
        Ok(())
    }
}

/// Leaves out a line that was torn, or is still being written, and a file that was just pruned.
fn lines_since(path: &Path, since: Timestamp) -> io::Result<Bytes> {
    let text = retention::unless_absent(std::fs::read(path))?.unwrap_or_default();
    let is_wanted = |line: &&[u8]| {
        line.ends_with(b"\n")
            && serde_json::from_slice(line).is_ok_and(|it: AccessRecord| it.time >= since)
    };
    Ok(text.split_inclusive(|&byte| byte == b'\n').filter(is_wanted).flatten().copied().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_file_is_deleted_as_old_only_when_both_clocks_say_so() {
        const YEAR_S: i64 = 366 * 24 * 3600;
        let folder = tempfile::tempdir().unwrap();
        let log = AccessLog::new(folder.path().into(), None, &mut Registry::default());
        let (lab, now_s) = (folder.path().join("signed/lab"), Timestamp::now().as_second());
        for start_s in [now_s - 2 * YEAR_S, now_s] {
            OpenFile::create(&lab, start_s, "key").unwrap();
        }
        for (verifiers_s, left) in [(now_s - 2 * YEAR_S, 2), (now_s + 2 * YEAR_S, 1)] {
            log.clone().maintain().await.unwrap();
            log.clone().expire(UnixTime(verifiers_s.cast_unsigned() * 1000)).await.unwrap();
            assert_eq!(retention::files_in(&lab).unwrap().len(), left);
        }
    }

    #[tokio::test]
    async fn an_idle_key_holds_no_file_open_and_goes_on_in_the_same_one() {
        let folder = tempfile::tempdir().unwrap();
        let log = AccessLog::new(folder.path().into(), None, &mut Registry::default());
        for _ in 0..2 {
            let author =
                Author { class: Class::Signed, tenant: "lab".into(), signer: "key".into() };
            log.write(author, b"line\n").unwrap();
            log.clone().maintain().await.unwrap();
            let held = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
            let mut held = held.filter_map(|it| it.path().read_link().ok());
            assert_eq!(held.find(|path| path.starts_with(folder.path())), None);
        }
        let files = retention::files_in(&folder.path().join("signed/lab")).unwrap();
        let texts = Vec::from_iter(files.iter().map(|it| std::fs::read(&it.path).unwrap()));
        assert_eq!(texts, [b"line\nline\n"]);
    }
}
