//! Compares an anchor with the blocks on disk, before consensus is started from it.

use std::panic::AssertUnwindSafe;

use commonware_cryptography::Digestible;
use commonware_storage::archive::{Archive as _, Identifier, prunable::Archive};
use futures::FutureExt;

use crate::proposal::Proposal;
use crate::runtime::Runtime;
use crate::types::{Context, Digest};
use crate::{Anchor, Config, Error, storage};

/// How an anchor relates to a verifier's log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Placement {
    /// The log has its block, or goes on from it.
    OnLog,
    /// The log has another block at its height.
    OffLog,
    /// The log ends before its height, or starts after it.
    Unknown,
}

/// Looks for an anchor in the log. Consensus must not be running on that folder.
pub async fn placement(config: &Config, anchor: &Anchor) -> Result<Placement, Error> {
    Ok(match digest_in_log(config, anchor, anchor.height).await? {
        Some(ours) if ours == anchor.digest => Placement::OnLog,
        Some(_) => Placement::OffLog,
        None => Placement::Unknown,
    })
}

/// The digest of the block at a height, if the log has that on this anchor's chain. Consensus must not
/// be running either.
pub async fn digest_in_log(
    config: &Config,
    anchor: &Anchor,
    height: u64,
) -> Result<Option<[u8; 32]>, Error> {
    let blocks = storage::archive(&anchor.membership.era, "blocks", ());
    if !config.data_dir.join(blocks.value_partition).try_exists()? {
        return Ok(None);
    }
    let (runtime, context) = Runtime::start(&config.data_dir, &config.timing).await?;
    // commonware answers a failed disk with a panic.
    let found = AssertUnwindSafe(look_up(context, anchor, height)).catch_unwind().await;
    runtime.stop().await;
    found.map_err(|_| Error::disk("its files cannot be opened"))?.map_err(Error::disk)
}

async fn look_up(
    context: Context,
    anchor: &Anchor,
    height: u64,
) -> Result<Option<[u8; 32]>, commonware_storage::archive::Error> {
    let era = &anchor.membership.era;
    let blocks: Archive<_, _, Digest, Proposal> =
        Archive::init(context, storage::archive(era, "blocks", ())).await?;
    let Some(index) = height.checked_sub(era.base) else { return Ok(None) };
    let ours = match blocks.get(Identifier::Index(index + 1)).await? {
        Some(next) => Some(next.parent),
        None if index == 0 => None,
        None => blocks.get(Identifier::Index(index)).await?.map(|block| block.digest()),
    };
    Ok(ours.map(|it| it.0))
}
