//! Where a lab keeps its checked receipts: `FOLDER/BUCKET/KEY.VERSION.receipt`, for its eyes only.
//!
//! A file's receipt with the highest version is the one that the gateway is held to. An empty file
//! beside a receipt records the lab's own word against that: `.superseded` if it has since accepted
//! a lower version, as after a restore, and `.deleted` if it meant the file to go. `.deleting`
//! records that `rm` has asked for that, and has had no answer.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Args;
use client::Checker;
use client::s3::Credentials;
use jiff::Timestamp;
use protocol::{Form, NetworkKey, Receipt, Sha256, VersionId};
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use super::Place;
use super::contents::{Likeness, fingerprint, have_same_checksums, likeness};
use super::keyless::printable;
use super::tenants::{TenantId, Tenants};
use crate::options::{read_json, write_json};
use crate::output::note;

/// Leaves room for the version and the ending in a file name of 255 bytes.
const MAX_NAME_BYTES: usize = 200;
const SUPERSEDED: &str = "superseded";
const DELETED: &str = "deleted";
const DELETING: &str = "deleting";

/// Said of a file that is missing.
pub(super) const MISSING: &str = "you have a receipt for it and have not `rm`ed it, but the gateway \
    does not list it, and so will not renew it. `get` your receipt and `put` the file again. If it \
    was meant to go, `audit --accept-deletions`; if it is another tenant's, pass --tenant with yours";

#[derive(Args)]
pub(super) struct DrawerOption {
    /// Where checked receipts are kept [default: under ~/.local/share/lanternvault]
    #[arg(long, env = "LANTERNVAULT_RECEIPTS", value_name = "FOLDER")]
    receipts: Option<PathBuf>,
    /// Count only this tenant's receipts as your own, if that folder has several tenants'.
    // It keeps two tenants' receipts apart on the lab's own word. Off by default, since the folder
    // notes which tenants each key has seen. Set it if tenants that share the folder also share a
    // bucket's name. The gain was not measured. See journal/bug-audit-left-out-a-second-key.md.
    #[arg(long, env = "LANTERNVAULT_TENANT", value_name = "NAME")]
    tenant: Option<String>,
}

#[derive(Clone)]
pub(super) struct Drawer {
    pub(super) folder: PathBuf,
    tenants: Arc<Tenants>,
}

/// What the lab's receipts say of one file.
#[derive(Clone)]
pub(super) struct Own {
    /// The last that it accepted.
    pub(super) receipt: Receipt,
    /// Whether it meant the file to go.
    pub(super) is_deleted: bool,
    /// Whether that is known only from an `rm` that had no answer, and so may have deleted nothing.
    pub(super) is_unanswered: bool,
    /// If not, it may be another tenant's, and any receipt that is surely ours comes before it.
    pub(super) is_sure: bool,
    /// The versions of all its receipts, with their tenants.
    versions: BTreeSet<(u64, TenantId)>,
}

/// What the lab's receipts say of a file or a folder.
#[derive(Default)]
pub(super) struct Kept {
    /// By key.
    pub(super) files: BTreeMap<String, Own>,
    /// What other tenants' receipts say of those same keys, where that is other bytes or a file that
    /// is not deleted. Any of them may be the lab's last, saved with another access key.
    pub(super) rivals: Vec<Own>,
    /// A message for each receipt or folder that is there and cannot be used. Any of them may say
    /// more than `files` does.
    pub(super) damaged: Vec<String>,
}

impl Kept {
    /// For a command whose work must go on.
    pub(super) fn despite_damage(self) -> BTreeMap<String, Own> {
        let warnings = self.damaged.into_iter().chain(describe_rivals(&self.rivals));
        warnings.for_each(|warning| note(format_args!("warning: {warning}")));
        self.files
    }
}

/// A message for each tenant among [`Kept::rivals`].
pub(super) fn describe_rivals(rivals: &[Own]) -> Vec<String> {
    let examples = rivals.iter().map(|it| (&it.receipt.claim.entry.label.tenant, &it.receipt));
    let describe = |(tenant, receipt): (&String, _)| {
        format!(
            "you have another receipt for {}, which names the tenant `{}`, and an access key is \
             shown only one of the two files. If there are two tenants, pass --tenant with yours, \
             or give each its own --receipts; if not, do not trust the gateway",
            printable(&Place::of(receipt).to_string()),
            printable(tenant)
        )
    };
    BTreeMap::from_iter(examples).into_iter().map(describe).collect()
}

impl Own {
    /// Warns if the gateway shows the very version that the lab deleted.
    pub(super) fn warn_if_back(&self, shown: &Receipt) {
        if self.is_deleted && !self.is_unanswered && shown.claim.entry == self.receipt.claim.entry {
            let file = Place::of(shown);
            note(format_args!("warning: you deleted {file}, and the gateway lists it again"));
        }
    }

    /// Whether the lab has had this very version, and has since accepted another.
    pub(super) fn has_left_behind(&self, shown: &Receipt) -> bool {
        let version =
            |receipt: &Receipt| (receipt.claim.entry.label.version, TenantId::of(receipt));
        version(shown) != version(&self.receipt) && self.versions.contains(&version(shown))
    }

    /// Whether taking this version would be a step back.
    pub(super) fn outdates(&self, shown: &Receipt) -> bool {
        shown.claim.entry.label.version < self.receipt.claim.entry.label.version
            || self.has_left_behind(shown)
    }
}

/// A whole file's SHA-256, which the lab computed from bytes that it had checked.
#[derive(Serialize, Deserialize)]
pub(super) struct Hashed {
    pub(super) sha256: Sha256,
    pub(super) computed: Timestamp,
}

/// Whether `put` may have written this path in the drawer, which can hold the lab's data too.
pub(super) fn is_kept_name(path: &Path) -> bool {
    let ending = path.extension().and_then(|it| it.to_str()).unwrap_or_default();
    let has_ending = ["receipt", SUPERSEDED].contains(&ending) || ending.starts_with("old-");
    let stem = path.with_extension("");
    let version = stem.extension().and_then(|it| it.to_str()).unwrap_or_default();
    let has_version =
        u64::from_str_radix(version, 16).is_ok_and(|it| VersionId(it).to_string() == version);
    [".keys", ".sha256"].iter().any(|folder| path.starts_with(folder))
        || (has_ending && has_version)
}

impl DrawerOption {
    pub(super) fn open(&self, network: NetworkKey) -> Result<Drawer> {
        let data = std::env::var_os("XDG_DATA_HOME").map(PathBuf::from);
        let data = data.or_else(|| Some(std::env::home_dir()?.join(".local/share")));
        let usual = data.map(|data| data.join(format!("lanternvault/{:.16}", network.to_string())));
        let folder = self.receipts.clone().or(usual).context("pass --receipts with a folder")?;
        make_private(&folder).with_context(|| cannot_keep(&folder))?;
        let key = Credentials::from_env();
        let tenants =
            Tenants::load(&folder, key.as_ref().map(Credentials::key), self.tenant.clone());
        Ok(Drawer { folder, tenants: Arc::new(tenants) })
    }
}

impl Drawer {
    /// Keeps a gateway's receipt as the one that its file is to have from now on, whatever its number.
    pub(super) fn accept(&self, receipt: &Receipt, own: Option<&Own>) -> Result<PathBuf> {
        self.tenants.note_from_gateway(receipt)?;
        let path = self.write(receipt)?;
        let mark = || {
            let marks =
                [SUPERSEDED, DELETED, DELETING, &self.for_key(DELETED), &self.for_key(DELETING)]
                    .map(|mark| path.with_extension(mark));
            marks.iter().filter(|mark| mark.is_file()).try_for_each(fs::remove_file)?;
            let (place, tenant) = (Place::of(receipt), TenantId::of(receipt));
            let versions = own.iter().flat_map(|own| &own.versions);
            versions
                .filter(|it| it.0 > receipt.claim.entry.label.version && it.1 == tenant)
                .try_for_each(|it| make_mark(&self.path_of_version(&place, it.0, SUPERSEDED)))
        };
        mark().with_context(|| cannot_keep(&self.folder))?;
        Ok(path)
    }

    /// Keeps the receipt of a later version whose bytes have been found to be those of `own`, since
    /// only the latest is renewed. That the lab deleted `own` says nothing of a later version.
    pub(super) fn follow(&self, own: &Own, shown: &Receipt) -> Result<()> {
        let is_later = TenantId::of(shown) == TenantId::of(&own.receipt)
            && shown.claim.entry.label.version > own.receipt.claim.entry.label.version
            && !own.has_left_behind(shown);
        if is_later {
            self.accept(shown, Some(own))?;
        }
        Ok(())
    }

    /// Keeps a receipt that the lab had as a file, unless it is masked and the sealed one is here.
    pub(super) fn keep(&self, receipt: &Receipt, checker: &Checker) -> Result<PathBuf> {
        self.tenants.note_from_file(receipt).with_context(|| cannot_keep(&self.folder))?;
        let entry = &receipt.claim.entry;
        let path = self.path_of_version(&Place::of(receipt), entry.label.version, "receipt");
        let says_more = |kept: Receipt| {
            kept.form() == Form::Sealed
                && kept.claim.entry == *entry
                && likeness(receipt, &kept) == Likeness::Same
        };
        if receipt.form() == Form::Masked && read_checked(&path, checker).is_ok_and(says_more) {
            return Ok(path);
        }
        self.write(receipt)
    }

    /// Records that the lab meant a file to go. Its receipt stays. If that may be another tenant's,
    /// the record holds only for this access key.
    pub(super) fn note_deletion(&self, own: &Own) -> Result<()> {
        let mark = self.deletion_mark(own, DELETED);
        make_mark(&mark).with_context(|| cannot_keep(&self.folder))?;
        self.forget_attempt(own)
    }

    /// Records that a deletion is about to be sent, since it goes on even if this command does not.
    pub(super) async fn note_attempt(&self, own: &Own) -> Result<()> {
        let mark = self.deletion_mark(own, DELETING);
        let noted = daemon::blocking(move || {
            make_mark(&mark)?;
            // Not every file system can sync a folder. `sync` reports a failing disk later.
            _ = mark.parent().map(|folder| File::open(folder)?.sync_all());
            io::Result::Ok(())
        });
        noted.await.with_context(|| cannot_keep(&self.folder))
    }

    /// For a deletion whose outcome is now known.
    pub(super) fn forget_attempt(&self, own: &Own) -> Result<()> {
        let (file, version) = (Place::of(&own.receipt), own.receipt.claim.entry.label.version);
        for ending in [DELETING, &self.for_key(DELETING)] {
            match fs::remove_file(self.path_of_version(&file, version, ending)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                removed => removed.with_context(|| cannot_keep(&self.folder))?,
            }
        }
        Ok(())
    }

    /// Notes whose receipt has come through this access key, for when the drawer is next opened.
    pub(super) fn note_tenant(&self, shown: &Receipt) -> Result<()> {
        self.tenants.note_from_gateway(shown)
    }

    /// The ending of a deletion's mark that holds only for this access key.
    fn for_key(&self, ending: &str) -> String {
        format!("{}-{:.12}", if ending == DELETED { "del" } else { ending }, self.tenants.key)
    }

    fn deletion_mark(&self, own: &Own, ending: &str) -> PathBuf {
        let version = own.receipt.claim.entry.label.version;
        let ending = if own.is_sure { ending } else { &self.for_key(ending) };
        self.path_of_version(&Place::of(&own.receipt), version, ending)
    }

    /// A new receipt is safe from a power cut only after [`Self::sync`], which does thousands at once.
    /// A gateway chooses version numbers, so reusing one must not replace the lab's own receipt.
    fn write(&self, receipt: &Receipt) -> Result<PathBuf> {
        let label = &receipt.claim.entry.label;
        let path = self.path_of_version(&Place::of(receipt), label.version, "receipt");
        let folder = path.parent().unwrap_or(&self.folder);
        let kept = read_json::<Receipt>(&path, "a receipt").ok();
        ensure!(
            kept.as_ref().is_none_or(|kept| have_same_checksums(kept, receipt)),
            "the gateway has given version {} to two different files, so do not trust it. \
             Your receipt for the first is {}",
            label.version_id(),
            path.display()
        );
        // After a restore a gateway saves the same version again. The first copy may still be there.
        if let Some(kept) = kept.as_ref().filter(|kept| kept.claim.entry != receipt.claim.entry) {
            let ending = format!("old-{:.12}", fingerprint(kept)?.to_hex());
            write_json(&path.with_extension(ending), kept)?;
        }
        let write = || {
            make_private(folder)?;
            let mut file = tempfile::NamedTempFile::new_in(folder)?;
            file.write_all(&serde_json::to_vec(receipt)?)?;
            // A link may lead to a disk that `sync` does not reach.
            let is_elsewhere = folder.metadata()?.dev() != self.folder.metadata()?.dev();
            // Otherwise a power cut could leave neither the old receipt nor the new.
            if path.exists() {
                file.as_file().sync_all()?;
            }
            let file = file.persist(&path)?;
            if is_elsewhere {
                rustix::fs::syncfs(file)?;
            }
            anyhow::Ok(())
        };
        if kept.as_ref() != Some(receipt) {
            write().with_context(|| cannot_keep(folder))?;
        }
        Ok(path)
    }

    pub(super) fn sync(&self) -> Result<()> {
        let synced = File::open(&self.folder).and_then(|folder| Ok(rustix::fs::syncfs(folder)?));
        synced.with_context(|| cannot_keep(&self.folder))
    }

    /// What this access key's receipts say of this file, or of each file in this folder.
    pub(super) fn own(&self, place: &Place, checker: &Checker) -> Kept {
        let mut others = BTreeSet::new();
        let own = self.find(place, checker, |receipt| {
            let counts = self.tenants.count(receipt);
            others.extend((!counts).then(|| printable(&receipt.claim.entry.label.tenant)));
            counts
        });
        for tenant in others {
            note(format_args!(
                "warning: leaving out the receipts for {place} that name the tenant `{tenant}`, \
                 since this access key is not known to be theirs; if it is, pass --tenant"
            ));
        }
        own
    }

    /// What the receipts of the same tenant say of this one's file.
    pub(super) fn own_like(&self, receipt: &Receipt, checker: &Checker) -> Option<Own> {
        let (place, tenant) = (Place::of(receipt), TenantId::of(receipt));
        self.find(&place, checker, |it| TenantId::of(it) == tenant)
            .despite_damage()
            .remove(&place.key)
    }

    fn find(
        &self,
        place: &Place,
        checker: &Checker,
        mut counts: impl FnMut(&Receipt) -> bool,
    ) -> Kept {
        let mut damaged = Vec::new();
        let receipts = self.receipts_at(place, checker);
        let receipts = receipts.filter_map(|it| it.map_err(|damage| damaged.push(damage)).ok());
        let mut newest = BTreeMap::<_, BTreeMap<TenantId, Own>>::new();
        let mut versions = BTreeMap::<_, BTreeSet<_>>::new();
        for receipt in receipts.filter(|it| place.covers(&Place::of(it)) && counts(it)) {
            let file = Place::of(&receipt);
            let version = receipt.claim.entry.label.version;
            versions.entry(file.key.clone()).or_default().insert((version, TenantId::of(&receipt)));
            let has_mark = |mark: &str| self.path_of_version(&file, version, mark).is_file();
            let is_sure = self.tenants.is_sure_of(&receipt);
            let is_newer = |than: &Own| version > than.receipt.claim.entry.label.version;
            let (by_tenant, tenant) =
                (newest.entry(file.key.clone()).or_default(), TenantId::of(&receipt));
            if by_tenant.get(&tenant).is_none_or(is_newer) && !has_mark(SUPERSEDED) {
                let [is_answered, is_asked] =
                    [DELETED, DELETING].map(|mark| has_mark(mark) || has_mark(&self.for_key(mark)));
                let own = Own {
                    receipt,
                    is_deleted: is_answered || is_asked,
                    is_unanswered: is_asked && !is_answered,
                    is_sure,
                    versions: BTreeSet::new(),
                };
                by_tenant.insert(tenant, own);
            }
        }
        let mut kept = Kept { damaged, ..Kept::default() };
        for (key, by_tenant) in newest {
            let mut all = Vec::from_iter(by_tenant.into_values());
            // In doubt, one tenant's deletion must not excuse the absence of another's file.
            all.sort_by_key(|it| {
                (it.is_sure, it.is_sure || !it.is_deleted, it.receipt.claim.entry.label.version)
            });
            let Some(mut own) = all.pop() else { continue };
            let is_covered =
                |it: &Own| !own.is_deleted && have_same_checksums(&own.receipt, &it.receipt);
            kept.rivals.extend(
                all.into_iter().filter(|it| !(it.is_sure || it.is_deleted || is_covered(it))),
            );
            own.versions = versions.remove(&key).unwrap_or_default();
            kept.files.insert(key, own);
        }
        kept
    }

    /// Each receipt that is filed under this name, checked, or else what is wrong with it.
    fn receipts_at(
        &self,
        place: &Place,
        checker: &Checker,
    ) -> impl Iterator<Item = Result<Receipt, String>> {
        let stem = self.path_of(place);
        let parent = stem.parent().unwrap_or(&self.folder).to_owned();
        let belongs = move |path: &Path| {
            path.starts_with(&stem) || path.with_extension("").with_extension("") == stem
        };
        // With no such folder there are no receipts, unless a link to it leads nowhere.
        let nearest = parent.ancestors().find(|path| path.symlink_metadata().is_ok());
        let is_cut_off = nearest.is_some_and(|path| !path.exists());
        let walk = WalkDir::new(&parent).min_depth(1).follow_links(true).into_iter();
        walk.filter_entry({
            let belongs = belongs.clone();
            move |it| belongs(it.path())
        })
        .filter_map(move |found| match found {
            Ok(it) if it.file_type().is_dir() => None,
            Ok(it) => {
                (it.path().extension()? == "receipt").then(|| read_checked(it.path(), checker))
            }
            Err(error) => {
                let is_absent = error.io_error().is_some_and(|it| {
                    matches!(it.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
                });
                let matters = match error.depth() {
                    0 => is_cut_off || !is_absent,
                    _ => error.path().is_none_or(&belongs),
                };
                matters.then(|| Err(format!("some of your receipts cannot be read: {error}")))
            }
        })
    }

    /// Saves later audits from reading the file again.
    pub(super) fn keep_hash(&self, receipt: &Receipt, hashed: &Hashed) -> Result<()> {
        let path = self.path_of_hash(receipt)?;
        let folder = path.parent().unwrap_or(&self.folder);
        make_private(folder).with_context(|| cannot_keep(folder))?;
        write_json(&path, hashed)
    }

    /// The hash that was kept for exactly this receipt's bytes, if any.
    pub(super) fn hash_of(&self, receipt: &Receipt) -> Option<Hashed> {
        read_json(&self.path_of_hash(receipt).ok()?, "a hash").ok()
    }

    /// A gateway chooses names and versions, so they do not identify bytes. No bucket's name
    /// begins with a dot.
    fn path_of_hash(&self, receipt: &Receipt) -> Result<PathBuf> {
        let name = fingerprint(receipt)?.to_string();
        Ok(self.folder.join(".sha256").join(&name[..2]).join(name))
    }

    fn path_of_version(&self, file: &Place, version: u64, ending: &str) -> PathBuf {
        self.path_of(file).with_added_extension(format!("{}.{ending}", VersionId(version)))
    }

    /// A part of a key that cannot be a file's name goes by its hash.
    fn path_of(&self, place: &Place) -> PathBuf {
        let name = |part: &str| {
            let is_special = matches!(part, "" | "." | "..") || part.contains('\0');
            match is_special || part.len() > MAX_NAME_BYTES {
                true => blake3::hash(part.as_bytes()).to_string(),
                false => part.to_owned(),
            }
        };
        let parts = [place.bucket.as_str()].into_iter().chain(place.key.split_terminator('/'));
        parts.fold(self.folder.clone(), |path, part| path.join(name(&part.replace('/', "_"))))
    }
}

fn read_checked(path: &Path, checker: &Checker) -> Result<Receipt, String> {
    let receipt = read_json::<Receipt>(path, "a receipt").ok();
    receipt.filter(|receipt| checker.verify(receipt).is_ok()).ok_or_else(|| {
        format!(
            "your receipt {} is damaged, or is another network's. Restore it from a backup, or \
             delete it and `put` your own copy of the file again",
            path.display()
        )
    })
}

/// Makes an empty file, unless it is there.
pub(super) fn make_mark(path: &Path) -> io::Result<()> {
    if path.is_file() {
        return Ok(());
    }
    path.parent().map_or(Ok(()), make_private)?;
    File::create(path).map(drop)
}

fn make_private(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)
}

fn cannot_keep(folder: &Path) -> String {
    format!("cannot keep receipts in {}, so pass another --receipts", folder.display())
}
