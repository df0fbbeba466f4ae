//! The folder that describes each unfinished upload, so that its parts outlive the catalogue.
//!
//! A note is written after the catalogue has taken the change, and before the client hears of it.
//! Each is a file of its own, so gateways that share the folder need no lock.

use std::path::{Path, PathBuf};
use std::{fs, io};

use catalogue::{Catalogue, Spooled, UploadNote};
use futures::{StreamExt, TryStreamExt, stream};
use metadata::names::Serial;

use crate::failure::CatchUpError;

const RESTORED_AT_ONCE: usize = 32;

pub(crate) struct UploadNotes {
    folder: PathBuf,
}

impl UploadNotes {
    pub(crate) fn under(shared_dir: &Path) -> Self {
        Self { folder: shared_dir.join("uploads") }
    }

    /// Durably writes those that are missing. The change is made by now, so it is too late to refuse
    /// it, and what fails is left to the next sweep.
    pub(crate) async fn keep(&self, upload: Serial, notes: Vec<UploadNote>) {
        let folder = self.folder_of(upload);
        let keep = move || {
            daemon::create_folder(&folder)?;
            notes.iter().try_for_each(|note| write(&folder, note))
        };
        if let Err(error) = daemon::blocking(keep).await {
            tracing::error!(%error, %upload, "this upload would not outlive the catalogue");
        }
    }

    pub(crate) async fn remove_part(&self, Spooled { part, sending }: Spooled) {
        let path = self.folder_of(part.upload).join(part_name(part.number, sending));
        _ = daemon::blocking(|| fs::remove_file(path)).await;
    }

    pub(crate) async fn remove_upload(&self, upload: Serial) {
        let folder = self.folder_of(upload);
        _ = daemon::blocking(|| fs::remove_dir_all(folder)).await;
    }

    pub(crate) async fn uploads(&self) -> io::Result<Vec<Serial>> {
        let folder = self.folder.clone();
        let paths = daemon::blocking(move || paths_in(&folder)).await?;
        Ok(paths.iter().filter_map(|path| Serial::parse(path.file_name()?.to_str()?)).collect())
    }

    /// For a catalogue that has caught up with the network, and so knows which uploads are over.
    pub(crate) async fn restore(&self, catalogue: &Catalogue) -> Result<(), CatchUpError> {
        let mut uploads = self.uploads().await.map_err(CatchUpError::Uploads)?;
        let Some(&oldest) = uploads.iter().min() else { return Ok(()) };
        let aborted = catalogue.aborted_since(oldest).await?;
        uploads.retain(|upload| !aborted.contains(upload));
        let restore = |upload| async move {
            let folder = self.folder_of(upload);
            let notes = daemon::blocking(move || read_all(&folder)).await;
            Ok(catalogue.restore_upload(upload, notes.map_err(CatchUpError::Uploads)?).await?)
        };
        stream::iter(uploads).map(Ok).try_for_each_concurrent(RESTORED_AT_ONCE, restore).await
    }

    fn folder_of(&self, upload: Serial) -> PathBuf {
        self.folder.join(upload.to_string())
    }
}

fn write(folder: &Path, note: &UploadNote) -> io::Result<()> {
    let path = folder.join(match note {
        UploadNote::Begun { .. } => "begun".into(),
        UploadNote::Basis(version) => format!("basis-{version}"),
        UploadNote::Part { number, sending, .. } => part_name(*number, *sending),
    });
    if path.exists() {
        return Ok(());
    }
    let bytes = codec::encode(note);
    daemon::write_atomically(&path, &[blake3::hash(&bytes).as_slice(), &bytes].concat())
}

/// A damaged note costs at most its upload, whose client is told so. It must not stop the gateway.
fn read_all(folder: &Path) -> io::Result<Vec<UploadNote>> {
    let read = |path: &PathBuf| {
        let kept = fs::read(path).ok()?;
        let (sum, bytes) = kept.split_first_chunk()?;
        (blake3::hash(bytes).as_bytes() == sum).then(|| codec::decode(bytes).ok())?
    };
    Ok(paths_in(folder)?.iter().filter_map(read).collect())
}

fn paths_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.path())).collect(),
    }
}

fn part_name(number: i32, sending: i64) -> String {
    format!("part-{number}-{sending:x}")
}
