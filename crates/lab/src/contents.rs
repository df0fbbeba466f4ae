//! Whether a version that the gateway shows has the bytes of the lab's own receipt.
//!
//! The checksums in a receipt are whatever the gateway wrote there. They can show that two versions
//! differ, but never that they are the same. Only the certified roots bind the bytes.

use std::pin::pin;

use anyhow::{Context, Result, anyhow, ensure};
use client::{DataCheck, Reader};
use futures::TryStreamExt;
use metadata::encryption::encrypted_parts;
use protocol::{Part, PlacedPiece, Receipt};
use serde::Serialize;

use super::tenants::tenant_of;

/// What two receipts show about each other without reading anything.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Likeness {
    /// They name the same ciphertext under the same keys.
    Same,
    /// The one shown has an earlier version number, from the same shard.
    Older,
    /// Their sizes or stated checksums differ.
    Different,
    /// Only the bytes can tell.
    Unknown,
}

pub(super) fn likeness(own: &Receipt, shown: &Receipt) -> Likeness {
    let [ours, theirs] = [own, shown].map(|receipt| &receipt.claim.entry);
    let both_parts = || ours.parts().iter().zip(theirs.parts());
    let is_cut_alike =
        ours.parts().iter().map(Part::size_bytes).eq(theirs.parts().iter().map(Part::size_bytes));
    let is_stated_different = ours.size_bytes() != theirs.size_bytes()
        || encrypted_parts(&ours.label) != encrypted_parts(&theirs.label)
        || ours.label.sha256.zip(theirs.label.sha256).is_some_and(|(a, b)| a != b)
        || (is_cut_alike && both_parts().any(|(a, b)| a.checksum != b.checksum));
    // A SHA-256 that the lab's own receipt lacks has never been checked.
    let adds_a_hash = ours.label.sha256.is_none() && theirs.label.sha256.is_some();
    if theirs.label.version < ours.label.version && tenant_of(own) == tenant_of(shown) {
        Likeness::Older
    } else if is_stated_different {
        Likeness::Different
    } else if is_cut_alike && !adds_a_hash && ciphertext(own).eq(ciphertext(shown)) {
        Likeness::Same
    } else {
        Likeness::Unknown
    }
}

/// Whether two receipts are for the same bytes, given that each has been checked against its own.
pub(super) fn have_same_checksums(one: &Receipt, other: &Receipt) -> bool {
    let [one, other] = [one, other].map(|receipt| &receipt.claim.entry);
    let checksum = |part: &Part| part.checksum;
    (one.label.sha256.is_some() && one.label.sha256 == other.label.sha256)
        || one.parts().iter().map(checksum).eq(other.parts().iter().map(checksum))
}

/// Two receipts with the same fingerprint are for the same bytes, and state the same checksums.
pub(super) fn fingerprint(receipt: &Receipt) -> Result<blake3::Hash> {
    let parts = receipt.claim.entry.parts().iter();
    let parts: Vec<_> = parts.map(|part| (part.checksum, part.pieces.len())).collect();
    let pieces: Vec<_> = ciphertext(receipt).collect();
    Ok(blake3::hash(&serde_json::to_vec(&(parts, pieces, receipt.claim.entry.label.sha256))?))
}

/// For each piece of the file, all that determines its plaintext.
fn ciphertext(receipt: &Receipt) -> impl Iterator<Item = impl Eq + Serialize> {
    let pieces = receipt.claim.entry.parts().iter().map(|part| part.pieces.len()).sum();
    receipt.claim.placed_pieces().take(pieces).map(|placed| {
        let PlacedPiece { part, number, piece, batch, .. } = placed;
        (part.key, number, batch, piece.first_chunk, piece.size_bytes)
    })
}

/// Checks that `shown` has the bytes of `own`, and reads it from the nodes if only that can tell.
pub(super) async fn check_same(reader: &Reader, own: &Receipt, shown: &Receipt) -> Result<()> {
    match likeness(own, shown) {
        Likeness::Same => Ok(()),
        _ => read_and_check(reader, Some(own), shown, |_| ()).await,
    }
}

/// Reads `shown` from the nodes, and checks it against its stated checksums and against `own`.
/// The bytes that `own` names need not exist any more, since its roots are enough.
pub(super) async fn read_and_check(
    reader: &Reader,
    own: Option<&Receipt>,
    shown: &Receipt,
    mut on_bytes: impl FnMut(&[u8]),
) -> Result<()> {
    let mut checks = Vec::new();
    if let Some(own) = own {
        match likeness(own, shown) {
            Likeness::Same => {}
            Likeness::Unknown => checks.push((DataCheck::new(own)?, other_bytes(own, shown))),
            Likeness::Different => return Err(anyhow!(other_bytes(own, shown))),
            Likeness::Older => return Err(anyhow!(OLDER)),
        }
    }
    let false_checksum = "its bytes do not have the checksum that the gateway wrote in its receipt";
    checks.push((DataCheck::new(shown)?, false_checksum.into()));

    let mut bytes = pin!(reader.read(&shown.claim, 0..shown.claim.entry.size_bytes()));
    while let Some(chunk) = bytes.try_next().await.context("it cannot be read")? {
        on_bytes(&chunk);
        for (check, complaint) in &mut checks {
            ensure!(check.update(&chunk).is_ok(), "{complaint}");
        }
    }
    for (check, complaint) in checks {
        ensure!(check.finish().is_ok(), "{complaint}");
    }
    Ok(())
}

pub(super) const OLDER: &str =
    "the gateway shows an older version than one that you have a receipt for";

/// A colleague's overwrite looks just like a dishonest gateway's, so the lab must say which it is.
pub(super) fn other_bytes(own: &Receipt, shown: &Receipt) -> String {
    let [ours, theirs] = [own, shown].map(|receipt| receipt.claim.entry.label.version_id());
    format!(
        "the gateway shows version {theirs}, which has other bytes than your receipt for version \
         {ours}. If it was meant to be overwritten, `get --accept-changes` it; if not, `get` your \
         own receipt before window {} ends, and `put` the file again",
        own.ends()
    )
}
