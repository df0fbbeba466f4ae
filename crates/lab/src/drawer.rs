//! Where a lab keeps its checked receipts: `FOLDER/BUCKET/KEY.VERSION.receipt`, for its eyes only.
//! Those of another shard than the folder's own are `KEY.VERSION-GATEWAY.receipt`.
//! [`super::kept`] says what the marks beside them mean.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use client::Checker;
use client::s3::{Listed, S3, S3Error};
use daemon::lock;
use jiff::Timestamp;
use protocol::{DeletionId, Form, NetworkKey, Quote, Receipt, Sha256, TenantId, VersionId};
use rustix::fs::{Access, access};
use serde::{Deserialize, Serialize};

use super::Place;
use super::contents::{Likeness, fingerprint, have_same_checksums, likeness};
use super::hidden::hidden_by_attempt;
use super::kept::{
    DELETED, DELETING, Damage, LoneMarks, Own, RANK, SUPERSEDED, Scan, UNCHECKED, deletion_marks,
    paths_in, read_checked, stem_of,
};
use super::receipt::{check_gateway_serves, fetch_checked};
use super::retry::despite_proxy_errors;
use super::tenants::{Owner, PIN, describe, leave_unpinned, pinned, tenant_of};
use super::unsynced::{Unsynced, existing_part};
use crate::options::{read_json, write_json};
use crate::output::note;

/// Leaves room for the version and the ending in a file name of 255 bytes.
const MAX_NAME_BYTES: usize = 200;

/// Said of a file that is missing.
pub(super) const MISSING: &str = "you have a receipt for it and have not `rm`ed it, but the gateway \
    does not list it, and so will not renew it. `get` your receipt and `put` the file again. If it \
    was meant to go, `audit --accept-deletions`";

/// Said of a receipt that is not accepted.
pub(super) const OUTDATED: &str = "its receipt was not kept, since yours record a later version or a \
    deletion, and the gateway is read-only or lacks part of its catalogue. If the change was meant, \
    run this again once the gateway has recovered";

#[derive(Args)]
pub(super) struct DrawerOption {
    /// Where checked receipts are kept [default: under ~/.local/share/lanternvault]
    #[arg(long, env = "LANTERNVAULT_RECEIPTS", value_name = "FOLDER")]
    receipts: Option<PathBuf>,
    /// The tenant whose receipts count, if it is not the one that the folder belongs to.
    // It lets two tenants share a folder, on the lab's own word. Off by default, since the folder is
    // pinned to its first tenant. See journal/checking-not-guessing.md.
    #[arg(long, env = "LANTERNVAULT_TENANT", value_name = "NAME")]
    pub(super) tenant: Option<String>,
}

/// A folder of receipts, whoever's they are.
#[derive(Clone)]
pub(super) struct Drawer {
    pub(super) folder: PathBuf,
    pub(super) checker: Checker,
    network: NetworkKey,
    /// When this command began.
    opened: SystemTime,
    unsynced: Arc<Unsynced>,
}

/// The same, as one tenant's record of what its gateway must show.
#[derive(Clone)]
pub(super) struct OwnDrawer {
    drawer: Drawer,
    owner: Arc<Owner>,
    lone_marks: Arc<LoneMarks>,
    /// Of the receipts that this command has read, also those that do not count.
    top_ranks: Arc<Mutex<BTreeMap<TenantId, u64>>>,
}

/// What the lab's receipts say of a file or a folder.
#[derive(Default)]
pub(super) struct Kept {
    /// By key.
    pub(super) files: BTreeMap<String, Own>,
    pub(super) damaged: Vec<Damage>,
}

impl Kept {
    /// For a command that does not rest on them.
    pub(super) fn despite_damage(self) -> BTreeMap<String, Own> {
        self.damaged.iter().for_each(|it| note(format_args!("warning: {}", it.message)));
        self.files
    }

    /// A damaged receipt that may be this file's last.
    pub(super) fn damage_to(&self, file: &Place, drawer: &Drawer) -> Option<&Damage> {
        let stem = drawer.path_of(file);
        self.damaged.iter().find(|it| it.concerns(&stem))
    }

    /// The damage that concerns none of the files that are listed at a place.
    pub(super) fn damage_apart_from(
        &self,
        place: &Place,
        files: &[Listed],
        drawer: &Drawer,
    ) -> impl Iterator<Item = &Damage> {
        let stems = files.iter().map(|file| drawer.path_of(&place.with_key(file.key.clone())));
        let stems = Vec::from_iter(stems.filter(|_| !self.damaged.is_empty()));
        self.damaged.iter().filter(move |it| !stems.iter().any(|stem| it.concerns(stem)))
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
    let has_ending = ["receipt", SUPERSEDED, RANK].contains(&ending) || ending.starts_with("old-");
    let stem = path.with_extension("");
    let version = stem.extension().and_then(|it| it.to_str()).unwrap_or_default();
    let version = version.split_once('-').map_or(version, |(version, _)| version);
    let has_version =
        u64::from_str_radix(version, 16).is_ok_and(|it| VersionId(it).to_string() == version);
    [PIN, ".sha256"].iter().any(|folder| path.starts_with(folder)) || (has_ending && has_version)
}

impl DrawerOption {
    /// Whether the lab has named a folder or a tenant.
    pub(super) fn is_named(&self) -> bool {
        self.receipts.is_some() || self.tenant.is_some()
    }

    /// The drawer, whether or not its folder exists.
    fn find(&self, network: NetworkKey) -> Result<Drawer> {
        let data = std::env::var_os("XDG_DATA_HOME").map(PathBuf::from);
        let data = data.or_else(|| Some(std::env::home_dir()?.join(".local/share")));
        let usual = data.map(|data| data.join(format!("lanternvault/{:.16}", network.to_string())));
        let folder = self.receipts.clone().or(usual).context("pass --receipts with a folder")?;
        let (checker, opened) = (Checker::new(network), SystemTime::now());
        Ok(Drawer { folder, checker, network, opened, unsynced: Arc::default() })
    }

    pub(super) fn open(&self, network: NetworkKey) -> Result<Drawer> {
        let drawer = self.find(network)?;
        drawer.unsynced.add(&drawer.folder, existing_part(&drawer.folder));
        make_private(&drawer.folder).with_context(|| cannot_keep(&drawer.folder))?;
        Ok(drawer)
    }

    pub(super) fn open_own(&self, network: NetworkKey) -> Result<OwnDrawer> {
        self.own(self.open(network)?)
    }

    /// Fails where [`Self::open_own`] or the keeping of a receipt would, and makes no folder.
    pub(super) fn rehearse_own(&self, network: NetworkKey) -> Result<OwnDrawer> {
        let drawer = self.own(self.find(network)?)?;
        let folder = std::path::absolute(&drawer.folder)?;
        let nearest = folder.ancestors().find(|path| path.symlink_metadata().is_ok());
        // The dot makes it fail for what is not a folder.
        access(nearest.unwrap_or(&folder).join("."), Access::WRITE_OK)
            .with_context(|| cannot_keep(&drawer.folder))?;
        Ok(drawer)
    }

    fn own(&self, drawer: Drawer) -> Result<OwnDrawer> {
        let owner = Owner::load(&drawer.folder, self.tenant.clone(), &drawer.checker)?;
        let (lone_marks, top_ranks) = Default::default();
        Ok(OwnDrawer { drawer, owner: Arc::new(owner), lone_marks, top_ranks })
    }
}

impl std::ops::Deref for OwnDrawer {
    type Target = Drawer;

    fn deref(&self) -> &Drawer {
        &self.drawer
    }
}

impl OwnDrawer {
    /// Fails if the gateway serves another network, or says that the access key is another tenant's.
    /// It passes if there is no answer, so each receipt must still be checked before it is acted on.
    pub(super) async fn check_gateway(&self, s3: &S3) -> Result<Option<TenantId>> {
        let Ok(account) = s3.account().await else { return Ok(None) };
        self.check_account(Ok(account))
    }

    /// The same for a command that acts before it sees a receipt, and so needs an answer. Returns
    /// whose the gateway says that the key is: one that may only read one bucket is not told.
    pub(super) fn check_account(&self, answer: Result<Quote, S3Error>) -> Result<Option<TenantId>> {
        let account = match answer {
            Err(error) if error.is_denied() => return Ok(None),
            answer => answer?,
        };
        check_gateway_serves(&account, self.network)?;
        account.tenant.map(|tenant| self.owner.check(&tenant).map(|()| tenant)).transpose()
    }

    /// For a command that records deletions, which must not be another tenant's or another shard's. If
    /// the gateway does not say whose the key is, a receipt of one of the listed files does.
    /// `--tenant` cannot, since it fits its namesakes at other shards too.
    pub(super) async fn confirm_tenant(
        &self,
        s3: &S3,
        place: &Place,
        files: &[Listed],
    ) -> Result<TenantId> {
        let account = despite_proxy_errors(async || s3.account().await).await;
        if let Some(tenant) = self.check_account(account)? {
            return Ok(tenant);
        }
        for file in files.iter().map(|file| place.with_key(file.key.clone())) {
            if let Ok(shown) = fetch_checked(s3, &file, &self.checker).await {
                return self.check_tenant(&shown).map(|()| tenant_of(&shown));
            }
        }
        bail!(
            "the gateway does not say whose this access key is, and shows no receipt that could, so \
             no deletion is recorded: use a key that may write"
        )
    }

    /// Fails if a verified receipt from the gateway is another tenant's.
    pub(super) fn check_tenant(&self, shown: &Receipt) -> Result<()> {
        self.owner.check(&tenant_of(shown))
    }

    /// What the tenant's receipts say of this file, or of each file in this folder.
    pub(super) fn own(&self, place: &Place) -> Kept {
        self.own_of(place, None)
    }

    /// The same for the receipts that are there now, which are read while the caller does more.
    pub(super) fn own_in_background(&self, place: &Place) -> impl Future<Output = Kept> {
        let (paths, drawer, place) =
            (self.paths_under(place).collect(), self.clone(), place.clone());
        daemon::blocking(move || {
            drawer.own_in(Scan::of_paths(paths, &drawer.checker), &place, None, |_| true)
        })
    }

    /// The same for only the tenant that [`Self::confirm_tenant`] gave.
    pub(super) fn own_of(&self, place: &Place, only: Option<&TenantId>) -> Kept {
        self.own_in(self.scan(place), place, only, |_| true)
    }

    /// The same from receipts that have been read. Another tenant's are mentioned if that `is_news`.
    pub(super) fn own_in(
        &self,
        mut scan: Scan,
        place: &Place,
        only: Option<&TenantId>,
        is_news: impl Fn(&TenantId) -> bool,
    ) -> Kept {
        for (tenant, rank) in scan.top_ranks() {
            lock(&self.top_ranks)
                .entry(tenant)
                .and_modify(|it| *it = rank.max(*it))
                .or_insert(rank);
        }
        let files = scan.take(|it| self.owner.includes(it) && only.is_none_or(|only| only == it));
        for other in scan.tenants.keys().filter(|it| !self.owner.is_named() && is_news(it)) {
            note(format_args!("leaving out the receipts for {place} of {}", describe(other)));
        }
        let files = files.into_iter().filter(|(file, _)| place.covers(file));
        Kept { files: files.map(|(file, own)| (file.key, own)).collect(), damaged: scan.damaged }
    }

    /// Keeps a gateway's receipt as the one that its file is to have from now on, whatever its number.
    /// Returns where it is, or `None` if it is [`OUTDATED`] and nothing was changed.
    pub(super) fn accept(
        &self,
        receipt: &Receipt,
        own: Option<&Own>,
        s3: &S3,
    ) -> Result<Option<PathBuf>> {
        self.make_current(receipt, own, s3, true)
    }

    /// Keeps the sealed receipt of a version that has been accepted, and changes no mark.
    pub(super) fn keep_sealed(&self, receipt: &Receipt) -> Result<PathBuf> {
        self.owner.admit(&tenant_of(receipt))?;
        let path = self.path_for(receipt);
        self.keep(receipt, &path).map(|()| path)
    }

    /// As [`Self::accept`], for one that has not been compared with its bytes.
    pub(super) fn accept_unchecked(
        &self,
        receipt: &Receipt,
        own: Option<&Own>,
        s3: &S3,
    ) -> Result<Option<PathBuf>> {
        self.make_current(receipt, own, s3, false)
    }

    /// A gateway that may be out of date can add to the lab's record, but never overrules it.
    fn make_current(
        &self,
        receipt: &Receipt,
        own: Option<&Own>,
        s3: &S3,
        is_checked: bool,
    ) -> Result<Option<PathBuf>> {
        self.owner.admit(&tenant_of(receipt))?;
        let (is_stale, path) = (s3.may_be_stale(), self.path_for(receipt));
        if is_stale && self.knows_better(receipt, &path, own) {
            return Ok(None);
        }
        let unchecked = path.with_extension(UNCHECKED);
        // These marks are made first, so that an interruption never leaves the receipt without them.
        if !is_stale && own.is_none_or(|own| own.path != path || own.is_deleted) {
            self.rank_first(receipt, &path).with_context(|| cannot_keep(&self.folder))?;
        }
        if !is_checked {
            self.make_mark(&unchecked).with_context(|| cannot_keep(&self.folder))?;
        }
        self.keep(receipt, &path)?;
        if !is_stale {
            self.overrule(receipt, &path, own)?;
        }
        if is_checked && unchecked.is_file() {
            self.remove_mark(&unchecked).with_context(|| cannot_keep(&self.folder))?;
        }
        Ok(Some(path))
    }

    /// Puts a receipt above those from the tenant's other shards, if its number does not.
    fn rank_first(&self, receipt: &Receipt, path: &Path) -> io::Result<()> {
        let tenant = tenant_of(receipt);
        let is_rival = |it: &&TenantId| it.name == tenant.name && it.gateway != tenant.gateway;
        let top = lock(&self.top_ranks).iter().filter(|it| is_rival(&it.0)).map(|it| *it.1).max();
        let Some(top) = top.filter(|top| *top >= receipt.claim.entry.label.version) else {
            return Ok(());
        };
        path.parent().map_or(Ok(()), make_private)?;
        let rank = top.saturating_add(1).to_string();
        daemon::write_atomically(&path.with_extension(RANK), rank.as_bytes())
    }

    /// Whether the folder records something later than this version: another one, or a deletion.
    fn knows_better(&self, shown: &Receipt, path: &Path, own: Option<&Own>) -> bool {
        let mut marks = deletion_marks().into_iter().chain([SUPERSEDED.into()]);
        own.is_some_and(|own| own.outdates(shown))
            || marks.any(|mark| path.with_extension(mark).is_file())
            || (!path.exists() && self.lone_marks.has_one_after(path))
    }

    /// Changes the marks so that this receipt, which is kept at `path`, is the one that counts.
    fn overrule(&self, receipt: &Receipt, path: &Path, own: Option<&Own>) -> Result<()> {
        // If the file stood when this command began, a mark is from an `rm` that the gateway may
        // have taken after it showed this receipt.
        let stood = own.is_some_and(|own| own.path == path && !own.is_deleted);
        // So is a new mark of a version that the lab had no receipt for.
        let is_new = own.is_none_or(|own| !own.has_had(receipt));
        let marked = path.with_extension(DELETED).metadata().and_then(|it| it.modified());
        let stood = stood || (is_new && marked.is_ok_and(|time| time > self.opened));
        let mark = || {
            let marks = deletion_marks().into_iter().chain([SUPERSEDED, DELETING].map(Into::into));
            let marks = marks.map(|mark| path.with_extension(mark));
            marks
                .filter(|mark| !stood && mark.is_file())
                .try_for_each(|it| self.remove_mark(&it))?;
            let versions = own.iter().flat_map(|own| own.versions_beside(receipt));
            let mut later = versions.filter(|it| it.0 > receipt.claim.entry.label.version);
            later.try_for_each(|(_, path)| self.make_mark(&path.with_extension(SUPERSEDED)))
        };
        mark().with_context(|| cannot_keep(&self.folder))
    }

    /// Keeps the receipt of a later version whose bytes have been found to be those of `own`, since
    /// only the latest is renewed. That the lab deleted `own` says nothing of a later version.
    /// If a gateway that is up to date still shows `own` itself, a mark of its deletion is wrong.
    pub(super) fn follow(&self, own: &Own, shown: &Receipt, s3: &S3) -> Result<()> {
        let is_later = !own.is_version_of(shown) && !own.outdates(shown);
        if is_later || own.is_back(shown) {
            let accept = if own.is_unchecked { Self::accept_unchecked } else { Self::accept };
            accept(self, shown, Some(own), s3)?;
        }
        Ok(())
    }

    /// Records that the lab meant a file to go. Its receipt stays.
    pub(super) fn note_deletion(&self, own: &Own) -> Result<()> {
        self.note_answer(own).map(|()| own.forget_attempts())
    }

    /// The same for an `rm` that has yet to learn which version it hid, so that its id must stay.
    pub(super) fn note_answer(&self, own: &Own) -> Result<()> {
        self.make_mark(&own.path.with_extension(DELETED)).with_context(|| cannot_keep(&self.folder))
    }

    /// The same for an `rm` that had no answer, given the version that [`hidden_by_attempt`] found.
    pub(super) fn note_arrival(&self, own: &Own, hidden: u64) -> Result<()> {
        if hidden > own.version() {
            let tenant = tenant_of(&own.receipt);
            self.note_deletion_of(&Place::of(&own.receipt), hidden, &tenant)?;
        }
        self.note_deletion(own)
    }

    /// For a file that the lab has put again. The gateway may know the id of an `rm` from before this
    /// command, and must not be able to pass off a removal of the new version as that one.
    pub(super) fn withdraw_attempts(&self, own: &Own, saved: &Receipt) {
        for (version, path) in own.versions_beside(saved) {
            let mark = path.with_extension(DELETING);
            let marked = mark.metadata().and_then(|it| it.modified());
            if version < saved.claim.entry.label.version && marked.is_ok_and(|it| it < self.opened)
            {
                _ = self.remove_mark(&mark);
            }
        }
    }

    /// The same for a version that has no receipt here, in case another command is about to keep one.
    pub(super) fn note_deletion_of(
        &self,
        file: &Place,
        version: u64,
        tenant: &TenantId,
    ) -> Result<()> {
        self.make_mark(&self.path_of_version(file, version, tenant).with_extension(DELETED))
            .with_context(|| cannot_keep(&self.folder))
    }

    /// Records the id of a deletion before it is sent, since it goes on even if this command does
    /// not. An earlier attempt may still arrive, so all attempts on one version share an id.
    pub(super) async fn note_attempt(&self, own: &Own) -> Result<DeletionId> {
        if let Some(id) = own.pending_deletion() {
            return Ok(id);
        }
        let (id, mark) = (DeletionId(rand::random()), own.path.with_extension(DELETING));
        let write = move || daemon::write_atomically(&mark, id.to_string().as_bytes());
        daemon::blocking(write).await.with_context(|| cannot_keep(&self.folder))?;
        Ok(id)
    }

    /// Whether the lab itself deleted a file that the gateway does not list. An `rm` that had no
    /// answer counts only if a tombstone has its id.
    pub(super) async fn is_own_deletion(&self, own: &Own, s3: &S3) -> bool {
        let hidden = hidden_by_attempt(own, &self.checker, s3).await.ok().flatten();
        if let Some(hidden) = hidden {
            // If this fails, the next command asks again.
            _ = self.note_arrival(own, hidden);
        }
        own.is_deleted || hidden.is_some()
    }

    /// The files that the lab has saved and not deleted, and that the gateway does not list.
    pub(super) async fn missing(
        &self,
        kept: &Kept,
        is_listed: impl Fn(&str) -> bool,
        s3: &S3,
    ) -> Vec<Place> {
        let mut missing = Vec::new();
        for (_, own) in kept.files.iter().filter(|(key, _)| !is_listed(key)) {
            if !self.is_own_deletion(own, s3).await {
                missing.push(Place::of(&own.receipt));
            }
        }
        missing
    }
}

impl Drawer {
    /// Keeps a receipt that the lab had as a file, perhaps from a collaborator.
    pub(super) fn keep_given(&self, receipt: &Receipt) -> Result<PathBuf> {
        leave_unpinned(&self.folder).with_context(|| cannot_keep(&self.folder))?;
        let path = self.path_for(receipt);
        self.keep(receipt, &path).map(|()| path)
    }

    /// Keeps a receipt, unless it is masked and the sealed one is here.
    fn keep(&self, receipt: &Receipt, path: &Path) -> Result<()> {
        let entry = &receipt.claim.entry;
        let says_more = |kept: Receipt| {
            kept.form() == Form::Sealed
                && kept.claim.entry == *entry
                && likeness(receipt, &kept) == Likeness::Same
        };
        if receipt.form() == Form::Masked && read_checked(path, &self.checker).is_ok_and(says_more)
        {
            return Ok(());
        }
        self.write(receipt, path)
    }

    /// A new receipt is safe from a power cut only after [`Self::sync`], which does thousands at once.
    /// A gateway chooses version numbers, so reusing one must not replace the lab's own receipt.
    fn write(&self, receipt: &Receipt, path: &Path) -> Result<()> {
        self.unsynced.add(path, &self.folder);
        let label = &receipt.claim.entry.label;
        let folder = path.parent().unwrap_or(&self.folder);
        let kept = read_json::<Receipt>(path, "a receipt").ok();
        ensure!(
            kept.as_ref().is_none_or(|kept| have_same_checksums(kept, receipt)),
            "the gateway has given version {} to two different files, so do not trust it. \
             Your receipt for the first is {}",
            label.version_id(),
            path.display()
        );
        // A gateway that rescues a file saves the same version again. The first copy may come back.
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
            let file = file.persist(path)?;
            if is_elsewhere {
                rustix::fs::syncfs(file)?;
            }
            anyhow::Ok(())
        };
        if kept.as_ref() != Some(receipt) {
            write().with_context(|| cannot_keep(folder))?;
        }
        Ok(())
    }

    /// Keeps a receipt in place of one for the same version, even a sealed one, whose copy is gone.
    pub(super) fn replace(&self, receipt: &Receipt) -> Result<()> {
        self.write(receipt, &self.path_for(receipt)).and_then(|()| self.sync())
    }

    /// Makes an empty file, unless it is there.
    fn make_mark(&self, path: &Path) -> io::Result<()> {
        self.unsynced.add(path, &self.folder);
        if path.is_file() {
            return Ok(());
        }
        path.parent().map_or(Ok(()), make_private)?;
        File::create(path).map(drop)
    }

    fn remove_mark(&self, path: &Path) -> io::Result<()> {
        self.unsynced.add(path, &self.folder);
        fs::remove_file(path)
    }

    /// Has [`Self::sync`] also sync the name of a file that was fetched to `destination` or into it.
    pub(super) fn sync_name_too(&self, file: &Path, destination: &Path) {
        file.parent().inspect(|it| self.unsynced.add(it, destination.parent().unwrap_or(it)));
    }

    pub(super) fn sync(&self) -> Result<()> {
        self.unsynced.sync(&self.folder).with_context(|| cannot_keep(&self.folder))
    }

    /// What the receipts of the same tenant say of this one's file.
    pub(super) fn own_like(&self, receipt: &Receipt) -> Option<Own> {
        let (place, tenant) = (Place::of(receipt), tenant_of(receipt));
        let mut scan = self.scan(&place);
        scan.damaged.iter().for_each(|it| note(format_args!("warning: {}", it.message)));
        scan.take(|it| *it == tenant).remove(&place)
    }

    /// The receipts that are filed under this name.
    fn scan(&self, place: &Place) -> Scan {
        Scan::of_paths(self.paths_under(place).collect(), &self.checker)
    }

    /// Where those are.
    pub(super) fn paths_under(
        &self,
        place: &Place,
    ) -> impl Iterator<Item = Result<PathBuf, Damage>> {
        let stem = self.path_of(place);
        let folder = stem.parent().unwrap_or(&self.folder).to_owned();
        paths_in(folder, move |path| path.starts_with(&stem) || stem_of(path) == stem)
    }

    /// Saves later audits from reading the file again.
    pub(super) fn keep_hash(&self, receipt: &Receipt, hashed: &Hashed) -> Result<()> {
        let path = self.path_of_hash(receipt)?;
        let folder = path.parent().unwrap_or(&self.folder);
        make_private(folder).with_context(|| cannot_keep(folder))?;
        self.unsynced.add(folder, &self.folder);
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

    fn path_for(&self, receipt: &Receipt) -> PathBuf {
        let version = receipt.claim.entry.label.version;
        self.path_of_version(&Place::of(receipt), version, &tenant_of(receipt))
    }

    /// Where a version's receipt is, or belongs. Two shards can give one number, and a stored folder
    /// may have any shard's receipt under the plain name.
    fn path_of_version(&self, file: &Place, version: u64, tenant: &TenantId) -> PathBuf {
        let (stem, version) = (self.path_of(file), VersionId(version));
        let plain = stem.with_added_extension(format!("{version}.receipt"));
        let shard = tenant.gateway.to_string();
        let apart = stem.with_added_extension(format!("{version}-{shard:.12}.receipt"));
        let holder = read_checked(&plain, &self.checker).ok().map(|kept| tenant_of(&kept));
        let holder = holder.or_else(|| pinned(&self.folder).ok().flatten());
        let is_plain = holder.is_none_or(|it| it.gateway == tenant.gateway) && !apart.exists();
        if is_plain { plain } else { apart }
    }

    pub(super) fn path_of(&self, place: &Place) -> PathBuf {
        self.folder.join(filed_as(place))
    }
}

/// Where in a drawer a file's receipts are, but for their versions and endings. A part of a key that
/// cannot be a file's name goes by its hash.
pub(super) fn filed_as(place: &Place) -> PathBuf {
    let name = |part: &str| {
        let is_special = matches!(part, "" | "." | "..") || part.contains('\0');
        match is_special || part.len() > MAX_NAME_BYTES {
            true => blake3::hash(part.as_bytes()).to_string(),
            false => part.to_owned(),
        }
    };
    let parts = [place.bucket.as_str()].into_iter().chain(place.key.split_terminator('/'));
    parts.map(|part| name(&part.replace('/', "_"))).collect()
}

fn make_private(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)
}

fn cannot_keep(folder: &Path) -> String {
    format!("cannot keep receipts in {}, so pass another --receipts", folder.display())
}
