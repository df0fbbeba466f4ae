//! Where `get` puts a file, and whether it may replace what is there.

use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::pin::pin;

use anyhow::{Result, bail, ensure};
use client::s3::{S3, make_beneath};
use client::{Checker, DataCheck, Reader};
use futures::TryStreamExt;
use protocol::Receipt;
use tokio::sync::OnceCell;

use super::contents::{Likeness, likeness, read_and_check};
use super::kept::Own;
use super::lab_key::LabKey;
use super::receipt::check_file_with_key;
use super::retry::despite_busy_nodes;
use super::upkeep::Upkeep;
use crate::options::Trust;

/// Where a `get` reads from.
#[derive(Clone, Copy)]
pub(super) enum Route<'a> {
    Gateway(&'a S3),
    Nodes(&'a Reader),
}

impl Route<'_> {
    async fn check_readable(self, receipt: &Receipt) -> Result<()> {
        match self {
            Self::Nodes(reader) => {
                reader.allow_search(receipt);
                read_and_check(reader, None, receipt, |_| ()).await
            }
            Self::Gateway(s3) => {
                let bytes = despite_busy_nodes(async || s3.get_version(receipt).await).await?;
                let (mut bytes, mut check) = (pin!(bytes), DataCheck::new(receipt)?);
                while let Some(chunk) = bytes.try_next().await? {
                    check.update(&chunk)?;
                }
                Ok(check.finish()?)
            }
        }
    }
}

pub(super) struct Goal<'a> {
    pub(super) path: &'a Path,
    /// What the user gave: that very path, or a folder around it.
    pub(super) destination: &'a Path,
    pub(super) accepts_changes: bool,
    /// What the lab's receipts say of the file that is being fetched.
    pub(super) own: Option<&'a Own>,
    pub(super) key: &'a LabKey,
    pub(super) checker: &'a Checker,
    pub(super) route: Route<'a>,
    pub(super) trust: &'a Trust,
    /// The verifiers are asked only once a file is to be replaced.
    pub(super) upkeep: &'a OnceCell<Option<Upkeep>>,
}

impl Goal<'_> {
    /// Opens the folder that the file goes in, through no link but those that the user named.
    pub(super) fn make_folder(&self) -> io::Result<OwnedFd> {
        let folder = self.path.parent().unwrap_or(self.path);
        match folder.strip_prefix(self.destination) {
            Ok(names) => make_beneath(self.destination, names),
            Err(_) => make_beneath(folder, Path::new("")),
        }
    }

    /// Whether the file that is there has exactly the bytes of this receipt.
    pub(super) async fn holds(&self, receipt: &Receipt) -> bool {
        self.has_bytes_of(self.path, receipt).await
    }

    async fn has_bytes_of(&self, path: &Path, receipt: &Receipt) -> bool {
        let size_bytes = receipt.claim.entry.size_bytes();
        path.metadata().is_ok_and(|here| here.is_file() && here.len() == size_bytes)
            && check_file_with_key(receipt.clone(), self.checker, path, self.key).await.is_ok()
    }

    /// Fails if a file that the user did not name is there, and no receipt could bring it back.
    pub(super) async fn check_nothing_is_lost(&self) -> Result<()> {
        let is_file = self.path.symlink_metadata().is_ok_and(|it| it.is_file());
        if !is_file || self.path == self.destination || self.accepts_changes {
            return Ok(());
        }
        let mut bytes = "bytes that none of your receipts for this file is for";
        for receipt in self.own.iter().flat_map(|own| own.all_receipts(self.checker)) {
            if self.holds(&receipt).await {
                if self.is_kept(&receipt).await {
                    return Ok(());
                }
                bytes = "the bytes of a version that is not shown to be kept any more";
            }
        }
        bail!(
            "{} has {bytes}, so it was left as it is. `put` it or move it away, or pass \
             --accept-changes to replace it",
            self.path.display()
        )
    }

    /// A receipt stays valid after its term is over or its replicas are lost.
    async fn is_kept(&self, receipt: &Receipt) -> bool {
        let connect = async || Upkeep::if_named(self.trust).await.ok().flatten();
        if let Some(upkeep) = self.upkeep.get_or_init(connect).await
            && let Ok(is_kept) = upkeep.keeps(receipt).await
        {
            return is_kept;
        }
        Box::pin(self.route.check_readable(receipt)).await.is_ok()
    }

    /// The lab's own record, if this version is a change unless it has the same bytes. An older
    /// receipt is how a lab goes back. A newer one may be straight from a gateway.
    pub(super) fn to_agree_with(&self, shown: &Receipt) -> Option<&Own> {
        self.own.filter(|own| !self.accepts_changes && !own.outdates(shown))
    }

    /// Fails if a version that the lab has not accepted would replace a file. Where only the bytes
    /// can tell whether it is a change, this passes until it is given them as `fetched`.
    pub(super) async fn check_accepted(
        &self,
        shown: &Receipt,
        fetched: Option<&Path>,
    ) -> Result<()> {
        let Some(own) = self.to_agree_with(shown).filter(|_| self.path.is_file()) else {
            return Ok(());
        };
        let is_same = match (likeness(&own.receipt, shown), fetched) {
            (Likeness::Same, _) | (Likeness::Unknown, None) => true,
            (Likeness::Unknown, Some(fetched)) => self.has_bytes_of(fetched, &own.receipt).await,
            (Likeness::Older | Likeness::Different, _) => false,
        };
        ensure!(
            is_same,
            "version {} has other bytes than your own receipt, so {} was left as it is. If it was \
             meant to be overwritten, pass --accept-changes, which discards any edits of yours; if \
             not, `put` it again",
            shown.claim.entry.label.version_id(),
            self.path.display()
        );
        Ok(())
    }
}
