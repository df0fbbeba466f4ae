//! Reading a checkpoint that may be the previous release's.

use std::panic::resume_unwind;
use std::path::Path;
use std::sync::mpsc;
use std::thread;

use bytes::Bytes;
use consensus::Attestation;
use ledger::upgrade::{PREVIOUS_HEAD, PreviousLedger};
use protocol::Genesis;

use super::{Loaded, Store, StoreError, attestation};

/// What a store holds during an upgrade.
pub(crate) enum Stored {
    /// A checkpoint from before the rules changed, with its encoded anchor.
    Previous(Box<PreviousLedger>, Bytes),
    /// One from after.
    Migrated(Attestation),
    /// No whole checkpoint.
    Nothing,
}

impl Stored {
    /// Reads and checks every page. A file that SQLite finds damaged is set aside.
    pub(crate) fn read(folder: &Path, genesis: &Genesis) -> Result<Self, StoreError> {
        let store = Store::open(folder)?;
        Self::load(&store, genesis)
            .or_else(|error| store.start_afresh(error).map(|_| Self::Nothing))
    }

    fn load(store: &Store, genesis: &Genesis) -> Result<Self, StoreError> {
        if !store.has_page(PREVIOUS_HEAD) {
            return Ok(match store.load(genesis)? {
                Loaded::Whole(checkpoint) => Self::Migrated(attestation(&checkpoint.ledger)),
                Loaded::Partial(_) => Self::Nothing,
            });
        }
        // The previous release's ledger can only be put together on one thread.
        let (fetched, bundles) = mpsc::sync_channel(0);
        let restore = || PreviousLedger::restore(genesis.clone(), bundles.into_iter().flatten());
        let (pages, ledger) = thread::scope(|scope| {
            let restoring = scope.spawn(restore);
            (store.scan(move |bundle| drop(fetched.send(bundle))), restoring.join())
        });
        let ledger = ledger.unwrap_or_else(|panic| resume_unwind(panic));
        Ok(match store.check(&pages?)? {
            Some(anchor) => Self::Previous(ledger?.into(), anchor),
            None => Self::Nothing,
        })
    }

    pub(crate) fn is_previous(folder: &Path) -> Result<bool, StoreError> {
        Ok(Store::open(folder)?.has_page(PREVIOUS_HEAD))
    }

    /// Sets aside a checkpoint of the previous release, for a verifier that has moved on from it.
    pub(crate) fn retire_previous(folder: &Path) -> Result<(), StoreError> {
        let store = Store::open(folder)?;
        if store.has_page(PREVIOUS_HEAD) {
            store.start_afresh(StoreError::Outdated)?;
        }
        Ok(())
    }
}
