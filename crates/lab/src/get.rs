//! `get`. A file gets its name only once it is whole, synced and checked.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::Args;
use client::Reader;
use client::s3::{Listed, Stamp};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use protocol::{Peer, Receipt};
use tokio::sync::OnceCell;

use super::attributes::Attributes;
use super::contents::{Likeness, OLDER, likeness, other_bytes};
use super::draft::{Draft, is_draft_name};
use super::drawer::{MISSING, OUTDATED};
use super::goal::{Goal, Route};
use super::kept::{Damage, Own};
use super::lab_key::LabKey;
use super::pipe::write_checked;
use super::place::{Place, Source, is_marker};
use super::progress::Share;
use super::receipt::{check_file_with_key, read_checked};
use super::restore::Latest;
use super::retry::{despite_busy_nodes, despite_one_bad_gateway};
use super::spread::spread;
use super::transfer::{Done, Transfer, TransferOptions, accept};
use super::turns::{SMALL_PER_LARGE, Turns, within_open_files};
use super::upkeep::Upkeep;
use crate::output::{Output, count, note};
use crate::values::{self, PathOrDash};

const DOWNLOADS_AT_ONCE: usize = 16;
const ONLY_ONE_FILE: &str =
    "a folder cannot go to standard output: name one file, or a path for it";

#[derive(Args)]
pub struct Get {
    /// A file or a folder at a gateway; or a receipt or a folder of receipts, to read straight from
    /// the nodes.
    #[arg(value_name = "s3://BUCKET/PREFIX|RECEIPT|RECEIPTS/BUCKET")]
    from: Source,
    /// Where to put it, or `-` to write one file to standard output.
    path: PathOrDash,
    /// A running node, in case the verifiers and all the nodes in the receipt are gone. Repeatable.
    // None by default, since the receipt already names nodes to start from. Name one if the search
    // for a file's holders fails: it gives the reader another start. The gain was not measured. See
    // journal/reading-without-verifiers.md.
    #[arg(long = "node", value_name = "KEY@HOST:PORT", value_parser = values::peer)]
    nodes: Vec<Peer>,
    /// Take what the gateway shows as true, even if your own receipts are for other bytes or more files,
    /// and replace local files that are saved nowhere.
    // It lets you take a colleague's overwrite or deletion. Off by default, since a gateway could
    // otherwise roll a file back over your own copy. Use it once you know that the change was
    // meant. The gain was not measured. See journal/bug-rollback-unnoticed.md.
    #[arg(long)]
    accept_changes: bool,
    /// Fetch only the file of this name, even if a folder has the same name.
    // It gets a file that is named like a folder. Off by default, since a forgotten slash would
    // then leave out the whole folder unnoticed. Use it when you do mean the file. The gain was not
    // measured. See journal/bug-file-hid-a-folder.md.
    #[arg(long)]
    only_file: bool,
    #[command(flatten)]
    key: LabKey,
    #[command(flatten)]
    options: TransferOptions,
    #[arg(skip)]
    upkeep: Box<OnceCell<Option<Upkeep>>>,
}

impl Get {
    pub async fn run(self, out: Output) -> Result<()> {
        let out = if self.path.is_dash() { out.leaving_stdout()? } else { out };
        match &self.from {
            Source::Gateway(place) => self.through_gateway(place, out).await,
            Source::Receipt(file) => self.straight_from_nodes(file, out).await,
            Source::Receipts(folder) => self.restore(folder, out).await,
        }
    }

    async fn through_gateway(&self, from: &Place, out: Output) -> Result<()> {
        let s3 = self.options.endpoint.connect()?;
        let drawer = self.options.own_drawer()?;
        // A file that is saved between these two must not look as if it were missing.
        let kept = drawer.own_in_background(from);
        let all = despite_one_bad_gateway(async || from.everything(&s3).await);
        let (mut kept, all) = tokio::join!(kept, all);
        if self.accept_changes {
            kept.damaged.drain(..).for_each(|it| note(format_args!("warning: {}", it.message)));
        }
        let mut all = all.with_context(|| from.to_string())?;
        if self.only_file {
            kept.files.retain(|key, _| *key == from.key);
            all.retain(|file| file.key == from.key);
        }
        for folder in empty_folders(&all) {
            note(format_args!(
                "warning: skipping {}, an empty folder",
                from.with_key(folder.into())
            ));
        }
        let files = Place::only_files(all);
        let listed_keys: BTreeSet<_> = files.iter().map(|file| file.key.as_str()).collect();
        let is_file = listed_keys.contains(from.key.as_str());
        ensure!(
            from.is_folder() || listed_keys.len() == 1 || !is_file,
            "{from} is both a file and a folder: end it with `/` for the folder, or pass --only-file"
        );
        let missing = drawer.missing(&kept, |key| listed_keys.contains(key), &s3).await;
        missing.iter().for_each(|file| note(format_args!("warning: {file}: {MISSING}")));
        from.check_some(&files)?;
        ensure!(!self.path.is_dash() || (is_file && files.len() == 1), ONLY_ONE_FILE);
        // Otherwise the gateway could choose which of the destination's files are written.
        ensure!(
            from.is_folder()
                || self.accept_changes
                || missing.iter().all(|it| (it.key == from.key) == is_file),
            "your receipts have {from} as a {}, and the gateway does not, so nothing was fetched. To take \
             what it shows, pass --accept-changes",
            if is_file { "folder" } else { "file" }
        );
        let sizes = files.iter().map(|file| file.size_bytes.unwrap_or_default());
        let transfer = Transfer::new(&drawer.checker, sizes, out);
        let turns = Turns::new(DOWNLOADS_AT_ONCE);
        let (reader, spellings) = (OnceCell::new(), Spellings::of(&listed_keys));
        let download = async |listed: &Listed| {
            let _turn = turns.take(listed.size_bytes.unwrap_or_default()).await;
            let share = transfer.progress.share(listed.size_bytes.unwrap_or_default());
            let file = from.with_key(listed.key.clone());
            check_not_a_folder(&file.key, &listed_keys).with_context(|| file.to_string())?;
            let path = match file.key.strip_prefix(&from.join("").key).filter(|_| !self.only_file) {
                Some(name) => within(&self.path, name)?,
                None => self.path_for_one(&file)?,
            };
            let fetched = async {
                let ask = async || s3.receipt(&file.bucket, &file.key).await;
                let shown = file.own(despite_one_bad_gateway(ask).await?)?;
                // The receipt bounds what is written, so it is checked first.
                let checker = drawer.checker.clone();
                let verified = daemon::blocking(move || checker.verify(&shown).map(|()| shown));
                let shown =
                    verified.await.context("its receipt does not hold, so it was not kept")?;
                drawer.check_tenant(&shown)?;
                if let Some(damage) = kept.damage_to(&file, &drawer) {
                    bail!("{}. To take the gateway's word, pass --accept-changes", damage.message);
                }
                let own = kept.files.get(&file.key);
                ensure!(
                    self.accept_changes || own.is_none_or(|own| !own.outdates(&shown)),
                    "{OLDER}: `get` your own receipt instead, or pass --accept-changes"
                );
                own.inspect(|own| transfer.progress.aside(|| own.warn_if_back(&shown)));
                let goal = self.goal(&path, own, Route::Gateway(&s3), &transfer);
                spellings.check_told_apart(&file.key, &goal, &shown)?;
                let encrypted = self.key.cipher(&shown, 0)?.map(|_| shown.claim.clone());
                let rest = async |start| {
                    let Some(claim) = &encrypted else {
                        let ask = async || s3.get_from(&file.bucket, &file.key, start).await;
                        let bytes = despite_busy_nodes(ask).await?;
                        return Ok(bytes.err_into().left_stream());
                    };
                    // The nodes need no key, so the gateway is not shown it again.
                    let reader = reader.get_or_try_init(async || self.reader()).await?;
                    Ok(reader
                        .read(claim, start..claim.entry.size_bytes())
                        .err_into()
                        .right_stream())
                };
                let (done, shown) = self.deliver(shown, rest, &goal, &transfer, share).await?;
                drawer.sync_name_too(&path, &self.path);
                let mut kept = None;
                if self.may_keep(&shown, own, &path, &transfer).await {
                    kept = accept(&drawer, &shown, own, &s3).await?;
                    if kept.is_none() {
                        transfer
                            .progress
                            .aside(|| note(format_args!("warning: {file}: {OUTDATED}")));
                    }
                }
                transfer.show(done, &path, &shown, kept.as_deref())
            };
            fetched.await.with_context(|| file.to_string())
        };
        let unlisted = kept.damage_apart_from(from, &files, &drawer).map(Damage::error).map(Err);
        let at_once = within_open_files(DOWNLOADS_AT_ONCE * SMALL_PER_LARGE);
        spread(&files, at_once, download, async |outcomes| {
            transfer.finish(&drawer, outcomes.chain(stream::iter(unlisted))).await
        })?;
        ensure!(
            missing.is_empty() || self.accept_changes,
            "the gateway no longer lists {} that you saved, as named above",
            count(missing.len() as u64, "file")
        );
        Ok(())
    }

    fn reader(&self) -> Result<Reader> {
        let reader = Reader::new(self.options.trust.file.visit()?);
        reader.add_contacts(&self.nodes);
        // A search may connect to every node. Under a low limit it only finds fewer of them.
        _ = daemon::raise_open_files_limit();
        Ok(reader)
    }

    async fn restore(&self, folder: &Path, out: Output) -> Result<()> {
        ensure!(!self.path.is_dash(), ONLY_ONE_FILE);
        let (reader, checker) = (self.reader()?, self.options.trust.checker()?);
        let tenant = self.options.drawer.tenant.as_deref();
        let Latest { files, failures } = Latest::in_folder(folder, tenant, &checker)?;
        let size = |own: &Own| own.receipt.claim.entry.size_bytes();
        let transfer = Transfer::new(&checker, files.iter().map(|(_, own)| size(own)), out);
        let names = files.iter().map(|(name, _)| name.as_str()).collect();
        let spellings = Spellings::of(&names);
        let downloads = stream::iter(&files).map(async |(name, own)| {
            let (receipt, end) = (&own.receipt, size(own));
            let share = transfer.progress.share(end);
            let rest = async |start| {
                reader.allow_search(receipt);
                Ok(reader.read(&receipt.claim, start..end).err_into())
            };
            let fetched = async {
                check_not_a_folder(name, &names)?;
                let path = within(&self.path, name)?;
                let goal = self.goal(&path, Some(own), Route::Nodes(&reader), &transfer);
                spellings.check_told_apart(name, &goal, receipt)?;
                let (done, _) = fetch(receipt.clone(), rest, &goal, &transfer, share).await?;
                transfer.show(done, &path, receipt, Some(&own.path))
            };
            let file = || format!("{} ({})", Place::of(receipt), own.path.display());
            fetched.await.with_context(file)
        });
        let failures = stream::iter(failures).map(Err);
        transfer
            .progress
            .follow(downloads.buffer_unordered(DOWNLOADS_AT_ONCE).chain(failures))
            .await
    }

    async fn straight_from_nodes(&self, receipt: &Path, out: Output) -> Result<()> {
        let reader = self.reader()?;
        let drawer = self.options.drawer.open(self.options.trust.key()?)?;
        let receipt = read_checked(receipt, &drawer.checker)?;
        reader.allow_search(&receipt);
        let (path, end) =
            (self.path_for_one(&Place::of(&receipt))?, receipt.claim.entry.size_bytes());
        let transfer = Transfer::new(&drawer.checker, [end].into_iter(), out);
        let rest = async |start| Ok(reader.read(&receipt.claim, start..end).err_into());
        let fetched = async {
            let share = transfer.progress.share(end);
            let own = drawer.own_like(&receipt);
            let goal = self.goal(&path, own.as_ref(), Route::Nodes(&reader), &transfer);
            let (done, receipt) =
                self.deliver(receipt.clone(), rest, &goal, &transfer, share).await?;
            drawer.sync_name_too(&path, &self.path);
            let may_keep = self.may_keep(&receipt, own.as_ref(), &path, &transfer).await;
            let kept = may_keep.then(|| drawer.keep_given(&receipt)).transpose()?;
            transfer.show(done, &path, &receipt, kept.as_deref())
        };
        transfer.finish(&drawer, stream::once(fetched)).await
    }

    /// Fetches a file to its goal, or to standard output.
    async fn deliver<S: Stream<Item = Result<Bytes>>>(
        &self,
        receipt: Receipt,
        rest: impl AsyncFnOnce(u64) -> Result<S>,
        goal: &Goal<'_>,
        transfer: &Transfer,
        share: Share<'_>,
    ) -> Result<(Done, Receipt)> {
        if !self.path.is_dash() {
            return fetch(receipt, rest, goal, transfer, share).await;
        }
        let own = goal.to_agree_with(&receipt).map(|own| &own.receipt);
        let own = own.filter(|own| likeness(own, &receipt) != Likeness::Same);
        write_checked(&receipt, own, rest(0).await?, &self.key, &share).await?;
        Ok((Done::Fetched, receipt))
    }

    /// The receipt that the file at `path` was checked against is kept, unless it would supersede the
    /// lab's own with other bytes. Audits would then approve of a version that nobody has accepted.
    async fn may_keep(
        &self,
        shown: &Receipt,
        own: Option<&Own>,
        path: &Path,
        transfer: &Transfer,
    ) -> bool {
        if let Some(Own { receipt: own, .. }) = own.filter(|_| !self.accept_changes)
            // What went to standard output was checked against both on its way.
            && !self.path.is_dash()
            && matches!(likeness(own, shown), Likeness::Different | Likeness::Unknown)
            && check_file_with_key(own.clone(), &transfer.checker, path, &self.key).await.is_err()
        {
            let warning = format!("warning: {}: {}", Place::of(own), other_bytes(own, shown));
            transfer.progress.aside(|| note(warning));
            return false;
        }
        true
    }

    fn goal<'a>(
        &'a self,
        path: &'a Path,
        own: Option<&'a Own>,
        route: Route<'a>,
        transfer: &'a Transfer,
    ) -> Goal<'a> {
        let (destination, accepts_changes) = (&*self.path, self.accept_changes);
        Goal {
            path,
            destination,
            accepts_changes,
            own,
            key: &self.key,
            checker: &transfer.checker,
            trust: &self.options.trust,
            route,
            upkeep: &self.upkeep,
        }
    }

    fn path_for_one(&self, file: &Place) -> Result<PathBuf> {
        let is_folder = self.path.is_dir() || self.path.to_string_lossy().ends_with('/');
        match is_folder && !self.path.is_dash() {
            true => within(&self.path, file.key.rsplit('/').next().unwrap_or_default()),
            false => Ok(self.path.to_path_buf()),
        }
    }
}

/// The markers of folders that have nothing in them. A listing is sorted, so their contents would come next.
fn empty_folders(all: &[Listed]) -> impl Iterator<Item = &str> {
    let next_keys = all.iter().map(|file| file.key.as_str()).skip(1).chain([""]);
    all.iter()
        .zip(next_keys)
        .filter(|(file, next)| is_marker(file) && !next.starts_with(&file.key))
        .map(|(file, _)| file.key.as_str())
}

/// A disk cannot have both. If the file came first, it would keep out all that is in the folder.
fn check_not_a_folder(name: &str, all: &BTreeSet<&str>) -> Result<()> {
    let folder = format!("{name}/");
    ensure!(
        all.range(folder.as_str()..).next().is_none_or(|next| !next.starts_with(&folder)),
        "a folder has the same name, so fetch this file by itself, to another"
    );
    Ok(())
}

/// The first of each group of names that differ only in case.
struct Spellings<'a>(HashMap<String, &'a str>);

impl<'a> Spellings<'a> {
    fn of(names: &BTreeSet<&'a str>) -> Self {
        Self(names.iter().rev().map(|name| (name.to_uppercase(), *name)).collect())
    }

    /// On a disk that ignores case, only the first of a group is fetched.
    fn check_told_apart(&self, name: &str, goal: &Goal<'_>, receipt: &Receipt) -> Result<()> {
        let first = self.0.get(&name.to_uppercase()).unwrap_or(&name);
        ensure!(
            *first == name || !Draft::open(goal, receipt)?.ignores_case(),
            "this disk ignores case, and would take it for `{first}`: fetch it by itself, to \
             another name"
        );
        Ok(())
    }
}

/// Whoever chose a name must not get to write outside the folder, nor over another file.
fn within(folder: &Path, name: &str) -> Result<PathBuf> {
    let plain = name.split('/').all(|it| !matches!(it, "" | "." | "..") && !is_draft_name(it));
    ensure!(plain, "`{name}` is not safe as a path: fetch it by its full name, to a file");
    // A link in the file's own place is replaced, and never written through.
    for parent in Path::new(name).ancestors().skip(1).filter(|it| !it.as_os_str().is_empty()) {
        let parent = folder.join(parent);
        ensure!(
            !parent.is_symlink(),
            "{} is a symbolic link, which `get` does not follow: fetch to another folder",
            parent.display()
        );
    }
    Ok(folder.join(name))
}

/// Asks `rest` only for what is not here yet. The receipt must have been verified.
async fn fetch<S: Stream<Item = Result<Bytes>>>(
    receipt: Receipt,
    rest: impl AsyncFnOnce(u64) -> Result<S>,
    goal: &Goal<'_>,
    transfer: &Transfer,
    share: Share<'_>,
) -> Result<(Done, Receipt)> {
    let (Goal { path, key, .. }, size_bytes) = (goal, receipt.claim.entry.size_bytes());
    // A draft that is whole would otherwise fail its check for want of the key, and be thrown away.
    key.cipher(&receipt, 0)?;
    let replaced = Stamp::of(path).ok();
    if goal.holds(&receipt).await {
        share.skip(size_bytes);
        return Ok((Done::Skipped, receipt));
    }
    goal.check_nothing_is_lost().await?;
    goal.check_accepted(&receipt, None).await?;
    if Attributes::in_receipt(&receipt).is_link() {
        let warning = format!(
            "warning: {} was a symbolic link, and is fetched as a file that holds its target",
            Place::of(&receipt)
        );
        transfer.progress.aside(|| note(warning));
    }
    let mut draft = Draft::open(goal, &receipt)?;
    if draft.size_bytes > 0 {
        share.skip(draft.size_bytes);
    }
    let mut cipher = key.cipher(&receipt, draft.size_bytes)?;
    let plaintext =
        |bytes: Bytes| cipher.as_mut().map_or(bytes.clone(), |it| it.applied_to(&bytes).into());
    let rest = match draft.size_bytes < size_bytes {
        true => Some(rest(draft.size_bytes).await?),
        false => None,
    };
    draft.fill(stream::iter(rest).flatten().map_ok(plaintext), &receipt, goal, &share).await?;
    Ok((Done::Fetched, draft.finish(receipt, goal, replaced).await?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_cannot_lead_out_of_the_folder() {
        assert_eq!(within(Path::new("out"), "a/b..c").unwrap(), Path::new("out/a/b..c"));
        for name in ["../a", "a/../../b", "/etc/passwd", "a//b", "./a", ""] {
            assert!(within(Path::new("out"), name).is_err(), "{name}");
        }
    }

    #[test]
    fn a_name_cannot_be_that_of_another_file_s_draft() {
        for name in [".lanternvault-0123456789abcdef.part", "a/.LanternVault-0A.PART"] {
            assert!(within(Path::new("out"), name).is_err(), "{name}");
        }
    }
}
