//! Where bytes wait between the client and the network.
//!
//! A body is taken in whole and checked before any of it is packed. So a wrong checksum, a broken
//! connection or a retry costs the network nothing, and a slow client holds up no segment.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use archive::Writer;
use archive::admission::Pass;
use catalogue::{Catalogue, Spooled};
use fair::{Permit, Quota, is_fair};
use metadata::PartId;
use metadata::names::Serial;
use protocol::{Checksum, Sha256, UnixTime};
use sha2::Digest;
use tempfile::{NamedTempFile, TempDir, TempPath};
use tenants::Authority;
use tokio::fs;
use tokio::fs::File;

use super::Writes;
use super::arrivals::Arrival;
use crate::failure::Failure;

/// A body up to this size stays in memory, and takes no room in the spool.
const SMALL_BYTES: u64 = 64 << 10;
/// So that it need not wait for a disk, a put up to this size stays in memory too while all such bodies
/// fit in [`HELD_BYTES`]. It takes its room in the spool all the same, so no limit depends on that.
const MAX_HELD_BYTES: u64 = 16 << 20;
const HELD_BYTES: u64 = 128 << 20;
/// Left free, so that a receipt can always be recorded.
const CATALOGUE_RESERVE_BYTES: u64 = 256 << 20;
/// A sender that finds no room for one part in this many of the disk is crowded out by others.
const MODEST_SHARE_PARTS: u64 = 8;
const ABANDONED_AFTER: Duration = Duration::from_secs(24 * 3600);
/// How the names of the folders of pinned parts begin.
const PINNED: &str = "pinned-";

pub(super) struct Spool {
    own: PathBuf,
    /// Holds the parts of uploads, which any gateway may complete.
    folder: PathBuf,
    /// The bodies on the disk that are not yet parts of an upload.
    passing: Quota,
    /// The same bytes, with those of keys with limits counted as their tenants'.
    passing_by_tenant: Quota,
    /// Those of them that are in memory.
    held: Quota,
}

/// A body on its way in. Dropping it leaves nothing behind.
#[derive(Default)]
pub struct Staging {
    /// All of a body that is not on the disk.
    memory: Vec<u8>,
    held: Option<Box<Hold>>,
    disk: Option<(std::fs::File, Passing)>,
    size_bytes: u64,
    hasher: Box<blake3::Hasher>,
    /// `None` for a part, whose SHA-256 says nothing of its file's.
    sha256: Option<sha2::Sha256>,
    pub(super) pass: Option<Pass>,
    pub(super) arrival: Option<Box<Arrival>>,
}

/// A whole body.
pub struct Staged {
    place: Place,
    pub size_bytes: u64,
    pub blake3: Checksum,
    /// If it is a whole file.
    pub(crate) sha256: Option<Sha256>,
    /// Set for a part that has an entry of its own, whose pieces its file takes over.
    pub(crate) early_part: Option<PartId>,
    pub(super) pass: Option<Pass>,
    pub(super) arrival: Option<Box<Arrival>>,
}

enum Place {
    Memory(Vec<u8>),
    Held(Box<(Vec<u8>, blake3::Hasher, Hold)>),
    Passing(Passing),
    /// The catalogue knows its file.
    Part(PartId),
    Pinned(PathBuf),
}

/// Whose share of the disk a body takes.
#[derive(Clone, Copy)]
pub(super) struct Sender<'a> {
    pub(crate) tenant: &'a str,
    pub(crate) authority: &'a Authority,
}

/// A file that is removed when this is dropped.
struct Passing {
    path: TempPath,
    room: [Permit; 2],
}

/// What a body takes that is in memory although it is not small.
struct Hold {
    _memory: Permit,
    _room: [Permit; 2],
}

impl Spool {
    /// Removes the bodies that an earlier run left on their way in, and keeps the parts.
    pub(crate) fn open(data_dir: &Path, shared_dir: &Path) -> io::Result<Self> {
        let [own, folder] = [data_dir, shared_dir].map(|dir| dir.join("spool"));
        [&own, &folder].into_iter().try_for_each(std::fs::create_dir_all)?;
        std::fs::File::open(shared_dir)?.sync_all()?;
        for entry in std::fs::read_dir(&own)? {
            let path = entry?.path();
            if path.is_file() {
                std::fs::remove_file(path)?;
            } else if is_pinned(&path) {
                std::fs::remove_dir_all(path)?;
            }
        }
        let (passing, passing_by_tenant, held) = Default::default();
        Ok(Self { own, folder, passing, passing_by_tenant, held })
    }

    /// Makes room for a body that will be saved at once.
    pub(crate) async fn stage(
        &self,
        sender: Sender<'_>,
        size_bytes: u64,
    ) -> Result<Staging, Failure> {
        let in_memory = |held| Staging {
            memory: Vec::with_capacity(size_bytes as usize),
            held,
            ..Staging::default()
        };
        let staging = if size_bytes <= SMALL_BYTES {
            Staging::default()
        } else {
            let room = self.take_room(&self.own, sender, size_bytes, 0)?;
            let fits = |own, total| size_bytes <= MAX_HELD_BYTES && is_fair(own, total, HELD_BYTES);
            match self.held.hold(sender.tenant, size_bytes, fits) {
                Some(_memory) => in_memory(Some(Hold { _memory, _room: room }.into())),
                None => Staging::on_disk(&self.own, room).await?,
            }
        };
        Ok(Staging { sha256: Some(sha2::Sha256::new()), ..staging })
    }

    /// Makes room on the disk, for a tenant whose parts already take `kept_bytes`.
    pub(crate) async fn stage_part(
        &self,
        sender: Sender<'_>,
        size_bytes: u64,
        kept_bytes: u64,
    ) -> Result<Staging, Failure> {
        let room = self.take_room(&self.folder, sender, size_bytes, kept_bytes)?;
        Ok(Staging::on_disk(&self.folder, room).await?)
    }

    fn take_room(
        &self,
        folder: &Path,
        sender: Sender<'_>,
        size_bytes: u64,
        kept_bytes: u64,
    ) -> Result<[Permit; 2], Failure> {
        let room = room_in(folder)?;
        let mut tenant_bytes = 0;
        let counted = self.passing_by_tenant.hold(sender.tenant, size_bytes, |own, _| {
            tenant_bytes = own.saturating_add(kept_bytes);
            true
        });
        let counted = counted.ok_or(Failure::NoRoom)?;
        // A key with limits has a share of its own.
        let limited_key = sender.authority.limited_key();
        let mut refusal = Failure::NoRoom;
        let fits = |own: u64, total| {
            let own = own.saturating_add(kept_bytes);
            // Beyond that share it has only its tenant's claim, and only while that is modest. So one
            // tenant's keys can crowd each other, but cost nobody else more than their owner could.
            let claim = if limited_key.is_some() { tenant_bytes } else { own };
            let is_modest = claim <= room / MODEST_SHARE_PARTS;
            if is_modest {
                refusal = Failure::Crowded { wanted_bytes: claim };
            }
            is_fair(own, total, sender.authority.share_of(room))
                || is_modest && is_fair(claim, total, room)
        };
        let held = self.passing.hold(limited_key.unwrap_or(sender.tenant), size_bytes, fits);
        Ok([held.ok_or(refusal)?, counted])
    }

    /// Durably keeps a body that was staged on the disk, as a part of an upload. It goes on counting
    /// as a passing body until the hold is dropped.
    pub(crate) async fn keep(
        &self,
        body: Staged,
        part: PartId,
    ) -> io::Result<(Spooled, [Permit; 2])> {
        let Place::Passing(Passing { path, room }) = body.place else {
            return Err(io::Error::other("only a body on the disk can be kept"));
        };
        let file = Spooled { part, sending: rand::random_range(1..=i64::MAX) };
        let (kept, folder, spool) =
            (self.path_of(file), self.folder_of(part.upload), self.folder.clone());
        let keep = move || {
            let bytes = std::fs::File::open(&path)?;
            std::fs::create_dir_all(&folder)?;
            // Nothing names it yet. Moved first, it takes one commit of a file system's journal and not two.
            path.persist(&kept)?;
            let sync = |folder| std::fs::File::open(folder)?.sync_all();
            // Another part may have made the folder, and not yet synced that.
            let synced =
                bytes.sync_all().and_then(|()| [folder, spool].into_iter().try_for_each(sync));
            synced.inspect_err(|_| _ = std::fs::remove_file(kept))
        };
        daemon::blocking(keep).await.map(|()| (file, room))
    }

    pub(crate) async fn has_part(
        &self,
        part: PartId,
        catalogue: &Catalogue,
    ) -> Result<bool, Failure> {
        let Some(file) = catalogue.spooled(part).await? else { return Ok(false) };
        Ok(fs::metadata(self.path_of(file)).await.is_ok())
    }

    /// Gives any parts second names, which last until the result is dropped. A tenant who could take
    /// the last away would have the gateway pay for all the rest, and pay nothing itself.
    pub(crate) async fn pin(
        &self,
        bodies: &mut [Staged],
        catalogue: &Catalogue,
    ) -> Result<Option<TempDir>, Failure> {
        let mut pins = None;
        for (number, body) in bodies.iter_mut().enumerate() {
            let Place::Part(part) = body.place else { continue };
            let mut file = catalogue.spooled(part).await?.ok_or(Failure::Damaged)?;
            if body.early_part.is_some() {
                // Only the missing folder tells of an abort that a restored catalogue has forgotten.
                fs::metadata(self.folder_of(part.upload)).await.map_err(missing)?;
                continue;
            }
            let folder =
                pins.take().map_or_else(|| TempDir::with_prefix_in(PINNED, &self.folder), Ok)?;
            let pinned = pins.insert(folder).path().join(number.to_string());
            while let Err(error) = fs::hard_link(self.path_of(file), &pinned).await {
                // The same bytes may just have been sent again.
                let resent = catalogue.spooled(part).await?.filter(|now| *now != file);
                file = resent.ok_or_else(|| missing(error))?;
            }
            body.place = Place::Pinned(pinned);
        }
        Ok(pins)
    }

    /// What cannot be removed now is swept up later.
    pub(crate) async fn remove_part(&self, file: Spooled) {
        _ = fs::remove_file(self.path_of(file)).await;
    }

    /// For a part that the network has.
    pub(crate) async fn remove_saved(
        &self,
        part: PartId,
        catalogue: &Catalogue,
    ) -> Result<(), Failure> {
        if let Some(file) = catalogue.spooled(part).await? {
            self.remove_part(file).await;
        }
        Ok(())
    }

    pub(crate) async fn remove_upload(&self, upload: Serial) {
        _ = fs::remove_dir_all(self.folder_of(upload)).await;
    }

    /// The uploads that have a folder. It removes the parts that were arriving at a gateway that died.
    pub(super) async fn uploads(&self, now: UnixTime) -> io::Result<Vec<Serial>> {
        let (folder, is_shared) = (self.folder.clone(), self.own != self.folder);
        daemon::blocking(move || {
            let mut uploads = Vec::new();
            for entry in std::fs::read_dir(folder)? {
                let entry = entry?;
                uploads.extend(entry.file_name().to_str().and_then(Serial::parse));
                let written = entry.metadata().and_then(|it| it.modified()).map(UnixTime::from);
                let age = written.ok().map(|it| Duration::from_millis(now.0.saturating_sub(it.0)));
                if is_shared && age > Some(ABANDONED_AFTER) {
                    _ = match entry.path() {
                        path if is_pinned(&path) => std::fs::remove_dir_all(path),
                        path => std::fs::remove_file(path),
                    };
                }
            }
            Ok(uploads)
        })
        .await
    }

    fn folder_of(&self, upload: Serial) -> PathBuf {
        self.folder.join(upload.to_string())
    }

    fn path_of(&self, Spooled { part, sending }: Spooled) -> PathBuf {
        let PartId { upload, number, blake3, .. } = part;
        self.folder_of(upload).join(format!("{number}-{blake3}-{sending:x}"))
    }
}

impl Writes {
    /// Fails unless a body that is too large for memory could be staged, as a file or as a part.
    pub async fn check_disks(&self) -> Result<(), Failure> {
        let folders = [self.spool.own.clone(), self.spool.folder.clone()];
        let check = |folder: &PathBuf| {
            if !is_fair(SMALL_BYTES + 1, SMALL_BYTES + 1, room_in(folder)?) {
                return Err(Failure::NoRoom);
            }
            // A disk can have room and yet be read-only, or out of inodes.
            Ok(tempfile::tempfile_in(folder).map(drop)?)
        };
        daemon::blocking(move || folders.iter().try_for_each(check)).await
    }
}

impl Staging {
    async fn on_disk(folder: &Path, room: [Permit; 2]) -> io::Result<Self> {
        let folder = folder.to_owned();
        let (file, path) = daemon::blocking(|| NamedTempFile::new_in(folder)).await?.into_parts();
        Ok(Self { disk: Some((file, Passing { path, room })), ..Self::default() })
    }

    /// Whether it is a part, or too large to be taken in on a thread that runs tasks.
    pub fn takes_room(&self) -> bool {
        self.disk.is_some() || self.held.is_some()
    }

    /// It blocks, if the body [takes room](Self::takes_room).
    pub fn write(&mut self, bytes: &[u8]) -> Result<(), Failure> {
        self.hasher.update(bytes);
        self.sha256.iter_mut().for_each(|hasher| hasher.update(bytes));
        self.size_bytes += bytes.len() as u64;
        match &mut self.disk {
            Some((file, _)) => file.write_all(bytes)?,
            None => self.memory.extend_from_slice(bytes),
        }
        Ok(())
    }

    pub fn finish(self) -> Staged {
        let blake3 = Checksum(self.hasher.finalize().into());
        let place = match (self.disk, self.held) {
            (Some((_, file)), _) => Place::Passing(file),
            (None, Some(hold)) => Place::Held((self.memory, *self.hasher, *hold).into()),
            (None, None) => Place::Memory(self.memory),
        };
        let sha256 = self.sha256.map(|hasher| Sha256(hasher.finalize().into()));
        Staged {
            place,
            size_bytes: self.size_bytes,
            blake3,
            sha256,
            early_part: None,
            pass: self.pass.inspect(Pass::note_whole),
            arrival: self.arrival,
        }
    }
}

impl Staged {
    /// The part of an upload that it is, until that is pinned.
    pub(super) fn part(&self) -> Option<PartId> {
        if let Place::Part(part) = self.place { Some(part) } else { None }
    }

    /// A part that is in the spool, which must be [pinned](Spool::pin) before it is read.
    pub(crate) fn of_part(part: PartId) -> Self {
        let PartId { size_bytes, blake3, .. } = part;
        Self {
            place: Place::Part(part),
            size_bytes,
            blake3,
            sha256: None,
            early_part: None,
            pass: None,
            arrival: None,
        }
    }

    pub(crate) fn takes_room(&self) -> bool {
        !matches!(self.place, Place::Memory(_))
    }

    /// Hands the bytes over, and makes sure that the disk gave back those that it was given.
    pub(crate) async fn copy_to(self, writer: &mut Writer) -> Result<(), Failure> {
        match self.place {
            Place::Memory(bytes) => writer.write(&bytes).await?,
            Place::Held(mut held) => {
                writer.write_whole(std::mem::take(&mut held.0), &held.1).await?
            }
            Place::Passing(file) => copy_file(&file.path, writer).await?,
            Place::Part(_) => return Err(Failure::Damaged),
            Place::Pinned(pinned) => {
                copy_file(&pinned, writer).await?;
                // This also shows a sweep that the folder is still in use.
                _ = fs::remove_file(pinned).await;
            }
        }
        if writer.checksum() == self.blake3 { Ok(()) } else { Err(Failure::Damaged) }
    }
}

fn room_in(folder: &Path) -> io::Result<u64> {
    Ok(daemon::free_bytes(folder)?.saturating_sub(CATALOGUE_RESERVE_BYTES))
}

fn is_pinned(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(PINNED.as_bytes()))
}

fn missing(error: io::Error) -> Failure {
    if error.kind() == io::ErrorKind::NotFound { Failure::Damaged } else { error.into() }
}

async fn copy_file(path: &Path, writer: &mut Writer) -> Result<(), Failure> {
    writer.write_file(File::open(path).await.map_err(missing)?.into_std().await).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn puts_of_a_few_mib_stay_in_memory_within_a_tenant_s_share_and_then_use_the_disk() {
        let (folder, authority) = (tempfile::tempdir().unwrap(), &Authority::default());
        let spool = Spool::open(folder.path(), folder.path()).unwrap();
        let stage = async |tenant, size_bytes| {
            spool.stage(Sender { tenant, authority }, size_bytes).await.unwrap().finish()
        };
        let is_held = |body: &Staged| matches!(body.place, Place::Held(_));
        assert!(!is_held(&stage("lab", MAX_HELD_BYTES + 1).await));
        let mut bodies = Vec::new();
        for tenant in ["lab", "lab", "lab", "lab", "lab", "other"] {
            bodies.push(stage(tenant, MAX_HELD_BYTES).await);
        }
        assert_eq!(
            Vec::from_iter(bodies.iter().map(is_held)),
            [true, true, true, true, false, true]
        );
        assert_eq!(spool.passing.total(), 6 * MAX_HELD_BYTES);
        bodies.clear();
        assert_eq!((spool.passing.total(), spool.held.total()), (0, 0));
    }
}
