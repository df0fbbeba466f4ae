//! `get`. A file gets its name only once it is whole, synced and checked.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::pin::pin;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Args;
use client::s3::S3;
use client::{Checker, Reader};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use protocol::{NetworkKey, Receipt};
use tokio::io::AsyncWriteExt;

use super::place::{Place, Source};
use super::receipt::{check_file, read_checked};
use super::{finish_all, show_checked};
use crate::options::{Endpoint, Trust};
use crate::output::Output;

const DOWNLOADS_AT_ONCE: usize = 16;

#[derive(Args)]
pub(crate) struct Get {
    /// A file or a folder at a gateway; or a receipt, to read straight from the nodes.
    #[arg(value_name = "s3://BUCKET/PREFIX|RECEIPT")]
    from: Source,
    /// Where to put it.
    path: PathBuf,
    #[command(flatten)]
    endpoint: Endpoint,
    #[command(flatten)]
    trust: Trust,
}

impl Get {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        match &self.from {
            Source::Gateway(place) => self.through_gateway(place, out).await,
            Source::Receipt(file) => self.straight_from_nodes(file, out).await,
        }
    }

    async fn through_gateway(&self, from: &Place, out: Output) -> Result<()> {
        let (s3, network) = (self.endpoint.connect()?, self.trust.key()?);
        let files = from.files(&s3).await?;
        let downloads = stream::iter(&files).map(async |file| {
            let path = match file.key.strip_prefix(&from.join("").key) {
                Some(name) => within(&self.path, name)?,
                None => self.path_for_one(file)?,
            };
            download(&s3, network, file, &path, out).await.with_context(|| file.to_string())
        });
        finish_all(downloads.buffer_unordered(DOWNLOADS_AT_ONCE)).await
    }

    async fn straight_from_nodes(&self, receipt: &Path, out: Output) -> Result<()> {
        let (reader, network) = (Reader::new(self.trust.file.visit()?), self.trust.key()?);
        let receipt = read_checked(receipt, &network)?;
        let path = self.path_for_one(&Place::of(&receipt))?;
        let bytes = reader.read(&receipt.claim, 0..receipt.claim.entry.size_bytes());
        keep(bytes.err_into(), receipt, network, &path, out).await
    }

    fn path_for_one(&self, file: &Place) -> Result<PathBuf> {
        match self.path.is_dir() || self.path.to_string_lossy().ends_with('/') {
            true => within(&self.path, file.key.rsplit('/').next().unwrap_or_default()),
            false => Ok(self.path.clone()),
        }
    }
}

/// Whoever chose a name must not get to write outside the folder, nor over another file.
fn within(folder: &Path, name: &str) -> Result<PathBuf> {
    let plain = name.split('/').all(|part| !matches!(part, "" | "." | ".."));
    ensure!(plain, "`{name}` is not safe as a path: fetch it by its full name, to a file");
    Ok(folder.join(name))
}

async fn download(
    s3: &S3,
    network: NetworkKey,
    file: &Place,
    path: &Path,
    out: Output,
) -> Result<()> {
    let receipt = file.receipt(s3).await?;
    let bytes = s3.get_stream(&file.bucket, &file.key).await?;
    keep(bytes.err_into(), receipt, network, path, out).await
}

async fn keep(
    bytes: impl Stream<Item = Result<Bytes>>,
    receipt: Receipt,
    network: NetworkKey,
    path: &Path,
    out: Output,
) -> Result<()> {
    let cannot_write = || format!("cannot write {}", path.display());
    let draft = draft_beside(path).with_context(cannot_write)?;
    let mut file = tokio::fs::File::from_std(draft.reopen()?);
    let mut bytes = pin!(bytes);
    while let Some(chunk) = bytes.try_next().await? {
        file.write_all(&chunk).await.with_context(cannot_write)?;
    }
    file.flush().await.with_context(cannot_write)?;
    file.sync_all().await.with_context(cannot_write)?;
    let receipt = check_file(receipt, &Checker::new(network), draft.path()).await;
    let receipt = receipt.context("what arrived fails its check and was not kept; try again")?;
    draft.persist(path).with_context(cannot_write)?;
    show_checked("fetched", path, &receipt, out)
}

fn draft_beside(path: &Path) -> Result<tempfile::NamedTempFile> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().unwrap_or(&path);
    std::fs::create_dir_all(folder)?;
    let as_umask_allows = Permissions::from_mode(0o666);
    Ok(tempfile::Builder::new().permissions(as_umask_allows).tempfile_in(folder)?)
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
}
