//! Where files are: `s3://bucket/key`, or receipts on disk.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use client::s3::{Listed, S3, S3Error};
use protocol::Receipt;

use crate::options::warn_if_out_of_date;
use crate::values::refuse_dash;

use super::retry::{despite_outages, despite_proxy_errors};

const SCHEME: &str = "s3://";

/// A file in a bucket, or a folder of them.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Place {
    pub(super) bucket: String,
    pub(super) key: String,
}

/// Saved files.
#[derive(Clone)]
pub(super) enum Source {
    Gateway(Place),
    Receipt(PathBuf),
    /// A folder of receipts.
    Receipts(PathBuf),
}

impl Place {
    /// The name that a receipt is for.
    pub(super) fn of(receipt: &Receipt) -> Self {
        let label = &receipt.claim.entry.label;
        Self { bucket: label.bucket.clone(), key: label.key.clone() }
    }

    /// Whether the name can only be a folder's.
    pub(super) fn is_folder(&self) -> bool {
        self.key.is_empty() || self.key.ends_with('/')
    }

    /// What is called `name` in this folder.
    pub(super) fn join(&self, name: &str) -> Self {
        let slash = if self.is_folder() { "" } else { "/" };
        self.with_key(format!("{}{slash}{name}", self.key))
    }

    /// Whether `file` is this one, or is in this folder.
    pub(super) fn covers(&self, file: &Self) -> bool {
        self == file || (self.bucket == file.bucket && file.key.starts_with(&self.join("").key))
    }

    /// Lists what begins with this name, or only the folder if the access key reaches no more.
    pub(super) async fn list<T>(
        &self,
        with_prefix: impl AsyncFn(&str) -> Result<T, S3Error>,
    ) -> Result<T, S3Error> {
        match with_prefix(&self.key).await {
            Err(error) if error.is_denied() && !self.is_folder() => {
                with_prefix(&self.join("").key).await
            }
            listed => listed,
        }
    }

    /// The file of this name and all in the folder of this name, with the markers by which other
    /// tools keep folders.
    pub(super) async fn everything(&self, s3: &S3) -> Result<Vec<Listed>, S3Error> {
        Ok(self.survey(s3).await?.0)
    }

    /// The same, and the place that was listed. A key for the folder of this name is not shown the
    /// file of this name, so its absence then means nothing.
    pub(super) async fn survey(&self, s3: &S3) -> Result<(Vec<Listed>, Self), S3Error> {
        let survey = async |prefix: &str| {
            Ok((s3.survey(&self.bucket, prefix, None).await?, self.with_key(prefix.into())))
        };
        let (mut all, reached) = self.list(survey).await?;
        warn_if_out_of_date(s3);
        all.retain(|file| self.covers(&self.with_key(file.key.clone())));
        Ok((all, reached))
    }

    /// The file of this name, and all the files in the folder of this name. There can be both.
    async fn listed(&self, s3: &S3) -> Result<Vec<Listed>, S3Error> {
        Ok(Self::only_files(self.everything(s3).await?))
    }

    /// The newest version of each file here, by key. S3's listing of files does not give it.
    pub(super) async fn versions(&self, s3: &S3) -> Result<BTreeMap<String, u64>> {
        let survey = async |prefix: &str| s3.dated_survey(&self.bucket, prefix, "").await;
        let page = despite_proxy_errors(async || self.list(&survey).await).await;
        let files = page.with_context(|| self.to_string())?.files.into_iter();
        Ok(files.filter_map(|file| Some((file.key, file.version?))).collect())
    }

    /// Narrows [`Self::everything`] to [`Self::listed`].
    pub(super) fn only_files(mut files: Vec<Listed>) -> Vec<Listed> {
        files.retain(|file| !is_marker(file));
        files
    }

    /// As [`Self::listed`], but there must be some.
    pub(super) async fn files(&self, s3: &S3) -> Result<Vec<Listed>> {
        self.require_some(self.listed(s3).await.with_context(|| self.to_string())?)
    }

    pub(super) fn require_some(&self, files: Vec<Listed>) -> Result<Vec<Listed>> {
        self.check_some(&files).map(|()| files)
    }

    pub(super) fn check_some(&self, files: &[Listed]) -> Result<()> {
        ensure!(!files.is_empty(), "there is no file or folder at {self}: check the name");
        Ok(())
    }

    /// The gateway's receipt for this name, not yet checked.
    pub(super) async fn receipt(&self, s3: &S3) -> Result<Receipt> {
        self.own(s3.receipt(&self.bucket, &self.key).await?)
    }

    /// For the middle of a long command, where a gateway that is away must not pass for an absent file.
    pub(super) async fn receipt_despite_outages(&self, s3: &S3) -> Result<Receipt> {
        self.own(despite_outages(async || s3.receipt(&self.bucket, &self.key).await).await?)
    }

    /// The same, and whether a write to this name is in flight, such as one that was interrupted.
    pub(super) async fn current_receipt(&self, s3: &S3) -> Result<(Receipt, bool)> {
        let ask = async || s3.current_receipt(&self.bucket, &self.key).await;
        let (receipt, is_being_written) = despite_outages(ask).await?;
        Ok((self.own(receipt)?, is_being_written))
    }

    /// Fails unless a receipt is for this name.
    pub(super) fn own(&self, receipt: Receipt) -> Result<Receipt> {
        ensure!(
            Self::of(&receipt) == *self,
            "the gateway gave another file's receipt: do not trust it"
        );
        Ok(receipt)
    }

    pub(super) fn with_key(&self, key: String) -> Self {
        Self { bucket: self.bucket.clone(), key }
    }
}

/// Whether it only stands for a folder. With bytes in it, it is a file whatever its name.
pub(super) fn is_marker(file: &Listed) -> bool {
    file.key.ends_with('/') && file.size_bytes.unwrap_or_default() == 0
}

impl FromStr for Place {
    type Err = &'static str;

    fn from_str(url: &str) -> Result<Self, Self::Err> {
        let path = url.strip_prefix(SCHEME).unwrap_or_default();
        match path.split_once('/').unwrap_or((path, "")) {
            ("", _) => Err("write it as s3://bucket/name"),
            (bucket, key) => Ok(Self { bucket: bucket.into(), key: key.into() }),
        }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{SCHEME}{}/{}", self.bucket, self.key)
    }
}

impl FromStr for Source {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.starts_with(SCHEME) {
            true => text.parse().map(Self::Gateway),
            false if let Err(why) = refuse_dash(Path::new(text)) => Err(why),
            false if Path::new(text).is_dir() => Ok(Self::Receipts(text.into())),
            false => Ok(Self::Receipt(text.into())),
        }
    }
}
